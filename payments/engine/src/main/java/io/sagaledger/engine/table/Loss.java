package io.sagaledger.engine.table;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;
import io.sagaledger.model.Losses;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import java.util.List;

/**
 * A transfer of which one side was lost, and how far it has been repaired.
 *
 * @param stateValue a number whose meaning {@code state} defines, and otherwise 0
 * @param bookingCount the operator's attempts to book the loss to an account
 */
public record Loss(Losses.Transfer transfer, State state, long stateValue, int bookingCount) {
    /** The audit lists a loss until its money has moved. */
    public enum State implements Coded {
        /** Waits for the operator or, if its debit is missing, for a retry. The value is the group number in its credit entry, or 0. */
        OPEN(1, true),
        /** The credit will be repeated when the channels resume. */
        REPEAT_PENDING(2, true),
        REPEAT_SENT(3, true),
        /** The value is the time of the repeated credit. */
        REPEATED(4, false),
        /** A retry with another id has taken over the credit. The value is the sequence of that id. */
        RETRIED(5, false),
        /** The value is the account to which the operator is booking the loss. */
        BOOKING(6, true),
        /** The value is the account to which the operator has booked the loss. */
        BOOKED(7, false),
        /** A leg that the retry of a lost group must not pay again. The value is the hash of the group's legs. */
        SURVIVING_LEG(8, false),
        /** A lost leg whose group keeps its key. The value is the time at which a retry found no missing debit for it, or 0. */
        MISSING_LEG(9, false);

        private static final CodeTable<State> CODES = new CodeTable<>("loss state", List.of(values()));

        private final int code;
        private final boolean listed;

        State(int code, boolean listed) {
            this.code = code;
            this.listed = listed;
        }

        @Override
        public int getCode() {
            return code;
        }
    }

    public Loss(Losses.Transfer transfer, State state) {
        this(transfer, state, 0, 0);
    }

    public Loss withState(State newState, long newStateValue) {
        return new Loss(transfer, newState, newStateValue, bookingCount + (newState == State.BOOKING ? 1 : 0));
    }

    public boolean isListed() {
        return state.listed;
    }

    public static Loss readFrom(ByteReader reader) {
        return new Loss(
                Losses.Transfer.readFrom(reader),
                reader.readCode(State.CODES),
                reader.readVarLong(),
                reader.readVarInt());
    }

    public void writeTo(ByteWriter writer) {
        transfer.writeTo(writer);
        writer.writeCode(state);
        writer.writeVarLong(stateValue);
        writer.writeVarLong(bookingCount);
    }

    /** Reads the encoding of level 2, which has no state and no payer. */
    public static Loss readLevel2(ByteReader reader) {
        return new Loss(
                new Losses.Transfer(
                        TransferId.readFrom(reader),
                        reader.readBoolean(),
                        reader.readVarLong(),
                        reader.readString(),
                        reader.readVarLong(),
                        reader.readVarLong(),
                        0,
                        Response.Transfer.UNKNOWN_PARTICIPANT,
                        (int) reader.readSignedVarLong()),
                State.OPEN);
    }

    public void writeLevel2(ByteWriter writer) {
        transfer.id().writeTo(writer);
        writer.writeBoolean(transfer.debitMissing());
        writer.writeVarLong(transfer.payee());
        writer.writeString(transfer.currency());
        writer.writeVarLong(transfer.amount());
        writer.writeVarLong(transfer.timeMillis());
        writer.writeSignedVarLong(transfer.payeeParticipantId());
    }
}
