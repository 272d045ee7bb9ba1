package io.sagaledger.engine.message;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.StepStamps;

/** The owner and log time of a log entry. */
public record Stamp(int site, long epoch, long timeMillis) {

    public static Stamp fromPackedOwner(long packedOwner, long timeMillis) {
        return new Stamp(StepStamps.getSite(packedOwner), StepStamps.getEpoch(packedOwner), timeMillis);
    }

    /** Returns the epoch and the site index as one small number. */
    public long packOwner() {
        return StepStamps.packOwner(site, epoch);
    }

    public void writeTo(ByteWriter writer, long baseTimeMillis) {
        writer.writeVarLong(packOwner());
        writer.writeSignedVarLong(timeMillis - baseTimeMillis);
    }

    public static Stamp readFrom(ByteReader reader, long baseTimeMillis) {
        return fromPackedOwner(reader.readVarLong(), baseTimeMillis + reader.readSignedVarLong());
    }
}
