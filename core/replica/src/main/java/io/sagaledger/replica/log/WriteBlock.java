package io.sagaledger.replica.log;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.codec.RecordBlock;
import io.sagaledger.codec.RecordFormat;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.RowLayout;
import io.sagaledger.replica.machine.CommandSink;
import io.sagaledger.replica.machine.MachineProtocol;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.RequestRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Consecutive writes of a log entry, in columns. */
final class WriteBlock {
    private static final RowLayout ENVELOPE = RecordBlock.createEnvelopeLayout();
    private static final int ORIGIN_SITE = ENVELOPE.addColumn();

    /** How far the request id exceeds the successor of the site's previous one in the block. It is nearly always 0. */
    private static final int REQUEST_ID_GAP = ENVELOPE.addColumn();

    private static final int PARTICIPANT_ID = ENVELOPE.addColumn();
    private static final int TOKEN_ID = ENVELOPE.addColumn();

    private final RecordFormat<? extends MachineRequest> format;
    private final RecordBlock<MachineRequest> records;

    /** Hold the decoded writes of a block until they are applied. */
    private final List<RequestRow> decodedRows = new ArrayList<>();

    private final long[] nextRequestIdsBySite = new long[CommandSink.NO_ORIGIN + 1];

    WriteBlock(MachineProtocol protocol) {
        format = protocol.getRequestFormat();
        records = new RecordBlock<>(format, ENVELOPE);
    }

    int size() {
        return records.size();
    }

    void addWrite(int originSite, long requestId, RequestRow write) {
        Row envelope = records.addRecord(write);
        long gap = originSite == CommandSink.NO_ORIGIN ? 0 : requestId - nextRequestIdsBySite[originSite];
        nextRequestIdsBySite[originSite] += gap + 1;
        envelope.set(ORIGIN_SITE, originSite);
        // ZigZag, because one negative value would widen the whole column.
        envelope.set(REQUEST_ID_GAP, (gap << 1) ^ (gap >> 63));
        envelope.set(PARTICIPANT_ID, write.getParticipantId());
        envelope.set(TOKEN_ID, write.getToken());
    }

    void moveTo(ByteWriter writer) {
        records.moveTo(writer);
        Arrays.fill(nextRequestIdsBySite, 0);
    }

    void decodeBlock(ByteReader reader, EntrySink commands) {
        commands.flushWrites();
        records.readFrom(reader);
        Arrays.fill(nextRequestIdsBySite, 0);
        for (int index = 0; index < records.size(); index++) {
            Row envelope = records.getEnvelope(index);
            int originSite = envelope.getInt(ORIGIN_SITE);
            if (originSite < 0 || originSite > CommandSink.NO_ORIGIN) {
                throw new MalformedDataException("a write has the unknown originSite=" + originSite);
            }
            long encodedGap = envelope.get(REQUEST_ID_GAP);
            long requestId = nextRequestIdsBySite[originSite] + ((encodedGap >>> 1) ^ -(encodedGap & 1));
            nextRequestIdsBySite[originSite] = requestId + 1;
            commands.addWrite(
                    originSite,
                    requestId,
                    Principal.decodeToken(envelope.getInt(PARTICIPANT_ID), envelope.get(TOKEN_ID)),
                    viewWrite(index, envelope));
        }
    }

    private MachineRequest viewWrite(int index, Row envelope) {
        if (index == decodedRows.size()) {
            decodedRows.add(new RequestRow());
        }
        RequestRow row = decodedRows.get(index);
        records.copyRecord(envelope, row);
        return row.viewRequest(format);
    }
}
