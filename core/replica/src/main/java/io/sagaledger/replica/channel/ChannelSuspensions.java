package io.sagaledger.replica.channel;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.machine.ReconciledGenerations;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The replicated record of the peers with which a shard neither sends nor applies messages. A position outlasts its suspension, because
 * the peer may resume later.
 */
public final class ChannelSuspensions {
    private final ChannelPosition[] positions;
    private final BitSet suspendedPeers;
    /** By peer, the origin since the last resumption. A position keeps the origin that it had at its suspension. */
    private final ChannelOrigin[] origins;

    ChannelSuspensions(int groupCount) {
        this(new ChannelPosition[groupCount], new BitSet());
        Arrays.fill(positions, ChannelPosition.INITIAL);
    }

    private ChannelSuspensions(ChannelPosition[] positions, BitSet suspendedPeers) {
        this.positions = positions;
        this.suspendedPeers = suspendedPeers;
        origins = new ChannelOrigin[positions.length];
        Arrays.fill(origins, ChannelOrigin.ZERO);
    }

    static ChannelSuspensions readFrom(ByteReader reader) {
        return new ChannelSuspensions(
                reader.readList(ChannelPosition::readWithoutOrigin).toArray(ChannelPosition[]::new),
                BitSet.valueOf(reader.readBytes()));
    }

    void writeTo(ByteWriter writer) {
        writer.writeList(List.of(positions), ChannelPosition::writeWithoutOrigin);
        writer.writeBytes(suspendedPeers.toByteArray());
    }

    void readOrigins(ByteReader reader) {
        for (int peer = 0; peer < positions.length; peer++) {
            origins[peer] = ChannelOrigin.readFrom(reader);
            positions[peer] = positions[peer].withOrigin(ChannelOrigin.readFrom(reader));
        }
    }

    /** Writes nothing before the first suspension. */
    void writeOrigins(ByteWriter writer) {
        if (Arrays.stream(positions).allMatch(ChannelPosition.INITIAL::equals)) {
            return;
        }
        for (int peer = 0; peer < positions.length; peer++) {
            origins[peer].writeTo(writer);
            positions[peer].origin().writeTo(writer);
        }
    }

    ChannelSuspensions copy() {
        var copy = new ChannelSuspensions(positions.clone(), (BitSet) suspendedPeers.clone());
        System.arraycopy(origins, 0, copy.origins, 0, origins.length);
        return copy;
    }

    ChannelOrigin getOrigin(int peer) {
        return origins[peer];
    }

    public ChannelPosition getPosition(int peer) {
        return positions[peer];
    }

    public boolean isSuspended(int peer) {
        return suspendedPeers.get(peer);
    }

    public boolean isSuspendedAt(int peer, ChannelPosition position) {
        return isSuspended(peer) && positions[peer].equals(position);
    }

    /** See {@link ReconciledGenerations#getGeneration}. */
    public long getGeneration(int ownShard, int shard) {
        if (shard == ownShard) {
            // A new generation suspends every peer, so each position has it.
            return positions[ownShard == 0 ? 1 : 0].generation();
        }
        return isSuspended(shard) ? ReconciledGenerations.SUSPENDED : positions[shard].peerGeneration();
    }

    /** Returns an immutable copy of the generations. */
    public ReconciledGenerations captureGenerations(int ownShard) {
        long[] generations = new long[positions.length];
        Arrays.setAll(generations, shard -> getGeneration(ownShard, shard));
        return shard -> generations[shard];
    }

    /** Returns the first suspended peer that is not below {@code minPeer}, or -1. */
    public int findSuspendedPeer(int minPeer) {
        return suspendedPeers.nextSetBit(minPeer);
    }

    /** Suspends at {@code current}. A suspended peer keeps its sequences, because no later message was sent. */
    void suspendPeer(int peer, ChannelPosition current) {
        ChannelPosition previous = positions[peer];
        positions[peer] = isSuspended(peer)
                ? new ChannelPosition(
                        current.generation(),
                        current.peerGeneration(),
                        previous.sent(),
                        previous.applied(),
                        Math.min(previous.divergenceMillis(), current.divergenceMillis()),
                        previous.origin())
                : current;
        suspendedPeers.set(peer);
    }

    void resumePeer(int peer, ChannelOrigin origin) {
        origins[peer] = origin;
        suspendedPeers.clear(peer);
    }

    long computeHash() {
        long hash = suspendedPeers.hashCode();
        for (ChannelPosition position : positions) {
            hash = 31 * (31 * hash + position.generation()) + position.peerGeneration();
        }
        return hash;
    }
}
