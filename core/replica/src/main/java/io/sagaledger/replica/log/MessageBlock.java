package io.sagaledger.replica.log;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.RecordBlock;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.RowLayout;
import io.sagaledger.replica.machine.MachineMessage;
import io.sagaledger.replica.machine.MachineProtocol;

/** Consecutive channel messages of a log entry, in columns. */
final class MessageBlock {
    /** The sequence only checks that no message is skipped or repeated, so the log keeps these bits of it. */
    static final long SEQUENCE_MASK = 0xF;

    private static final int EPOCH_MARKER_TYPE_CODE = 0;

    private static final RowLayout ENVELOPE = RecordBlock.createEnvelopeLayout();
    private static final int SOURCE_SHARD = ENVELOPE.addColumn();
    private static final int SEQUENCE = ENVELOPE.addColumn();
    private static final int ACKNOWLEDGED_SEQUENCE = ENVELOPE.addColumn();
    private static final int CUT_NUMBER = ENVELOPE.addColumn();

    private final RecordBlock<MachineMessage> records;

    MessageBlock(MachineProtocol protocol) {
        records = new RecordBlock<>(protocol.getMessageFormat(), ENVELOPE);
    }

    int size() {
        return records.size();
    }

    /** Consumes {@code content}. Its acknowledgement is dropped, because the source logs those itself. */
    void addMessage(int source, long sequence, ByteReader content) {
        long acknowledgementOrEpoch = content.readVarLong();
        long cutNumber = content.readVarLong();
        boolean isEpochMarker = !content.hasRemaining();
        Row envelope = records.addRecord(isEpochMarker ? EPOCH_MARKER_TYPE_CODE : content.readByte(), content);
        envelope.set(SOURCE_SHARD, source);
        envelope.set(SEQUENCE, sequence & SEQUENCE_MASK);
        envelope.set(ACKNOWLEDGED_SEQUENCE, isEpochMarker ? acknowledgementOrEpoch : 0);
        envelope.set(CUT_NUMBER, cutNumber);
    }

    void moveTo(ByteWriter writer) {
        records.moveTo(writer);
    }

    void decodeBlock(ByteReader reader, EntrySink commands) {
        commands.flushCommands();
        records.readFrom(reader);
        for (int index = 0; index < records.size(); index++) {
            Row envelope = records.getEnvelope(index);
            commands.addDecodedMessage(
                    envelope.getInt(SOURCE_SHARD),
                    envelope.get(SEQUENCE),
                    envelope.get(ACKNOWLEDGED_SEQUENCE),
                    envelope.get(CUT_NUMBER),
                    RecordBlock.getTypeCode(envelope) == EPOCH_MARKER_TYPE_CODE
                            ? null
                            : records.decodeRecord(envelope));
        }
    }
}
