package io.sagaledger.replica.ownership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.consensus.LogPosition;
import io.sagaledger.replica.Stubs;
import io.sagaledger.replica.channel.ChannelState;
import io.sagaledger.replica.log.ShardState;
import io.sagaledger.replica.machine.ChannelReconciler;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.ReplicatedStateMachine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Shard 0 has started a generation, and has an overdue saga that depends on the unreconciled shard 1. */
class ReconciliationGuardTest {
    /** The term that an unforced recovery of this release selects. Release 0.3.0 selects the wall time, forced or not. */
    private static final long UNFORCED_TERM = 1_800_000_000_000L;

    private static final long DEADLINE_MILLIS = 1_000;

    @ParameterizedTest
    @ValueSource(longs = {8, 41, 63, 65, 127})
    void blocksTimersWithoutATimeoutAfterAGenerationThatMayBeForced(long termOffset) {
        ReconciliationGuard guard = createGuard(false, UNFORCED_TERM + termOffset, 0);

        guard.removeReconciledPeers(true);

        assertThat(guard.blocksTimers(DEADLINE_MILLIS)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void blocksTimersUntilTheTimeoutInEveryEpochOfAnUnforcedGenerationBelowLevel4(long epochOffset) {
        ReconciliationGuard guard = createGuard(false, UNFORCED_TERM + 1, epochOffset);
        assertThat(guard.blocksTimers(DEADLINE_MILLIS)).isTrue();

        guard.removeReconciledPeers(true);

        assertThat(guard.blocksTimers(DEADLINE_MILLIS)).isFalse();
    }

    @Test
    void blocksNoTimerInALaterEpochOfAnUnforcedGenerationAtLevel4() {
        assertThat(createGuard(true, UNFORCED_TERM + 1, 1).blocksTimers(DEADLINE_MILLIS))
                .isFalse();
    }

    /** A node of 0.3.0 has forced its recovery at the wall time {@code UNFORCED_TERM + 5}. */
    @Test
    @ExpectedToFail(value = "F216", withExceptions = MultipleFailuresError.class)
    void blocksTimersAfterAForcedGenerationWhoseTermLooksUnforced() {
        ReconciliationGuard guard = createGuard(false, UNFORCED_TERM + 6, 0);

        guard.removeReconciledPeers(true);

        boolean blocksTimers = guard.blocksTimers(DEADLINE_MILLIS);
        assertAll(() -> assertThat(blocksTimers).isTrue());
    }

    @Test
    void blocksNoTimerThatTheMachineDefersForAnAwaitedPeer() {
        ReconciliationGuard guard = createGuard(true, true, UNFORCED_TERM + 1, 0);

        boolean blocksTimers = guard.blocksTimers(DEADLINE_MILLIS);

        assertThat(blocksTimers).isFalse();
    }

    private static ReconciliationGuard createGuard(boolean defersAborts, long generation, long epochOffset) {
        return createGuard(defersAborts, false, generation, epochOffset);
    }

    private static ReconciliationGuard createGuard(
            boolean defersAborts, boolean isAwaited, long generation, long epochOffset) {
        ChannelReconciler reconciler = Stubs.createStub(ChannelReconciler.class, (method, _) -> switch (method) {
            case "defersAborts" -> defersAborts;
            case "isAwaited" -> isAwaited;
            case "countGenerationsSince" -> 1L;
            case "findFirstDependentDeadlines" -> new long[] {ChannelReconciler.END_OF_TIME, DEADLINE_MILLIS};
            default -> throw new UnsupportedOperationException(method);
        });
        var channels = new ChannelState(2);
        channels.startGeneration(0, generation, 0, FeatureLevel.LATEST);
        long epoch = generation + epochOffset;
        var state = new ShardState(
                new LogPosition(1, epoch, 0),
                channels,
                Stubs.createStub(ReplicatedStateMachine.class, (_, _) -> reconciler));
        return new ReconciliationGuard(new OwnerPorts(null, () -> state, null, null, null, null, null), epoch);
    }
}
