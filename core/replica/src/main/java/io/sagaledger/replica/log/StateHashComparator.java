package io.sagaledger.replica.log;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.StateDivergenceException;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.MessageType;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares the replicas' state hashes after the first entry of each second of log time. */
public final class StateHashComparator {
    private static final Logger LOGGER = LoggerFactory.getLogger(StateHashComparator.class);
    private static final long INTERVAL_MILLIS = 1000;
    private static final int MAX_RETAINED_INDEXES = 64;

    private final HostContext context;
    private final int shard;
    private final TreeMap<EntryId, Map<Integer, Long>> hashesByEntryAndSite =
            new TreeMap<>(Comparator.comparingLong(EntryId::term).thenComparingLong(EntryId::index));

    /** A forced recovery can commit another entry at an index, so the index alone does not identify a state. */
    private record EntryId(long term, long index) {}

    public StateHashComparator(HostContext context, int shard) {
        this.context = context;
        this.shard = shard;
    }

    public void onEntryApplied(LogPosition previous, ShardState state) {
        LogPosition position = state.getPosition();
        // At a replayed level a hash can depend on which release applied each entry.
        if (position.timeMillis() / INTERVAL_MILLIS == previous.timeMillis() / INTERVAL_MILLIS
                || state.getMachine().getFeatureLevel() < FeatureLevel.OLDEST_WRITTEN) {
            return;
        }
        long hash = state.computeHash();
        for (int site = 0; site < NodeIds.SITE_COUNT; site++) {
            if (site != context.getSite()) {
                ByteWriter message =
                        context.beginMessage(context.getTopology().getNode(shard, site), MessageType.STATE_HASH, shard);
                message.writeVarLong(position.term());
                message.writeVarLong(position.index());
                message.writeLong(hash);
            }
        }
        recordHash(context.getSite(), position.term(), position.index(), hash);
    }

    public void recordHash(int site, long term, long index, long hash) {
        Map<Integer, Long> hashes =
                hashesByEntryAndSite.computeIfAbsent(new EntryId(term, index), _ -> new TreeMap<>());
        hashes.put(site, hash);
        if (hashesByEntryAndSite.size() > MAX_RETAINED_INDEXES) {
            hashesByEntryAndSite.pollFirstEntry();
        }
        Long localHash = hashes.get(context.getSite());
        if (localHash == null) {
            return;
        }
        for (Long peerHash : hashes.values()) {
            if (!peerHash.equals(localHash)) {
                if (hashes.values().stream().filter(peerHash::equals).count() >= NodeIds.QUORUM_SIZE) {
                    throw new StateDivergenceException(shard, index, localHash, peerHash);
                }
                LOGGER.error("state hash mismatch: shard={} index={} hashesBySite={}", shard, index, hashes);
            }
        }
    }
}
