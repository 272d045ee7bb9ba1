package io.sagaledger.engine;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.replica.machine.HistoryReader;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Encodes terminal sagas as indexed history records, and looks them up. Safe on any thread. */
final class TransferRecords {
    /** Set in the first byte of a transfer record, whose other bits are the kind, and clear in that of an entry. */
    static final int TRANSFER_FLAG = 0x80;

    private static final TransferKind[] KINDS = TransferKind.values();
    private static final Reason[] REASONS = Reason.values();
    private static final Step.Name[] STEP_NAMES = Step.Name.values();

    private TransferRecords() {}

    /** Writes {@code saga} without its shard and key hash, which the history already knows. */
    static void writeSaga(Saga saga, ByteWriter writer) {
        writer.writeByte(TRANSFER_FLAG | saga.kind.ordinal());
        writer.writeVarLong(saga.id.sequence());
        writer.writeString(saga.currency);
        writer.writeVarLong(saga.amount);
        writer.writeBytes(saga.details);
        writer.writeVarLong(saga.payer);
        writer.writeVarLong(saga.payee);
        writer.writeSignedVarLong(saga.payerParticipantId);
        writer.writeSignedVarLong(saga.payeeParticipantId);
        writer.writeNullableEnum(saga.reason);
        writer.writeVarLong(saga.amount - saga.capturedAmount);
        writer.writeVarLong(saga.fee);
        writeSteps(saga, writer);
        writer.writeVarLong(saga.deadlineMillis - saga.getFirstStep().timeMillis());
    }

    static Saga readSaga(int shard, HistoryReader.IndexedRecord record) {
        ByteReader reader = record.content();
        int kindOrdinal = reader.readByte() ^ TRANSFER_FLAG;
        if (kindOrdinal >= KINDS.length) {
            throw new MalformedDataException("kindOrdinal=%d is not a transfer kind".formatted(kindOrdinal));
        }
        TransferId id = new TransferId(shard, reader.readVarLong(), record.keyHash());
        Saga saga = new Saga(id, KINDS[kindOrdinal], reader.readString(), reader.readVarLong(), reader.readBytes());
        saga.payer = reader.readVarLong();
        saga.payee = reader.readVarLong();
        saga.payerParticipantId = (int) reader.readSignedVarLong();
        saga.payeeParticipantId = (int) reader.readSignedVarLong();
        saga.reason = reader.readNullableEnum(REASONS);
        saga.state = saga.reason == null ? TransferState.COMPLETED : TransferState.COMPENSATED;
        saga.capturedAmount = saga.amount - reader.readVarLong();
        saga.fee = reader.readVarLong();
        readSteps(saga, reader);
        saga.deadlineMillis = saga.getFirstStep().timeMillis() + reader.readVarLong();
        return saga;
    }

    /** Returns the newest retained saga with {@code keyHash} that satisfies {@code filter}, which resolves hash collisions. */
    static @Nullable Saga findSaga(HistoryReader history, int shard, long keyHash, Predicate<Saga> filter) {
        return findFirstMatch(history.findByKeyHash(keyHash, Long.MIN_VALUE), shard, filter);
    }

    static @Nullable Saga findFirstMatch(List<HistoryReader.IndexedRecord> records, int shard, Predicate<Saga> filter) {
        for (HistoryReader.IndexedRecord record : records) {
            Saga saga = readSaga(shard, record);
            if (filter.test(saga)) {
                return saga;
            }
        }
        return null;
    }

    static @Nullable Saga findById(HistoryReader history, int shard, TransferId id) {
        return history.findNewest(
                id.keyHash(), record -> findFirstMatch(List.of(record), shard, saga -> saga.id.equals(id)));
    }

    static Response listEvents(HistoryReader history, int shard, long offset, int limit) {
        try {
            HistoryReader.Scan scan = history.scanIndexed(offset, limit);
            if (scan == null) {
                return Problems.createCursorExpired(offset);
            }
            return new Response.EventPage(
                    scan.records().stream()
                            .map(record -> readSaga(shard, record).toResponse())
                            .toList(),
                    scan.nextOffset());
        } catch (MalformedDataException exception) {
            return Problems.createInvalidCursor(offset);
        }
    }

    private static void writeSteps(Saga saga, ByteWriter writer) {
        int executedMask = 0;
        for (Step.Name name : STEP_NAMES) {
            executedMask |= saga.findStep(name) == null ? 0 : 1 << name.ordinal();
        }
        writer.writeByte(executedMask);
        long previousTimeMillis = 0;
        for (Step.Name name : STEP_NAMES) {
            Stamp stamp = saga.findStep(name);
            if (stamp != null) {
                stamp.writeTo(writer, previousTimeMillis);
                previousTimeMillis = stamp.timeMillis();
            }
        }
    }

    private static void readSteps(Saga saga, ByteReader reader) {
        int executedMask = reader.readByte();
        long previousTimeMillis = 0;
        for (Step.Name name : STEP_NAMES) {
            if ((executedMask & (1 << name.ordinal())) != 0) {
                Stamp stamp = Stamp.readFrom(reader, previousTimeMillis);
                saga.setStep(name, stamp);
                previousTimeMillis = stamp.timeMillis();
            }
        }
    }
}
