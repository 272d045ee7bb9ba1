package io.sagaledger.engine.history;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.engine.state.Stamp;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.transfer.ListEvents;
import io.sagaledger.replica.machine.HistoryReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Encodes terminal transfers as indexed history records, and looks them up. Safe on any thread. */
public final class TransferRecords {
    /** Set in the type code of a transfer record, whose other bits are the kind, and clear in that of an entry. */
    private static final int TRANSFER_FLAG = 0x80;

    /** Bounds the work of one page within a long run of other indexed records. */
    private static final int MAX_SCANS_PER_PAGE = 256;

    private static final Step.Name[] STEP_NAMES = Step.Name.values();

    private TransferRecords() {}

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

    static TransferRecord readTransfer(int shard, HistoryReader.IndexedRecord record) {
        ByteReader reader = record.content();
        TransferKind kind = TransferKind.CODES.get(reader.readByte() ^ TRANSFER_FLAG);
        TransferId id = new TransferId(shard, reader.readVarLong(), record.keyHash());
        var transfer = new TransferRecord(id, kind, reader.readString(), reader.readVarLong());
        transfer.setDetails(SagaDetails.decode(reader.readBytes()));
        transfer.setPayer(reader.readVarLong());
        transfer.setPayee(reader.readVarLong());
        transfer.setPayerParticipantId((int) reader.readSignedVarLong());
        transfer.setPayeeParticipantId((int) reader.readSignedVarLong());
        transfer.setReason(reader.readNullableCode(Reason.CODES));
        transfer.setState(transfer.getReason() == null ? TransferState.COMPLETED : TransferState.COMPENSATED);
        transfer.setCapturedAmount(transfer.getAmount() - reader.readVarLong());
        transfer.setFee(reader.readVarLong());
        readSteps(transfer, reader);
        transfer.setDeadlineMillis(transfer.getFirstStep().timeMillis() + reader.readVarLong());
        return transfer;
    }

    /** Returns the first transfer that satisfies {@code filter}, which resolves hash collisions. */
    public static @Nullable TransferRecord findFirstMatch(
            List<HistoryReader.IndexedRecord> records, int shard, Predicate<TransferRecord> filter) {
        for (HistoryReader.IndexedRecord record : records) {
            TransferRecord transfer = isTransfer(record.content()) ? readTransfer(shard, record) : null;
            if (transfer != null && filter.test(transfer)) {
                return transfer;
            }
        }
        return null;
    }

    public static @Nullable TransferRecord findById(HistoryReader history, TransferId id) {
        return history.findNewest(
                id.keyHash(),
                record -> findFirstMatch(
                        List.of(record),
                        id.shard(),
                        transfer -> transfer.getId().equals(id)));
    }

    /** Scans on past other indexed records, because an event stream pauses after a page that is not full. */
    public static Response listEvents(HistoryReader history, ListEvents request) {
        try {
            List<Response.Transfer> transfers = new ArrayList<>();
            long offset = request.offset();
            for (int scanCount = 0; scanCount < MAX_SCANS_PER_PAGE; scanCount++) {
                int missingCount = request.limit() - transfers.size();
                HistoryReader.Scan scan = history.scanIndexed(offset, missingCount);
                if (scan == null) {
                    return Problems.createCursorExpired(request.offset());
                }
                scan.records().stream()
                        .filter(record -> isTransfer(record.content()))
                        .forEach(record -> transfers.add(
                                readTransfer(request.shard(), record).toResponse()));
                offset = scan.nextOffset();
                if (transfers.size() == request.limit() || scan.records().size() < missingCount) {
                    break;
                }
            }
            return new Response.EventPage(transfers, offset, history.computeChecksumBefore(offset));
        } catch (MalformedDataException exception) {
            return Problems.createInvalidCursor(request.offset());
        }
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
