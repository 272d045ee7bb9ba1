package io.sagaledger.engine.history;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.message.Stamp;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.Reason;
import io.sagaledger.model.SagaDetails;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.replica.machine.HistoryRecord;
import java.util.Objects;

/** The transfers and entries of levels 1 and 2, which are records of bytes. A log of those levels must give the same bytes again. */
final class Level2HistoryFormat {
    /** Set in the type code of a transfer record, whose other bits are the kind, and clear in that of an entry. */
    private static final int TRANSFER_FLAG = 0x80;

    private static final Step.Name[] STEP_NAMES = Step.Name.values();

    private Level2HistoryFormat() {}

    static void writeEntry(AccountEntry.Type type, long[] row, ByteWriter writer) {
        writer.writeCode(type);
        for (int column = 0; column < EntryRow.SETTLE_WIDTH; column++) {
            writer.writeVarLong(row[column]);
        }
        if (type != AccountEntry.Type.SETTLE) {
            if (type != AccountEntry.Type.OPENING) {
                EntryRecord.getTransferId(row).writeTo(writer);
            }
            writer.writeVarLong(row[EntryRow.TIME_MILLIS]);
        }
    }

    /** Returns the entry in {@code reader} as a record with an {@link EntryRow}. */
    static HistoryRecord readEntry(ByteReader reader) {
        AccountEntry.Type type = reader.readCode(AccountEntry.Type.CODES);
        long[] row = new long[EntryRow.WIDTH];
        for (int column = 0; column < EntryRow.SETTLE_WIDTH; column++) {
            row[column] = reader.readVarLong();
        }
        if (type != AccountEntry.Type.SETTLE) {
            EntryRecord.setTransferId(row, type == AccountEntry.Type.OPENING ? null : TransferId.readFrom(reader));
            row[EntryRow.TIME_MILLIS] = reader.readVarLong();
        }
        return new HistoryRecord(false, 0, EntryRow.toRowType(type), row, reader);
    }

    /** Writes {@code transfer} without its shard and key hash, which the history already knows. */
    static void writeTransfer(TransferRecord transfer, ByteWriter writer) {
        writer.writeByte(TRANSFER_FLAG | transfer.getKind().getCode());
        writer.writeVarLong(transfer.getSequence());
        writer.writeString(transfer.getCurrency());
        writer.writeVarLong(transfer.getAmount());
        writer.writeBytes(transfer.getDetails().encode());
        writer.writeVarLong(transfer.getPayer());
        writer.writeVarLong(transfer.getPayee());
        writer.writeSignedVarLong(transfer.getPayerParticipantId());
        writer.writeSignedVarLong(transfer.getPayeeParticipantId());
        writer.writeNullableCode(transfer.getReason());
        writer.writeVarLong(transfer.getAmount() - transfer.getCapturedAmount());
        writer.writeVarLong(transfer.getFee());
        writeSteps(transfer, writer);
        writer.writeVarLong(
                transfer.getDeadlineMillis() - transfer.getFirstStep().timeMillis());
    }

    /** Returns whether the indexed {@code record} is a transfer. Does not advance the reader. */
    static boolean isTransfer(ByteReader record) {
        return (record.duplicate().readByte() & TRANSFER_FLAG) != 0;
    }

    static TransferRecord readTransfer(int shard, HistoryRecord record) {
        ByteReader reader = record.content().duplicate();
        TransferKind kind = TransferKind.CODES.get(reader.readByte() ^ TRANSFER_FLAG);
        TransferId id = new TransferId(shard, reader.readVarLong(), record.keyHash());
        var transfer = new TransferRecord(id, kind, reader.readString(), reader.readVarLong());
        transfer.setDetails(SagaDetails.decode(reader.readBytes()));
        transfer.setPayer(reader.readVarLong());
        transfer.setPayee(reader.readVarLong());
        transfer.setPayerParticipantId((int) reader.readSignedVarLong());
        transfer.setPayeeParticipantId((int) reader.readSignedVarLong());
        transfer.setReason(reader.readNullableCode(Reason.CODES));
        transfer.setCapturedAmount(transfer.getAmount() - reader.readVarLong());
        transfer.setFee(reader.readVarLong());
        readSteps(transfer, reader);
        transfer.setDeadlineMillis(transfer.getFirstStep().timeMillis() + reader.readVarLong());
        return transfer;
    }

    /** Writes a mask of the steps' codes, and then their stamps in the order of the codes. */
    private static void writeSteps(TransferRecord transfer, ByteWriter writer) {
        long codeMask = 0;
        for (Step.Name name : STEP_NAMES) {
            codeMask |= transfer.findStep(name) == null ? 0 : 1L << name.getCode();
        }
        writer.writeVarLong(codeMask);
        long previousTimeMillis = 0;
        for (long mask = codeMask; mask != 0; mask &= mask - 1) {
            Stamp stamp = Objects.requireNonNull(transfer.findStep(getLowestStep(mask)));
            stamp.writeTo(writer, previousTimeMillis);
            previousTimeMillis = stamp.timeMillis();
        }
    }

    private static void readSteps(TransferRecord transfer, ByteReader reader) {
        long previousTimeMillis = 0;
        for (long mask = reader.readVarLong(); mask != 0; mask &= mask - 1) {
            Stamp stamp = Stamp.readFrom(reader, previousTimeMillis);
            transfer.setStep(getLowestStep(mask), stamp);
            previousTimeMillis = stamp.timeMillis();
        }
    }

    private static Step.Name getLowestStep(long codeMask) {
        return Step.Name.CODES.get(Long.numberOfTrailingZeros(codeMask));
    }
}
