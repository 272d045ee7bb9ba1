package io.sagaledger.replica.log;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.codec.RecordBlock;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.RowLayout;
import io.sagaledger.replica.machine.CommandSink;
import io.sagaledger.replica.machine.MachineProtocol;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.Principal;
import java.util.Arrays;

/** Consecutive writes of a log entry, in columns. */
final class WriteBlock {
    private static final RowLayout ENVELOPE = RecordBlock.createEnvelopeLayout();
    private static final int ORIGIN_SITE = ENVELOPE.addColumn();

    /** How far the request id exceeds the successor of the site's previous one in the block. It is nearly always 0. */
    private static final int REQUEST_ID_GAP = ENVELOPE.addColumn();

    private static final int PARTICIPANT_ID = ENVELOPE.addColumn();
    private static final int TOKEN_ID = ENVELOPE.addColumn();

    private final RecordBlock<MachineRequest> records;
    private final long[] nextRequestIdsBySite = new long[CommandSink.NO_ORIGIN + 1];

    WriteBlock(MachineProtocol protocol) {
        records = new RecordBlock<>(protocol.getRequestFormat(), ENVELOPE);
    }

    int size() {
        return records.size();
    }

    /** Adds {@code encodedWrite}, which {@link MachineRequest#writeTo} wrote. */
    void addWrite(int originSite, long requestId, Principal principal, ByteReader encodedWrite) {
        Row envelope = records.addRecord(encodedWrite.readByte(), encodedWrite.readSlice());
        long gap = originSite == CommandSink.NO_ORIGIN ? 0 : requestId - nextRequestIdsBySite[originSite];
        nextRequestIdsBySite[originSite] += gap + 1;
        envelope.set(ORIGIN_SITE, originSite);
        // ZigZag, because one negative value would widen the whole column.
        envelope.set(REQUEST_ID_GAP, (gap << 1) ^ (gap >> 63));
        envelope.set(PARTICIPANT_ID, principal.participantId());
        envelope.set(TOKEN_ID, principal.encodeToken());
    }

    void moveTo(ByteWriter writer) {
        records.moveTo(writer);
        Arrays.fill(nextRequestIdsBySite, 0);
    }

    void decodeBlock(ByteReader reader, CommandSink commands) {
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
                    records.decodeRecord(envelope));
        }
    }
}
