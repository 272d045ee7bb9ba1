package io.sagaledger.engine.message;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;
import io.sagaledger.model.Quotas;

/**
 * One quota of one participant.
 *
 * @param version the settings version that set it; what was granted under another version is void
 */
public record QuotaId(int participantId, Resource resource, long version) {
    public enum Resource implements Coded {
        ACCOUNTS(0),
        OPEN_SAGAS(1),
        ALIASES(2);

        private static final CodeTable<Resource> CODES = CodeTable.of(Resource.class);

        private final int code;

        Resource(int code) {
            this.code = code;
        }

        @Override
        public int getCode() {
            return code;
        }

        public long getLimit(Quotas quotas) {
            return switch (this) {
                case ACCOUNTS -> quotas.accounts();
                case OPEN_SAGAS -> quotas.openSagas();
                case ALIASES -> quotas.aliases();
            };
        }
    }

    /** Returns a key that all versions of this quota share. */
    public long getKey() {
        return ((long) participantId << Byte.SIZE) | resource.getCode();
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(participantId);
        writer.writeCode(resource);
        writer.writeVarLong(version);
    }

    public static QuotaId readFrom(ByteReader reader) {
        return new QuotaId(reader.readVarInt(), reader.readCode(Resource.CODES), reader.readVarLong());
    }
}
