package io.sagaledger.consensus;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;

/** The wire format of a {@link Message}: a type byte, then its components in order. */
final class MessageCodec {
    private static final int APPEND = 1;
    private static final int APPEND_REJECTION = 2;
    private static final int ACK = 3;
    private static final int VOTE_REQUEST = 4;
    private static final int VOTE_GRANT = 5;
    private static final int TRANSFER_REQUEST = 6;
    private static final int TIMEOUT_NOW = 7;
    private static final int READ_REQUEST = 8;
    private static final int READ_REPLY = 9;
    private static final int RECOVERY_REQUEST = 10;
    private static final int RECOVERY_REPLY = 11;
    private static final int FETCH_REQUEST = 12;
    private static final int FETCH_REPLY = 13;
    private static final int LOG_EXTENSION = 14;

    private MessageCodec() {}

    static Message readMessage(ByteReader reader) {
        int type = reader.readByte();
        return switch (type) {
            case APPEND ->
                new Message.Append(
                        Fields.readCounter(reader),
                        Fields.readCounter(reader),
                        reader.readBoolean(),
                        LogSlice.readFrom(reader));
            case APPEND_REJECTION -> new Message.AppendRejection(Fields.readCounter(reader), EntryId.readFrom(reader));
            case ACK -> new Message.Ack(Fields.readCounter(reader), Fields.readCounter(reader));
            case VOTE_REQUEST -> new Message.VoteRequest(reader.readBoolean(), EntryId.readFrom(reader));
            case VOTE_GRANT -> new Message.VoteGrant(reader.readBoolean());
            case TRANSFER_REQUEST -> new Message.LeadershipTransferRequest();
            case TIMEOUT_NOW -> new Message.TimeoutNow();
            case READ_REQUEST -> new Message.ReadRequest(reader.readLong());
            case READ_REPLY -> new Message.ReadReply(reader.readLong(), EntryId.readFrom(reader));
            case RECOVERY_REQUEST -> new Message.RecoveryRequest(reader.readLong());
            case RECOVERY_REPLY ->
                new Message.RecoveryReply(
                        reader.readLong(),
                        reader.readCode(DiskState.CODES),
                        EntryId.readFrom(reader),
                        reader.readBoolean());
            case FETCH_REQUEST -> new Message.FetchRequest(reader.readLong(), EntryId.readFrom(reader));
            case FETCH_REPLY ->
                new Message.FetchReply(
                        reader.readLong(),
                        Fields.readCounter(reader),
                        EntryId.readFrom(reader),
                        LogSlice.readFrom(reader));
            case LOG_EXTENSION -> new Message.LogExtension(LogSlice.readFrom(reader));
            default -> throw new MalformedDataException("unknown message type=" + type);
        };
    }

    static void writeMessage(Message message, ByteWriter writer) {
        switch (message) {
            case Message.Append(long rewindCount, long commitIndex, boolean lagging, LogSlice slice) -> {
                writer.writeByte(APPEND);
                writer.writeVarLong(rewindCount);
                writer.writeVarLong(commitIndex);
                writer.writeBoolean(lagging);
                slice.writeTo(writer);
            }
            case Message.AppendRejection(long rewindCount, EntryId hint) -> {
                writer.writeByte(APPEND_REJECTION);
                writer.writeVarLong(rewindCount);
                hint.writeTo(writer);
            }
            case Message.Ack(long durableIndex, long commitIndex) -> {
                writer.writeByte(ACK);
                writer.writeVarLong(durableIndex);
                writer.writeVarLong(commitIndex);
            }
            case Message.VoteRequest(boolean preVote, EntryId last) -> {
                writer.writeByte(VOTE_REQUEST);
                writer.writeBoolean(preVote);
                last.writeTo(writer);
            }
            case Message.VoteGrant(boolean preVote) -> {
                writer.writeByte(VOTE_GRANT);
                writer.writeBoolean(preVote);
            }
            case Message.LeadershipTransferRequest() -> writer.writeByte(TRANSFER_REQUEST);
            case Message.TimeoutNow() -> writer.writeByte(TIMEOUT_NOW);
            case Message.ReadRequest(long roundId) -> {
                writer.writeByte(READ_REQUEST);
                writer.writeLong(roundId);
            }
            case Message.ReadReply(long roundId, EntryId last) -> {
                writer.writeByte(READ_REPLY);
                writer.writeLong(roundId);
                last.writeTo(writer);
            }
            case Message.RecoveryRequest(long nonce) -> {
                writer.writeByte(RECOVERY_REQUEST);
                writer.writeLong(nonce);
            }
            case Message.RecoveryReply(
                    long nonce,
                    DiskState diskState,
                    EntryId last,
                    boolean awaitsPlannedGeneration) -> {
                writer.writeByte(RECOVERY_REPLY);
                writer.writeLong(nonce);
                writer.writeCode(diskState);
                last.writeTo(writer);
                writer.writeBoolean(awaitsPlannedGeneration);
            }
            case Message.FetchRequest(long nonce, EntryId previous) -> {
                writer.writeByte(FETCH_REQUEST);
                writer.writeLong(nonce);
                previous.writeTo(writer);
            }
            case Message.FetchReply(long nonce, long commitIndex, EntryId last, LogSlice slice) -> {
                writer.writeByte(FETCH_REPLY);
                writer.writeLong(nonce);
                writer.writeVarLong(commitIndex);
                last.writeTo(writer);
                slice.writeTo(writer);
            }
            case Message.LogExtension(LogSlice slice) -> {
                writer.writeByte(LOG_EXTENSION);
                slice.writeTo(writer);
            }
        }
    }
}
