package io.sagaledger.consensus;

import static io.sagaledger.consensus.NodeIds.SITE_COUNT;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An immutable vector of the highest known incarnation of each site's voter. Every recovery increases one. */
final class Incarnations {
    static final Incarnations INITIAL = new Incarnations(new long[SITE_COUNT], Map.of());

    /** The low bits hold the node id, so two nodes that recover one site's voter never choose the same number. */
    private static final int NODE_ID_BITS = 16;

    /**
     * States that a site's incarnation continues the voter of {@code previousIncarnation}, and that those in between are void.
     *
     * @param verified false if they can have voted on a machine that was rolled back since
     */
    private record Resumption(long previousIncarnation, boolean verified) {}

    private final long[] values;

    /** By site; absent for an incarnation that a recovery has announced. */
    private final Map<Integer, Resumption> resumptions;

    private Incarnations(long[] values, Map<Integer, Resumption> resumptions) {
        this.values = values;
        this.resumptions = resumptions;
    }

    static Incarnations readFrom(ByteReader reader) {
        return readValues(reader).readResumptions(reader);
    }

    static Incarnations readValues(ByteReader reader) {
        long[] values = new long[SITE_COUNT];
        for (int site = 0; site < SITE_COUNT; site++) {
            values[site] = Fields.readCounter(reader);
        }
        return new Incarnations(values, Map.of());
    }

    /** Returns this vector with the resumptions that {@code reader} has. */
    Incarnations readResumptions(ByteReader reader) {
        int siteMask = reader.readByte();
        if (siteMask == 0) {
            return this;
        }
        Map<Integer, Resumption> stored = new HashMap<>();
        for (int site = 0; site < SITE_COUNT; site++) {
            if ((siteMask & (1 << site)) != 0) {
                stored.put(site, new Resumption(Fields.readCounter(reader), reader.readBoolean()));
            }
        }
        return new Incarnations(values, stored);
    }

    void writeTo(ByteWriter writer) {
        writeValues(writer);
        writeResumptions(writer);
    }

    void writeValues(ByteWriter writer) {
        for (long value : values) {
            writer.writeVarLong(value);
        }
    }

    void writeResumptions(ByteWriter writer) {
        int siteMask = 0;
        for (int site : resumptions.keySet()) {
            siteMask |= 1 << site;
        }
        writer.writeByte(siteMask);
        for (int site = 0; siteMask != 0 && site < SITE_COUNT; site++) {
            Resumption resumption = resumptions.get(site);
            if (resumption != null) {
                writer.writeVarLong(resumption.previousIncarnation());
                writer.writeBoolean(resumption.verified());
            }
        }
    }

    boolean hasResumption() {
        return !resumptions.isEmpty();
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
        Incarnations merged = this;
        for (int site = 0; site < SITE_COUNT; site++) {
            if (other.values[site] > values[site]) {
                merged = merged.withIncarnation(site, other.values[site], other.resumptions.get(site));
            }
        }
        return merged;
    }

    Incarnations withNextIncarnation(int nodeId) {
        int site = NodeIds.getSite(nodeId);
        return withIncarnation(site, createIncarnation(values[site], 1, nodeId), null);
    }

    /**
     * Returns the vector in which {@code nodeId} continues with the state that it had before {@code announcement}, or this vector if that was
     * another node's. The new value exceeds the incarnations in between.
     */
    Incarnations withResumedIncarnation(Announcement announcement, int nodeId) {
        int site = NodeIds.getSite(nodeId);
        long previous = announcement.previousIncarnation();
        if (previous != 0 && getNodeId(previous) != nodeId) {
            return this;
        }
        long voidCount = (values[site] >>> NODE_ID_BITS) - (previous >>> NODE_ID_BITS);
        // The first announcement is sent before its sync, so it can exist although this vector lacks it.
        long incarnation = createIncarnation(previous, Math.max(1, voidCount) + 1, nodeId);
        return withIncarnation(site, incarnation, new Resumption(previous, voidCount <= 1 && !announcement.rebooted()));
    }

    /** Returns what this vector, in which the site of {@code nodeId} is ahead of {@code earlier}, shows about the state that the node has there. */
    DiskState evaluateDiskState(Incarnations earlier, int nodeId) {
        int site = NodeIds.getSite(nodeId);
        Resumption resumption = resumptions.get(site);
        if (resumption == null || !belongsTo(nodeId) || resumption.previousIncarnation() != earlier.values[site]) {
            return DiskState.LOST;
        }
        return resumption.verified() ? DiskState.INTACT : DiskState.UNVERIFIED;
    }

    /** Returns whether the incarnation of the site of {@code nodeId} is that node's. */
    boolean belongsTo(int nodeId) {
        return getNodeId(values[NodeIds.getSite(nodeId)]) == nodeId;
    }

    private static int getNodeId(long incarnation) {
        return (int) (incarnation & ((1 << NODE_ID_BITS) - 1));
    }

    private static long createIncarnation(long base, long increment, int nodeId) {
        return (((base >>> NODE_ID_BITS) + increment) << NODE_ID_BITS) | nodeId;
    }

    private Incarnations withIncarnation(int site, long incarnation, @Nullable Resumption resumption) {
        long[] changed = values.clone();
        changed[site] = incarnation;
        Map<Integer, Resumption> changedResumptions = new HashMap<>(resumptions);
        changedResumptions.compute(site, (_, _) -> resumption);
        return new Incarnations(changed, changedResumptions.isEmpty() ? Map.of() : changedResumptions);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Incarnations vector
                && Arrays.equals(values, vector.values)
                && resumptions.equals(vector.resumptions);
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
