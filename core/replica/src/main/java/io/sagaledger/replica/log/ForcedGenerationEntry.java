package io.sagaledger.replica.log;

import io.sagaledger.codec.ByteWriter;

/** The first entry of a forced generation, which consensus appends before there is an owner. */
public final class ForcedGenerationEntry {
    private ForcedGenerationEntry() {}

    public static byte[] encodePayload() {
        var writer = new ByteWriter();
        writer.writeCode(CommandType.FORCED_GENERATION);
        writer.writeBytes(new byte[0]);
        return writer.toByteArray();
    }
}
