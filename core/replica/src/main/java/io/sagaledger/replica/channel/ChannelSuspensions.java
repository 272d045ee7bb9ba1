package io.sagaledger.replica.channel;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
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

    ChannelSuspensions(int groupCount) {
        this(new ChannelPosition[groupCount], new BitSet());
        Arrays.fill(positions, ChannelPosition.INITIAL);
    }

    private ChannelSuspensions(ChannelPosition[] positions, BitSet suspendedPeers) {
        this.positions = positions;
        this.suspendedPeers = suspendedPeers;
    }

    static ChannelSuspensions readFrom(ByteReader reader) {
        return new ChannelSuspensions(
                reader.readList(ChannelPosition::readFrom).toArray(ChannelPosition[]::new),
                BitSet.valueOf(reader.readBytes()));
    }

    void writeTo(ByteWriter writer) {
        writer.writeList(List.of(positions), ChannelPosition::writeTo);
        writer.writeBytes(suspendedPeers.toByteArray());
    }

    ChannelSuspensions copy() {
        return new ChannelSuspensions(positions.clone(), (BitSet) suspendedPeers.clone());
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
                        Math.min(previous.divergenceMillis(), current.divergenceMillis()))
                : current;
        suspendedPeers.set(peer);
    }

    void resumePeer(int peer) {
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
