package io.sagaledger.replica.cut;

import io.sagaledger.replica.machine.Sharding;
import io.sagaledger.replica.routing.Call;
import io.sagaledger.replica.routing.Reply;
import io.sagaledger.replica.routing.ReplyCollector;
import io.sagaledger.replica.routing.Router;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Makes every shard, including the control shard, log a new cut that no query captures. A replay of the logs can stop there. */
public final class CutAdvancer {
    private final Router router;
    private final Set<Integer> shards;

    public CutAdvancer(Router router, Sharding sharding) {
        this.router = router;
        shards = new TreeSet<>(
                IntStream.range(0, sharding.getGroupCount()).boxed().toList());
    }

    /** Tells {@code callback} whether a replica of every shard accepted the cut. */
    public void advanceCut(Consumer<Boolean> callback) {
        Runnable onFailure = () -> callback.accept(false);
        runRound(0, maxCutNumber -> runRound(maxCutNumber + 1, _ -> callback.accept(true), onFailure), onFailure);
    }

    private void runRound(long cutNumber, LongConsumer onMaxCutNumber, Runnable onFailure) {
        Call call = new Call.AdvanceCut(cutNumber);
        ReplyCollector.collectReplies(shards, (shard, onReply) -> router.callShard(shard, call, onReply), replies -> {
            long maxCutNumber = 0;
            for (Reply reply : replies.values()) {
                if (!(reply instanceof Reply.CutOpened opened)) {
                    onFailure.run();
                    return;
                }
                maxCutNumber = Math.max(maxCutNumber, opened.cutNumber());
            }
            onMaxCutNumber.accept(maxCutNumber);
        });
    }
}
