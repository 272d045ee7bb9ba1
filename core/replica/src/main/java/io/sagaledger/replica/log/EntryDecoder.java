package io.sagaledger.replica.log;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.replica.machine.CommandSink;
import io.sagaledger.replica.machine.MachineProtocol;
import io.sagaledger.replica.machine.Principal;

/** Decodes the payload of a log entry of any feature level. The shards of a worker share one, so that its buffers stay in the cache. */
public final class EntryDecoder {
    private final MachineProtocol protocol;

    private final MessageBlock messages;
    private final WriteBlock writes;

    public EntryDecoder(MachineProtocol protocol) {
        this.protocol = protocol;

        messages = new MessageBlock(protocol);
        writes = new WriteBlock(protocol);
    }

    static boolean isLevel1(byte[] payload) {
        return payload.length > 0 && Byte.toUnsignedInt(payload[0]) < CommandType.MIN_CODE;
    }

    void decodeEntry(byte[] payload, EntrySink commands) {
        ByteReader reader = new ByteReader(payload);
        if (isLevel1(payload)) {
            protocol.translateLevel1Entry(reader, commands);
            return;
        }
        while (reader.hasRemaining()) {
            decodeCommand(CommandType.readFrom(reader), reader.readSlice(), commands);
        }
    }

    private void decodeCommand(CommandType type, ByteReader body, EntrySink commands) {
        switch (type) {
            case ACTIVATE_FEATURE_LEVEL -> commands.addFeatureLevelActivation(body.readVarInt());
            case MESSAGE_BLOCK -> messages.decodeBlock(body, commands);
            case WRITE_BLOCK -> writes.decodeBlock(body, commands);
            case CHANNEL_MESSAGES -> {
                while (body.hasRemaining()) {
                    commands.addMessage(body.readVarInt(), body.readByte(), body.readSlice());
                }
            }
            case WRITES -> decodeWrites(body, commands);
            case RETRY -> commands.addRetry(body.readByte(), body.readLong());
            case TIMERS -> commands.addTimers(body.readVarLong(), body.readVarInt());
            case FORCED_GENERATION -> commands.addForcedGeneration();
            case CUT -> commands.addCut(body.readVarLong());
            case ARCHIVE_UPDATE -> {
                commands.addArchiveUpdate(body.duplicate());
                body.skipBytes(body.getRemaining());
            }
            case CHANNEL_CONTROL -> {
                commands.addChannelControl(body.duplicate());
                body.skipBytes(body.getRemaining());
            }
        }
        if (body.hasRemaining()) {
            throw new MalformedDataException("command type=%s has excessBytes=%d".formatted(type, body.getRemaining()));
        }
    }

    private void decodeWrites(ByteReader body, EntrySink commands) {
        int originSite = body.readByte();
        long requestId = originSite == CommandSink.NO_ORIGIN ? 0 : body.readLong();
        while (body.hasRemaining()) {
            commands.addWrite(originSite, requestId++, Principal.readFrom(body), protocol.readRequest(body));
        }
    }
}
