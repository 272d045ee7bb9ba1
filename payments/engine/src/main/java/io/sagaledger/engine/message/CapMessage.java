package io.sagaledger.engine.message;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.model.TransferId;
import java.math.BigInteger;
import java.util.List;

/** The messages between the pool of a net debit cap and the account shards, which hold allowances of it. */
public sealed interface CapMessage extends Message.ForCap {
    int RECOUNT = 70;
    int RECOUNT_REPLY = 71;
    int TARGET = 72;
    int EXCHANGE = 73;
    int GRANT = 74;
    int PAYEE_QUERY = 75;
    int PAYEE_ANSWER = 76;
    int REPEATED_EXCHANGE = 77;
    int WIDE_RECOUNT_REPLY = 78;

    /** The first round of a pool is 1. */
    long NO_ROUND = 0;

    /** Writes the type code and the components. */
    void writeTo(ByteWriter writer);

    /** Tells a shard to discard its allowance and to report its net debit. {@code capVersion} is that of the pool's cap. */
    record Recount(long capId, long number, long capVersion) implements CapMessage {
        @Override
        public void writeTo(ByteWriter writer) {
            writeHeader(RECOUNT, capId, writer);
            writer.writeVarLong(number);
            writer.writeVarLong(capVersion);
        }
    }

    /** Answers the {@link Recount} with {@code number}. */
    record RecountReply(long capId, long number, long netDebit) implements CapMessage {
        @Override
        public void writeTo(ByteWriter writer) {
            writeHeader(RECOUNT_REPLY, capId, writer);
            writer.writeVarLong(number);
            writer.writeSignedVarLong(netDebit);
        }
    }

    /** From level 6, a {@link RecountReply} whose net debit does not fit a long. It is {@code highBits} times 2^64 plus the signed {@code lowBits}. */
    record WideRecountReply(long capId, long number, long highBits, long lowBits) implements CapMessage {
        public static WideRecountReply of(long capId, long number, BigInteger netDebit) {
            long lowBits = netDebit.longValue();
            long highBits = netDebit.subtract(BigInteger.valueOf(lowBits))
                    .shiftRight(Long.SIZE)
                    .longValueExact();
            return new WideRecountReply(capId, number, highBits, lowBits);
        }

        public BigInteger getNetDebit() {
            return BigInteger.valueOf(highBits).shiftLeft(Long.SIZE).add(BigInteger.valueOf(lowBits));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writeHeader(WIDE_RECOUNT_REPLY, capId, writer);
            writer.writeVarLong(number);
            writer.writeSignedVarLong(highBits);
            writer.writeSignedVarLong(lowBits);
        }
    }

    /** Sets the allowance that a shard should hold, and makes it repeat its undecided claims. Only a new {@code round} needs a confirmation. */
    record Target(long capId, long round, long amount) implements CapMessage {
        /** The exposure exceeds the cap, so a shard must not use what it receives. */
        public static final long OVERDRAWN = -1;

        @Override
        public void writeTo(ByteWriter writer) {
            writeHeader(TARGET, capId, writer);
            writer.writeVarLong(round);
            writer.writeSignedVarLong(amount);
        }
    }

    /** The amount that the saga with {@code sequence} waits for. */
    record Claim(long sequence, long amount) {}

    /**
     * Confirms {@code round}, and moves allowance between a shard and the pool.
     *
     * @param returnedAmount negative if a recovery has completed debits without allowance
     */
    record Exchange(long capId, long round, long returnedAmount, long refillAmount, List<Claim> claims)
            implements CapMessage {
        @Override
        public void writeTo(ByteWriter writer) {
            writeWithType(EXCHANGE, writer);
        }

        private void writeWithType(int typeCode, ByteWriter writer) {
            writeHeader(typeCode, capId, writer);
            writer.writeVarLong(round);
            writer.writeSignedVarLong(returnedAmount);
            writer.writeVarLong(refillAmount);
            writer.writeList(claims, (claim, target) -> {
                target.writeVarLong(claim.sequence);
                target.writeVarLong(claim.amount);
            });
        }
    }

