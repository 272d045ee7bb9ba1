package io.sagaledger.consensus;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;

/**
 * What storage found at startup, in order of increasing doubt. Storage must repeat a state other than {@link #INTACT} at every start
 * until one WAL sync has completed after {@link ConsensusNode#startGroups}; from then on the WAL itself records the pending recovery.
 */
public enum DiskState {
    /** The WAL reaches the witness of its last sync, or the directory was just created by init or restore. */
    INTACT(0),
    /** The host rebooted, and the WAL reaches the disk witness. It is current unless both were rolled back together. */
    UNVERIFIED(3),
    /** The WAL is undamaged but there is no witness at all, so it may be an old copy. */
    UNWITNESSED(1),
    /** The WAL is absent, behind a witness or damaged. */
    LOST(2);

    private final int code;

    DiskState(int code) {
        this.code = code;
    }

    static DiskState readFrom(ByteReader reader) {
        int code = reader.readByte();
        for (DiskState state : values()) {
            if (state.code == code) {
                return state;
            }
        }
        throw new MalformedDataException("unknown disk state code=" + code);
    }

    void writeTo(ByteWriter writer) {
        writer.writeByte(code);
    }
}
