package io.sagaledger.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.model.SettlementWindow;
import io.sagaledger.replica.machine.FeatureLevel;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A restore loses whole settlement windows, whose ids the banks have seen. */
class LostWindowTest {
    @Test
    @ExpectedToFail(value = "F848", withExceptions = MultipleFailuresError.class)
    void marksAWindowWhoseIdMayHaveBeenUsed() {
        var cluster = new TestCluster();
        var windows = new WindowFixture(cluster);
        restoreBackup(cluster);
        windows.closeWindow(1);

        SettlementWindow second = windows.closeWindow(2).window();

        assertAll(() -> assertThat(second.recovered()).isTrue());
    }

    @Test
    @ExpectedToFail(value = "F848", withExceptions = MultipleFailuresError.class)
    void marksTheFirstWindowAfterTheRestoreOfABackupWithoutWindows() {
        var cluster = TestCluster.createAtLevel(FeatureLevel.LEVEL_4);
        restoreBackup(cluster);
        cluster.activateLevel(FeatureLevel.LEVEL_5);

        SettlementWindow first = new WindowFixture(cluster).listWindows().getFirst();

        assertAll(() -> assertThat(first.recovered()).isTrue());
    }

    private static void restoreBackup(TestCluster cluster) {
        IntStream.rangeClosed(0, WindowFixture.CONTROL_SHARD)
                .forEach(shard -> cluster.applyEntry(shard, TestReplica::restoreBackup));
        cluster.advanceTime(60_000);
        cluster.startEpoch(cluster.getTimeMillis());
    }
}
