package io.sagaledger.replica;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Principal;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Sharding;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Runs one audit or multi-account read at a consistent cut, in three rounds: register with a replica of each shard, capture at a
 * cut number above all of theirs, and wait until the credits that the result leaves out of the open holds are settled.
 */
final class CutCoordinator {
    private static final int MAX_ATTEMPTS = 3;

    private final Router router;
    private final Principal principal;
    private final Request query;
    private final Consumer<Response> callback;
    private final Set<Integer> shards = new TreeSet<>();
    private int attemptCount;

    CutCoordinator(
            HostContext context, Router router, Principal principal, Request query, Consumer<Response> callback) {
        this.router = router;
        this.principal = principal;
        this.callback = callback;
        Sharding sharding = context.getTopology().sharding();
        this.query = query;
        if (query instanceof Request.GetAccounts(long[] accounts)) {
            Arrays.stream(accounts).mapToInt(sharding::getShard).forEach(shards::add);
        } else {
            IntStream.range(0, sharding.shardCount()).forEach(shards::add);
        }
    }

    void startCut() {
        if (++attemptCount > MAX_ATTEMPTS) {
            callback.accept(new Response.Problem(
                    ErrorCode.NO_QUORUM,
                    "A replica failed in each of %d attempts to take a consistent cut.".formatted(MAX_ATTEMPTS)));
            return;
        }
        Request sortedQuery = query instanceof Request.GetAccounts(long[] accounts)
                ? new Request.GetAccounts(
                        Arrays.stream(accounts).sorted().distinct().toArray())
                : query;
        Call call = new Call.OpenCut(principal, sortedQuery);
        runRound(
                shards,
                (shard, onReply) -> router.callShard(shard, call, onReply),
                Reply.CutOpened.class,
                this::captureCut);
    }

    private void captureCut(Map<Integer, Reply.CutOpened> opened) {
        long maxCutNumber = opened.values().stream()
                .mapToLong(Reply.CutOpened::cutNumber)
                .max()
                .orElse(0);
        long cutNumber = CutQuery.selectCutNumber(query, maxCutNumber + 1);
        BiConsumer<Integer, Consumer<Reply>> sender = (shard, onReply) -> {
            Reply.CutOpened registration = Objects.requireNonNull(opened.get(shard));
            router.callNode(
                    registration.node(), shard, new Call.CaptureCut(registration.queryId(), cutNumber), onReply);
        };
        runRound(shards, sender, Reply.CutCaptured.class, captures -> awaitSettlement(new CutResult(captures)));
    }

    private void awaitSettlement(CutResult result) {
        Map<Integer, long[]> sequences = result.getUnappliedSequences();
        BiConsumer<Integer, Consumer<Reply>> sender = (shard, onReply) ->
                router.callShard(shard, new Call.AwaitMessages(Objects.requireNonNull(sequences.get(shard))), onReply);
        runRound(
                sequences.keySet(),
                sender,
                Reply.MessagesApplied.class,
                _ -> callback.accept(result.buildResponse(query)));
    }

    /** Calls each target shard, and continues with {@code next} if all give the expected type of reply. */
    private <R extends Reply> void runRound(
            Set<Integer> targets,
            BiConsumer<Integer, Consumer<Reply>> sender,
            Class<R> expectedType,
            Consumer<Map<Integer, R>> next) {
        ReplyCollector.collectReplies(targets, sender, replies -> {
            Map<Integer, R> results = new TreeMap<>();
            for (Map.Entry<Integer, Reply> entry : replies.entrySet()) {
                if (entry.getValue() instanceof Reply.Executed(Response problem)) {
                    callback.accept(problem);
                    return;
                }
                if (!expectedType.isInstance(entry.getValue())) {
                    startCut();
                    return;
                }
                results.put(entry.getKey(), expectedType.cast(entry.getValue()));
            }
            next.accept(results);
        });
    }
}
