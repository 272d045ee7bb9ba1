package io.sagaledger.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.SettlementWindow;
import io.sagaledger.replica.machine.FeatureLevel;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A restore loses whole settlement windows, whose ids the banks have seen. */
class LostWindowTest {
    @Test
    void marksEveryWindowUntilTheOperatorSkipsTheLostIds() {
        var cluster = new TestCluster();
        var windows = new WindowFixture(cluster);
        restoreBackup(cluster);
        windows.closeWindow(1);

        SettlementWindow second = windows.closeWindow(2).window();

        assertThat(second.recovered()).isTrue();
        windows.closeWindow(5);
        windows.closeWindow(6);
        assertThat(windows.listWindows())
                .extracting(SettlementWindow::recovered)
                .containsExactly(true, true, true, true, true, false, false);
    }

    @Test
    void marksTheFirstWindowAfterTheRestoreOfABackupWithoutWindows() {
        var cluster = TestCluster.createAtLevel(FeatureLevel.LEVEL_4);
        restoreBackup(cluster);
        cluster.activateLevel(FeatureLevel.LATEST);

        SettlementWindow first = new WindowFixture(cluster).listWindows().getFirst();

        assertThat(first.recovered()).isTrue();
        assertThat(new WindowFixture(cluster).closeWindow(4).window().id()).isEqualTo(4);
    }

    private static void restoreBackup(TestCluster cluster) {
        IntStream.rangeClosed(0, WindowFixture.CONTROL_SHARD)
                .forEach(shard -> cluster.applyEntry(shard, TestReplica::restoreBackup));
        cluster.advanceTime(60_000);
        cluster.startEpoch(cluster.getTimeMillis());
    }
}
