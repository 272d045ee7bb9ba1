package io.sagaledger.replica.channel;

import io.sagaledger.replica.worker.ReplicaView;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The parts of a replica that the two ends of its channels read. */
public record ChannelPorts(
        ReplicaView replica, Supplier<ChannelState> channels, LongSupplier appliedTerm, IntSupplier featureLevel) {
    ChannelState getChannels() {
        return channels.get();
    }
}
