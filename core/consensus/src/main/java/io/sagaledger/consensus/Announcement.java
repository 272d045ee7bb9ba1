package io.sagaledger.consensus;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/**
 * States that a replica without data has announced every incarnation of its site after {@code previousIncarnation}, and has voted and acknowledged
 * under none of them. The voter of {@code previousIncarnation} therefore still has all that the site has promised.
 *
 * @param rebooted whether the host has rebooted since, so that the statement is false if the machine was rolled back with its disk witness
 */
record Announcement(long previousIncarnation, boolean rebooted) {
    static Announcement readFrom(ByteReader reader) {
        return new Announcement(Fields.readCounter(reader), reader.readBoolean());
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(previousIncarnation);
        writer.writeBoolean(rebooted);
    }
}
