package io.sagaledger.replica;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.engine.CreditedAmount;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.ResponseCodec;
import java.util.List;

/** A replica's answer to a {@link Call}. */
sealed interface Reply {

    record Executed(Response response) implements Reply {}

    /** This replica cannot answer, but another might. */
    record Failed(boolean mayHaveApplied) implements Reply {
        static final Failed NOT_SERVING = new Failed(false);
        static final Failed INTERRUPTED = new Failed(true);
    }

    record CutOpened(int node, long queryId, long cutNumber) implements Reply {}

    /**
     * A shard's part of a query at a cut.
     *
     * @param appliedSequences the last applied channel message by source shard
     * @param credits the successful credit replies in the shard's outboxes
     */
    record CutCaptured(Response response, long[] appliedSequences, List<CreditReply> credits) implements Reply {}

    record MessagesApplied() implements Reply {}

    /** The channel message {@code sequence} to {@code payerShard}, which reports a credit. */
    record CreditReply(int payerShard, long sequence, CreditedAmount credited) {
        void writeTo(ByteWriter writer) {
            writer.writeVarLong(payerShard);
            writer.writeVarLong(sequence);
            writer.writeVarLong(credited.payer());
            writer.writeString(credited.currency());
            writer.writeVarLong(credited.amount());
        }

        static CreditReply readFrom(ByteReader reader) {
            return new CreditReply(
                    reader.readVarInt(),
                    reader.readVarLong(),
                    new CreditedAmount(reader.readVarLong(), reader.readString(), reader.readVarLong()));
        }
    }

    static Reply createProblem(ErrorCode code, String detail) {
        return new Executed(new Response.Problem(code, detail));
    }

    default void writeTo(ByteWriter writer) {
        switch (this) {
            case Executed(Response response) -> {
                writer.writeByte(0);
                ResponseCodec.writeResponse(response, writer);
            }
            case Failed(boolean mayHaveApplied) -> {
                writer.writeByte(1);
                writer.writeBoolean(mayHaveApplied);
            }
            case CutOpened(int node, long queryId, long cutNumber) -> {
                writer.writeByte(2);
                writer.writeVarLong(node);
                writer.writeLong(queryId);
                writer.writeVarLong(cutNumber);
            }
            case CutCaptured captured -> {
                writer.writeByte(3);
                ResponseCodec.writeResponse(captured.response(), writer);
                writer.writeVarLongs(captured.appliedSequences());
                writer.writeList(captured.credits(), CreditReply::writeTo);
            }
            case MessagesApplied _ -> writer.writeByte(4);
        }
    }

    static Reply readFrom(ByteReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case 0 -> new Executed(ResponseCodec.readResponse(reader));
            case 1 -> new Failed(reader.readBoolean());
            case 2 -> new CutOpened(reader.readVarInt(), reader.readLong(), reader.readVarLong());
            case 3 ->
                new CutCaptured(
                        ResponseCodec.readResponse(reader),
                        reader.readVarLongs(),
                        reader.readList(CreditReply::readFrom));
            case 4 -> new MessagesApplied();
            default -> throw new MalformedDataException("unknown reply tag=" + tag);
        };
    }
}