    /**
     * From level 6, an {@link Exchange} that repeats undecided claims. The shards keep the claims, so the pool's memory does not grow with them.
     *
     * @param arrivalRounds for each claim, the pool's round when it first answered that, or {@link #NO_ROUND} for a new one
     */
    record RepeatedExchange(Exchange exchange, List<Long> arrivalRounds) implements CapMessage {
        @Override
        public void writeTo(ByteWriter writer) {
            exchange.writeWithType(REPEATED_EXCHANGE, writer);
            writer.writeList(arrivalRounds, (round, target) -> target.writeVarLong(round));
        }
    }

    /**
     * Answers an {@link Exchange}. A claim that is in neither list is undecided until the next {@link Target}.
     *
     * @param amount the refill and the granted claims
     * @param refilled whether {@code amount} has the whole refill
     */
    record Grant(long capId, long amount, boolean refilled, List<Long> grantedSequences, List<Long> declinedSequences)
            implements CapMessage {
        @Override
        public void writeTo(ByteWriter writer) {
            writeHeader(GRANT, capId, writer);
            writer.writeVarLong(amount);
            writer.writeBoolean(refilled);
            writer.writeList(grantedSequences, (sequence, target) -> target.writeVarLong(sequence));
            writer.writeList(declinedSequences, (sequence, target) -> target.writeVarLong(sequence));
        }
    }

    /** Asks which participant holds {@code payee}, because a payment within one participant needs no allowance. */
    record PayeeQuery(long payee, TransferId id) implements CapMessage {
        @Override
        public void writeTo(ByteWriter writer) {
            writeHeader(PAYEE_QUERY, payee, writer);
            id.writeTo(writer);
        }
    }

    /** {@code participantId} is negative if the payee does not exist. */
    record PayeeAnswer(TransferId id, int participantId) implements CapMessage {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(PAYEE_ANSWER);
            id.writeTo(writer);
            writer.writeSignedVarLong(participantId);
        }
    }

    private static void writeHeader(int typeCode, long subjectId, ByteWriter writer) {
        writer.writeByte(typeCode);
        writer.writeVarLong(subjectId);
    }

    static boolean hasTypeCode(int typeCode) {
        return typeCode >= RECOUNT && typeCode <= WIDE_RECOUNT_REPLY;
    }

    private static Exchange readExchange(ByteReader reader) {
        return new Exchange(
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readSignedVarLong(),
                reader.readVarLong(),
                reader.readList(source -> new Claim(source.readVarLong(), source.readVarLong())));
    }

    static CapMessage readBody(int typeCode, ByteReader reader) {
        return switch (typeCode) {
            case RECOUNT -> new Recount(reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
            case RECOUNT_REPLY ->
                new RecountReply(reader.readVarLong(), reader.readVarLong(), reader.readSignedVarLong());
            case TARGET -> new Target(reader.readVarLong(), reader.readVarLong(), reader.readSignedVarLong());
            case WIDE_RECOUNT_REPLY ->
                new WideRecountReply(
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readSignedVarLong(),
                        reader.readSignedVarLong());
            case EXCHANGE -> readExchange(reader);
            case REPEATED_EXCHANGE ->
                new RepeatedExchange(readExchange(reader), reader.readList(ByteReader::readVarLong));
            case GRANT ->
                new Grant(
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readBoolean(),
                        reader.readList(ByteReader::readVarLong),
                        reader.readList(ByteReader::readVarLong));
            case PAYEE_QUERY -> new PayeeQuery(reader.readVarLong(), TransferId.readFrom(reader));
            case PAYEE_ANSWER -> new PayeeAnswer(TransferId.readFrom(reader), (int) reader.readSignedVarLong());
            default ->
                throw new MalformedDataException("typeCode=%d is not that of a cap's message".formatted(typeCode));
        };
    }
}
