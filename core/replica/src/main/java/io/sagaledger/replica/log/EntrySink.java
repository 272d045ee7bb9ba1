package io.sagaledger.replica.log;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.replica.machine.CommandSink;
import io.sagaledger.replica.machine.MachineMessage;
import org.jspecify.annotations.Nullable;

/** Receives the commands of an entry of any feature level. */
interface EntrySink extends CommandSink {
    /**
     * Adds the next message of the channel from {@code sourceShard}.
     *
     * @param sequence has at least the bits of {@link MessageBlock#SEQUENCE_MASK}
     * @param message null for an epoch marker
     */
    void addDecodedMessage(
            int sourceShard,
            long sequence,
            long acknowledgedSequence,
            long cutNumber,
            @Nullable MachineMessage message);

    void addArchiveUpdate(ByteReader update);

    void addForcedGeneration();

    /** Finishes with the messages so far, whose rows the decoder is about to reuse. */
    void flushCommands();

    /** Like {@link #flushCommands}, for the writes. It has no effect if there are none. */
    void flushWrites();
}
