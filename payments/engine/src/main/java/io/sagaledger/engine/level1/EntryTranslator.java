package io.sagaledger.engine.level1;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.engine.message.Level1Requests;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.transfer.RecordNoticeDelivered;
import io.sagaledger.replica.machine.CommandSink;
import io.sagaledger.replica.machine.Principal;

/** Translates a log entry of feature level 1, whose commands have no lengths, into the present commands. */
public final class EntryTranslator {
    private static final int WRITE = 0;
    private static final int RETRY = 1;
    private static final int CHANNEL_MESSAGE = 2;
    private static final int EXPIRY = 3;
    private static final int CANCEL_DELIVERED = 4;
    private static final int CUT = 5;

    private EntryTranslator() {}

    public static void translateEntry(ByteReader entry, CommandSink commands) {
        while (entry.hasRemaining()) {
            translateCommand(entry, commands);
        }
    }

    private static void translateCommand(ByteReader entry, CommandSink commands) {
        int code = entry.readByte();
        switch (code) {
            case WRITE ->
                commands.addWrite(
                        entry.readByte(), entry.readLong(), Principal.readFrom(entry), Level1Requests.readWrite(entry));
            case RETRY -> commands.addRetry(entry.readByte(), entry.readLong());
            case CHANNEL_MESSAGE -> commands.addMessage(entry.readVarInt(), entry.readVarLong(), entry.readSlice());
            case EXPIRY -> commands.addTimers(entry.readVarLong(), entry.readVarInt());
            case CANCEL_DELIVERED -> {
                long epoch = entry.readVarLong();
                commands.addWrite(
                        CommandSink.NO_ORIGIN,
                        0,
                        Principal.OPERATOR,
                        new RecordNoticeDelivered(TransferId.readFrom(entry), epoch));
            }
            case CUT -> commands.addCut(entry.readVarLong());
            default -> throw new MalformedDataException("code=%d is not a command of feature level 1".formatted(code));
        }
    }
}
