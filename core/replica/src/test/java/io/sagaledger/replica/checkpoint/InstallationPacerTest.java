package io.sagaledger.replica.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InstallationPacerTest {
    private static final long SECOND = 1_000_000_000L;

    @Test
    void startsAllWaitingInstallationsAfterFailure() {
        var pacer = new InstallationPacer();
        List<Integer> startedShards = new ArrayList<>();
        List.of(0, 1, 2).forEach(shard -> pacer.addInstallation(() -> startedShards.add(shard)));
        pacer.onTick(0);

        pacer.onInstallationFinished(false);
        pacer.onTick(SECOND);

        assertThat(startedShards).containsExactly(0, 1, 2);
    }

    @Test
    void startsNextInstallationWhenPreviousFinishesOrStalls() {
        var pacer = new InstallationPacer();
        List<Integer> startedShards = new ArrayList<>();
        List.of(0, 1, 2).forEach(shard -> pacer.addInstallation(() -> startedShards.add(shard)));

        pacer.onTick(0);
        pacer.onTick(SECOND);
        assertThat(startedShards).containsExactly(0);

        pacer.onInstallationFinished(true);
        pacer.onTick(SECOND);
        pacer.onTick(2 * SECOND);
        assertThat(startedShards).containsExactly(0, 1);

        pacer.onTick(3 * SECOND);
        assertThat(startedShards).containsExactly(0, 1, 2);
    }
}
