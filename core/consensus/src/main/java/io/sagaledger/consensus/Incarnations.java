package io.sagaledger.consensus;

import static io.sagaledger.consensus.NodeIds.SITE_COUNT;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An immutable vector of the highest known incarnation of each site's voter. Every recovery increases one. */
final class Incarnations {
    static final Incarnations INITIAL = new Incarnations(new long[SITE_COUNT]);

    /** The low bits hold the node id, so two nodes that recover one site's voter never choose the same number. */
    private static final int NODE_ID_BITS = 16;

    /** The increment that voids one incarnation, which certainly never voted. */
    private static final int RESUME_INCREMENT = 2;

    /** The increment that voids all incarnations below it, which never voted unless their machine was rolled back. */
    private static final int UNVERIFIED_RESUME_INCREMENT = 1 << 10;

    /** The year 3084, which keeps an incarnation from a wrong clock below the limit of {@link Fields#readCounter}. */
    private static final long MAX_WALL_MILLIS = 1L << 45;

    private final long[] values;

    private Incarnations(long[] values) {
        this.values = values;
    }

    static Incarnations readFrom(ByteReader reader) {
        long[] values = new long[SITE_COUNT];
        for (int site = 0; site < SITE_COUNT; site++) {
            values[site] = Fields.readCounter(reader);
        }
        return new Incarnations(values);
    }

    void writeTo(ByteWriter writer) {
        for (long value : values) {
            writer.writeVarLong(value);
        }
    }

    long get(int site) {
        return values[site];
    }

    boolean includesAll(Incarnations other) {
        for (int site = 0; site < SITE_COUNT; site++) {
            if (other.values[site] > values[site]) {
                return false;
            }
        }
        return true;
    }

    Incarnations mergeWith(Incarnations other) {
        long[] merged = new long[SITE_COUNT];
        Arrays.setAll(merged, site -> Math.max(values[site], other.values[site]));
        return new Incarnations(merged);
    }

    Incarnations withNextIncarnation(int nodeId) {
        int site = NodeIds.getSite(nodeId);
        return withIncarnation(site, createIncarnation(values[site], 1, nodeId));
    }

    /**
     * Like {@link #withNextIncarnation}, for a recovery whose replies may all lack the site's latest incarnations. The new one counts from
     * {@code wallMillis}, so it also exceeds those that only the absent sites know.
     */
    Incarnations withForcedIncarnation(int nodeId, long wallMillis) {
        int site = NodeIds.getSite(nodeId);
        long base = Math.max(values[site], Math.clamp(wallMillis, 0, MAX_WALL_MILLIS) << NODE_ID_BITS);
        return withIncarnation(site, createIncarnation(base, 1, nodeId));
    }

    /**
     * Returns the vector in which {@code nodeId} continues with the state that it had before {@code announcement}, or this vector if that was
     * another node's. The new value exceeds the incarnations in between.
     */
    Incarnations withResumedIncarnation(Announcement announcement, int nodeId) {
        int site = NodeIds.getSite(nodeId);
        long previous = announcement.previousIncarnation();
        long voidCount = (values[site] >>> NODE_ID_BITS) - (previous >>> NODE_ID_BITS);
        int increment = voidCount <= 1 && !announcement.rebooted() ? RESUME_INCREMENT : UNVERIFIED_RESUME_INCREMENT;
        return (previous == 0 || getNodeId(previous) == nodeId) && voidCount < increment
                ? withIncarnation(site, createIncarnation(previous, increment, nodeId))
                : this;
    }

    /** Returns what this vector, in which the site of {@code nodeId} is ahead of {@code earlier}, shows about the state that the node has there. */
    DiskState evaluateDiskState(Incarnations earlier, int nodeId) {
        int site = NodeIds.getSite(nodeId);
        if (values[site] == createIncarnation(earlier.values[site], RESUME_INCREMENT, nodeId)) {
            return DiskState.INTACT;
        }
        return values[site] == createIncarnation(earlier.values[site], UNVERIFIED_RESUME_INCREMENT, nodeId)
                ? DiskState.UNVERIFIED
                : DiskState.LOST;
    }

    /** Returns whether the incarnation of the site of {@code nodeId} is that node's. */
    boolean belongsTo(int nodeId) {
        return getNodeId(values[NodeIds.getSite(nodeId)]) == nodeId;
    }

    private static int getNodeId(long incarnation) {
        return (int) (incarnation & ((1 << NODE_ID_BITS) - 1));
    }

    private static long createIncarnation(long base, int increment, int nodeId) {
        return (((base >>> NODE_ID_BITS) + increment) << NODE_ID_BITS) | nodeId;
    }

    private Incarnations withIncarnation(int site, long incarnation) {
        long[] changed = values.clone();
        changed[site] = incarnation;
        return new Incarnations(changed);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Incarnations vector && Arrays.equals(values, vector.values);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(values);
    }

    @Override
    public String toString() {
        return Arrays.toString(values);
    }
}
