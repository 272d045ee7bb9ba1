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
     * Returns the vector in which {@code nodeId} continues with the state that it had in {@code incarnation}, or this vector if that was
     * another node's. The new value exceeds the one incarnation in between, which must never have voted or acknowledged.
     */
    Incarnations withResumedIncarnation(long incarnation, int nodeId) {
        boolean belongsToNode = incarnation == 0 || incarnation == createIncarnation(incarnation, 0, nodeId);
        return belongsToNode
                ? withIncarnation(NodeIds.getSite(nodeId), createIncarnation(incarnation, 2, nodeId))
                : this;
    }

    /** Returns whether this vector lets {@code nodeId} continue with the state that it has in {@code earlier}. */
    boolean resumesIncarnation(Incarnations earlier, int nodeId) {
        int site = NodeIds.getSite(nodeId);
        return values[site] == createIncarnation(earlier.values[site], 2, nodeId);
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
