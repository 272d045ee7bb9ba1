package io.sagaledger.consensus;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;

/** The first byte of a WAL record. A new layout gets a new code. */
enum WalRecordType {
    /** One entry, which replaces any entries at or after its index. */
    ENTRY(0),
    /** The {@link HardState} of any number of groups, changed atomically. */
    HARD_STATES(1),
    /** Discards a group's entries and continues its log after a checkpoint. */
    LOG_RESET(2),
    GROUP_REMOVAL(3),
    /** The {@link CommitRecord} of any number of groups. */
    COMMIT_RECORDS(4);

    private final int code;

    WalRecordType(int code) {
        this.code = code;
    }

    static WalRecordType readFrom(ByteReader reader) {
        int code = reader.readByte();
        for (WalRecordType type : values()) {
            if (type.code == code) {
                return type;
            }
        }
        throw new MalformedDataException("unknown WAL record type code=" + code);
    }

    void writeTo(ByteWriter writer) {
        writer.writeByte(code);
    }
}
