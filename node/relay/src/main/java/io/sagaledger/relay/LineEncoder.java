package io.sagaledger.relay;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.model.Settings;

/** Encodes the lines of one worker. No relay decodes them. */
@FunctionalInterface
public interface LineEncoder {
    /** Passes a JSON object with at least one field, and a line feed, to {@link ByteWriter#writeBytes}. */
    void writeLine(ApprovalTask task, long epoch, Settings settings, ByteWriter writer);
}
