package io.sagaledger.replica.channel;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/** By peer, the epochs of the last epoch markers that a shard has sent and applied. */
record EpochMarks(long[] sent, long[] applied) {
    static EpochMarks createInitial(int groupCount) {
        return new EpochMarks(new long[groupCount], new long[groupCount]);
    }

    static EpochMarks readFrom(ByteReader reader) {
        return new EpochMarks(reader.readVarLongs(), reader.readVarLongs());
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLongs(sent);
        writer.writeVarLongs(applied);
    }

    EpochMarks copy() {
        return new EpochMarks(sent.clone(), applied.clone());
    }
}
