package io.sagaledger.replica.machine;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;

/** Why the runtime, and not the state machine, ended a request. */
public record Refusal(Kind kind, String detail) {
    /** The shard's load is the cause, whichever participant has sent it. */
    public static final Refusal SHARD_OVERLOADED =
            new Refusal(Kind.OVERLOADED, "The shard is at its capacity. The request had no effect.");

    /** The caller has one of the longest queues for the shard, so its next requests of that kind would be refused too. */
    public static final Refusal QUEUE_FULL = new Refusal(
            Kind.OVERLOADED, "Too many of the caller's requests wait for this shard. The request had no effect.");

    public enum Kind implements Coded {
        /** The attempt has no effect, ever. */
        OVERLOADED(1),
        /** The attempt has no effect, ever. */
        NO_QUORUM(2),
        OUTCOME_UNKNOWN(3),
        SHARD_NOT_FOUND(4),
        CONFLICT(5),
        /** The request needs archived history that cannot be read. */
        ARCHIVE_UNAVAILABLE(9);

        private static final CodeTable<Kind> CODES = CodeTable.of(Kind.class);

        private final int code;

        Kind(int code) {
            this.code = code;
        }

        @Override
        public int getCode() {
            return code;
        }

        static Kind readFrom(ByteReader reader) {
            return reader.readCode(CODES);
        }
    }

    public void writeTo(ByteWriter writer) {
        writer.writeCode(kind);
        writer.writeString(detail);
    }

    public static Refusal readFrom(ByteReader reader) {
        return new Refusal(Kind.readFrom(reader), reader.readString());
    }
}
