package io.sagaledger.simulator.fault;

import io.sagaledger.model.Patch;
import io.sagaledger.model.Response;
import io.sagaledger.model.Retention;
import io.sagaledger.model.operation.settings.PutRetention;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.history.RecordingClient;
import io.sagaledger.simulator.runtime.Nanos;
import io.sagaledger.simulator.runtime.Randoms;
import java.util.SplittableRandom;

/** Enables the archive of a simulated cluster, and makes it fail. */
public final class ArchiveOutages {
    private ArchiveOutages() {}

    public static void enableArchive(SimulatedCluster cluster, RecordingClient client) {
        client.executeRequest(
                cluster.getNodes().getFirst(),
                new PutRetention(0, 0, Patch.ofAbsent(), Patch.of("file:///archive"), Retention.DEFAULT),
                Response.SettingsExcerpt.class);
    }

    /** Fails all requests during a part of each period, and a few in between, until {@link #stopOutages}. */
    public static void startOutages(SimulatedCluster cluster, SplittableRandom random) {
        long periodNanos = Randoms.generateLogUniform(random, Nanos.SECOND, 20 * Nanos.SECOND);
        long outageNanos = random.nextLong(periodNanos / 2);
        cluster.getArchive()
                .setOutage(() ->
                        cluster.getScheduler().getNowNanos() % periodNanos < outageNanos || random.nextInt(50) == 0);
    }

    public static void stopOutages(SimulatedCluster cluster) {
        cluster.getArchive().setOutage(() -> false);
    }
}
