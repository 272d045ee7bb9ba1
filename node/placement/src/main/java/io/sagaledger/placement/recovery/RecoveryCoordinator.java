package io.sagaledger.placement.recovery;

import io.sagaledger.placement.PlacementEnvironment;
import io.sagaledger.placement.wire.InventoryQuery;
import io.sagaledger.placement.wire.InventoryReply;
import io.sagaledger.placement.wire.RecoveryAnnouncement;
import io.sagaledger.placement.wire.RecoveryFrame;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Runs the operator's requests on the node that receives them: one {@link RecoveryAttempt} at a time, and then the distribution of its plan. */
final class RecoveryCoordinator {
    /** How often the peers are sent a plan before this node restarts with it. Meanwhile the operator gets the response. */
    private static final int PLAN_SEND_COUNT = 3;

    private final int node;
    private final PlacementEnvironment environment;
    private final SplittableRandom random;
    private final BiConsumer<Integer, RecoveryFrame> sender;

    private @Nullable RecoveryAttempt attempt;
    private @Nullable RecoveryState unsentPlan;
    private int planSendCount;

    /** {@code sender} must also deliver to {@code node} itself. */
    RecoveryCoordinator(
            int node, long bootNonce, PlacementEnvironment environment, BiConsumer<Integer, RecoveryFrame> sender) {
        this.node = node;
        this.environment = environment;
        this.sender = sender;
        random = new SplittableRandom(bootNonce).split();
    }

    /** A request that arrives during an equal one shares its result. */
    CompletableFuture<Optional<RecoveryPlan>> startAttempt(boolean dryRun, boolean restarting) {
        if (attempt != null && attempt.dryRun == dryRun && !restarting) {
            return attempt.result;
        }
        var started = new RecoveryAttempt(random.nextLong(1, Long.MAX_VALUE), dryRun, environment.getNanoTime());
        if (attempt != null || unsentPlan != null || restarting) {
            started.failWithConflict();
        } else {
            attempt = started;
        }
        return started.result;
    }

    void onReply(int sourceNode, InventoryReply reply) {
        if (attempt != null && attempt.id == reply.getAttemptId()) {
            attempt.recordInventory(Inventory.fromMessage(sourceNode, reply), environment.getNanoTime());
        }
    }

    void onRefusal(long attemptId) {
        if (attempt != null && attempt.id == attemptId) {
            cancelAttempt();
        }
    }

    void cancelAttempt() {
        if (attempt != null) {
            attempt.failWithConflict();
            attempt = null;
        }
    }

    void onTick(Set<Integer> nodes) {
        if (attempt != null) {
            advanceAttempt(attempt, nodes);
        }
        if (unsentPlan != null) {
            sendPlan(unsentPlan);
        }
    }

    private void advanceAttempt(RecoveryAttempt current, Set<Integer> nodes) {
        current.tryDecide(nodes, environment.getNanoTime());
        if (!current.result.isDone()) {
            RecoveryFrame query = RecoveryFrame.newBuilder()
                    .setQuery(
                            InventoryQuery.newBuilder().setAttemptId(current.id).setDryRun(current.dryRun))
                    .build();
            nodes.forEach(peer -> sender.accept(peer, query));
            return;
        }
        attempt = null;
        if (!current.dryRun && !current.result.isCompletedExceptionally()) {
            unsentPlan = current.result.join().map(RecoveryPlan::state).orElse(null);
            planSendCount = 0;
        }
    }

    private void sendPlan(RecoveryState plan) {
        RecoveryFrame frame = RecoveryFrame.newBuilder()
                .setAnnouncement(RecoveryAnnouncement.newBuilder()
                        .setState(plan.toMessage())
                        .setIsReply(true))
                .build();
        if (planSendCount++ < PLAN_SEND_COUNT) {
            plan.participants().stream().filter(peer -> peer != node).forEach(peer -> sender.accept(peer, frame));
        } else {
            unsentPlan = null;
            sender.accept(node, frame);
        }
    }
}
