package io.sagaledger.replica.log;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sagaledger.replica.StateDivergenceException;
import io.sagaledger.replica.Stubs;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.worker.HostContext;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The simulator cannot reach these paths, because its replicas never diverge. The local site is 0. */
class StateHashComparatorTest {
    private static final int SHARD = 3;
    private static final long TERM = 2;
    private static final long INDEX = 7;

    private final StateHashComparator comparator = new StateHashComparator(
            new HostContext(
                    Stubs.CONFIG, Topology.createUniform(5, 1, 1), Stubs.PROTOCOL, Stubs.createEnvironment(() -> 0)),
            SHARD);

    @Test
    void throwsOnceThreePeersAgreeOnAnotherHash() {
        comparator.recordHash(0, TERM, INDEX, 0xBAD);
        comparator.recordHash(1, TERM, INDEX, 1);
        comparator.recordHash(2, TERM, INDEX, 1);
        comparator.recordHash(3, TERM, INDEX + 1, 1);

        assertThatThrownBy(() -> comparator.recordHash(4, TERM, INDEX, 1))
                .isInstanceOf(StateDivergenceException.class)
                .hasMessageContaining("shard=3 index=7");
    }

    @Test
    void throwsWhenLocalHashArrivesLast() {
        List.of(1, 2, 3).forEach(site -> comparator.recordHash(site, TERM, INDEX, 1));

        assertThatThrownBy(() -> comparator.recordHash(0, TERM, INDEX, 0xBAD))
                .isInstanceOf(StateDivergenceException.class);
    }

    @Test
    void keepsRunningWhenARecoveryCommitsAnotherEntryAtTheIndex() {
        List.of(1, 2, 3).forEach(site -> comparator.recordHash(site, TERM + 1, INDEX, 1));

        assertThatCode(() -> comparator.recordHash(0, TERM, INDEX, 2)).doesNotThrowAnyException();
    }

    @Test
    void keepsRunningWhenTwoPeersDiverge() {
        List.of(1, 2).forEach(site -> comparator.recordHash(site, TERM, INDEX, 0xBAD));

        assertThatCode(() -> comparator.recordHash(0, TERM, INDEX, 1)).doesNotThrowAnyException();
    }
}
