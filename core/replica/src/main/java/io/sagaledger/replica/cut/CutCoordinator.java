package io.sagaledger.replica.cut;

import io.sagaledger.replica.machine.CutRequest;
import io.sagaledger.replica.machine.MachineProtocol;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.Refusal;
import io.sagaledger.replica.routing.Call;
import io.sagaledger.replica.routing.Reply;
import io.sagaledger.replica.routing.ReplyCollector;
import io.sagaledger.replica.routing.Router;
import io.sagaledger.replica.worker.HostContext;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * Runs one query at a consistent cut, in three rounds: register with a replica of each shard, capture at a cut number above all of
 * theirs, and wait until the messages in transit that the result includes are applied, so that no later read precedes it.
 * If a captured part needs a supplement, one more round follows the second.
 */
public final class CutCoordinator {
    private static final int MAX_ATTEMPTS = 3;

    private final MachineProtocol protocol;
    private final Router router;
    private final int site;
    private final Principal principal;
    private final CutRequest query;
    private final Consumer<MachineResponse> callback;
    private final Set<Integer> shards;
    private int attemptCount;

    public CutCoordinator(
            HostContext context,
            Router router,
            Principal principal,
            CutRequest query,
            Consumer<MachineResponse> callback) {
        this.router = router;
        this.principal = principal;
        this.callback = callback;
        this.query = query;
        protocol = context.getProtocol();
        site = context.getSite();
        shards = new TreeSet<>(query.getShards(context.getTopology().sharding()));
    }

    public void startCut() {
        if (++attemptCount > MAX_ATTEMPTS) {
            callback.accept(protocol.createProblem(new Refusal(
                    Refusal.Kind.NO_QUORUM,
                    "A replica failed in each of %d attempts to take a consistent cut.".formatted(MAX_ATTEMPTS))));
            return;
        }

        Call call = new Call.OpenCut(site, principal, query);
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
        runRound(
                shards,
                createSender(opened, queryId -> new Call.CaptureCut(queryId, cutNumber)),
                Reply.CutCaptured.class,
                captures -> supplementCut(opened, new CutResult(captures)));
    }

    private void supplementCut(Map<Integer, Reply.CutOpened> opened, CutResult result) {
        MachineResponse summary = result.summarizeParts(protocol);
        runRound(
                result.getIncompleteShards(),
                createSender(opened, queryId -> new Call.SupplementCut(queryId, summary)),
                Reply.Executed.class,
                supplements -> {
                    supplements.values().forEach(supplement -> result.addSupplement(supplement.response()));
                    awaitMessages(result);
                });
    }

    /** Returns a sender to the replicas with which the query is registered. {@code callFactory} takes the query's id there. */
    private BiConsumer<Integer, Consumer<Reply>> createSender(
            Map<Integer, Reply.CutOpened> opened, LongFunction<Call> callFactory) {
        return (shard, onReply) -> {
            Reply.CutOpened registration = Objects.requireNonNull(opened.get(shard));
            router.callNode(registration.node(), shard, callFactory.apply(registration.queryId()), onReply);
        };
    }

    private void awaitMessages(CutResult result) {
        Map<Integer, long[]> sequences = result.getUnappliedSequences();
        BiConsumer<Integer, Consumer<Reply>> sender = (shard, onReply) ->
                router.callShard(shard, new Call.AwaitMessages(Objects.requireNonNull(sequences.get(shard))), onReply);
        runRound(
                sequences.keySet(),
                sender,
                Reply.MessagesApplied.class,
                _ -> callback.accept(result.buildResponse(query, protocol)));
    }

    /** A registration holds the caller's share of a replica until its timeout. Every shard has passed cut 0, so that capture removes it. */
    private void cancelRegistration(int shard, Reply reply) {
        if (reply instanceof Reply.CutOpened registration) {
            router.callNode(registration.node(), shard, new Call.CaptureCut(registration.queryId(), 0), _ -> {});
        }
    }

    /** Calls each target shard, and continues with {@code next} if all give the expected type of reply. */
    private <R extends Reply> void runRound(
            Set<Integer> targets,
            BiConsumer<Integer, Consumer<Reply>> sender,
            Class<R> expectedType,
            Consumer<Map<Integer, R>> next) {
        ReplyCollector.collectReplies(targets, sender, replies -> {
            Map<Integer, R> results = new TreeMap<>();
            if (!replies.values().stream().allMatch(reply -> !reply.isProblem() && expectedType.isInstance(reply))) {
                replies.forEach(this::cancelRegistration);
            }
            for (Map.Entry<Integer, Reply> entry : replies.entrySet()) {
                if (entry.getValue().isProblem()) {
                    callback.accept(entry.getValue().toResponse(protocol));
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
