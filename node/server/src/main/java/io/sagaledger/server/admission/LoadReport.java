package io.sagaledger.server.admission;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/**
 * What a node tells the others while any node sees an overload or a surge.
 *
 * @param overloaded whether its delays have lasted longer than a burst, or it is refusing because of such delays
 * @param surging whether one of its participants asks for much more than usual
 * @param linkDelayMicros how long its entries wait for its fullest link to another site
 */
record LoadReport(
        boolean overloaded,
        boolean surging,
        long[] workerDelaysMicros,
        long[] workerUtilizationPercents,
        long linkDelayMicros,
        Demands demands) {
    byte[] encode() {
        ByteWriter writer = new ByteWriter();
        writer.writeBoolean(overloaded);
        writer.writeBoolean(surging);
        writer.writeVarLongs(workerDelaysMicros);
        writer.writeVarLongs(workerUtilizationPercents);
        writer.writeVarLong(linkDelayMicros);
        demands.writeTo(writer);
        return writer.toByteArray();
    }

    static LoadReport decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        return new LoadReport(
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readVarLongs(),
                reader.readVarLongs(),
                reader.readVarLong(),
                Demands.readFrom(reader));
    }
}
