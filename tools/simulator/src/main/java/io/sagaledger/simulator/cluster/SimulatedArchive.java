package io.sagaledger.simulator.cluster;

import io.sagaledger.archive.ObjectStore;
import io.sagaledger.replica.ArchiveAccess;
import io.sagaledger.storage.archive.ArchivePorts;
import java.util.List;
import java.util.SplittableRandom;

/** A node's view of the archive. The access that it reports keeps changing, so that uploads move between replicas and overlap. */
record SimulatedArchive(ClusterContext context, int node) implements ArchivePorts.StoreProvider {
    private static final long ACCESS_PERIOD_NANOS = 4_000_000_000L;
    private static final List<ArchiveAccess> ACCESS_VALUES =
            List.of(ArchiveAccess.UNREACHABLE, ArchiveAccess.UNRELIABLE, ArchiveAccess.HEALTHY);

    @Override
    public ObjectStore getStore(String url) {
        return context.archive();
    }

    @Override
    public ArchiveAccess getAccess(String url, int[] members) {
        long period = context.scheduler().getNowNanos() / ACCESS_PERIOD_NANOS;
        return ACCESS_VALUES.get(new SplittableRandom((period << Integer.SIZE) + node).nextInt(ACCESS_VALUES.size()));
    }
}
