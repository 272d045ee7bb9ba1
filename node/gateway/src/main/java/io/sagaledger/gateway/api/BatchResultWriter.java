package io.sagaledger.gateway.api;

import io.netty.buffer.ByteBuf;
import io.sagaledger.gateway.http.Exchange;
import io.sagaledger.gateway.http.RequestHead;
import io.sagaledger.gateway.json.JsonOutput;
import io.sagaledger.gateway.json.Result;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the result lines of one batch, in chunks. */
final class BatchResultWriter {
    private static final int MAX_CHUNK_BYTES = 16 << 10;

    private static final Logger LOGGER = LoggerFactory.getLogger(BatchResultWriter.class);

    /** A chunk with less free space is sent, so that a typical result never makes it grow. */
    private static final int CHUNK_RESERVE_BYTES = 1 << 10;

    private static final byte[] START_WITH_INDEX = JsonOutput.encodeTemplate("{'index':");
    private static final byte[] STATUS = JsonOutput.encodeTemplate(",'status':");
    private static final byte[] BODY = JsonOutput.encodeTemplate(",'body':");

    private final Exchange exchange;
    private final JsonOutput output;
    private final boolean includeSteps;
    private final int chunkBytes;
    private @Nullable ByteBuf chunk;

    BatchResultWriter(Exchange exchange, JsonOutput output, boolean includeSteps) {
        this.exchange = exchange;
        this.output = output;
        this.includeSteps = includeSteps;
        chunkBytes = computeChunkBytes(exchange.getHead());
    }

    /** A chunk counts against its participant's memory for as long as its batch waits, so a small batch has a small one. */
    static int computeChunkBytes(RequestHead head) {
        return head.contentLength() == RequestHead.UNKNOWN_LENGTH
                ? MAX_CHUNK_BYTES
                : (int) Math.min(MAX_CHUNK_BYTES - 2 * CHUNK_RESERVE_BYTES, head.contentLength())
                        + 2 * CHUNK_RESERVE_BYTES;
    }

    /** The result may stay buffered until {@link #sendChunk}. */
    void appendResult(long index, Result result) {
        if (exchange.isClosed()) {
            return;
        }
        if (chunk == null) {
            chunk = exchange.allocateBuffer(chunkBytes);
        }
        try {
            output.appendLine(chunk, _ -> writeResult(index, result));
        } catch (RuntimeException exception) {
            LOGGER.error("Aborting a batch, because the result with index={} cannot be written", index, exception);
            exchange.abortResponse();
        }
        if (chunk.readableBytes() > chunkBytes - CHUNK_RESERVE_BYTES) {
            sendChunk();
        }
    }

    void sendChunk() {
        ByteBuf content = chunk;
        if (content == null) {
            return;
        }
        chunk = null;
        // A chunk that waits for the client counts with its capacity.
        if (exchange.getUnsentBytes() > 0 && content.writableBytes() > chunkBytes / 2) {
            exchange.sendContent(content.copy());
            content.release();
        } else {
            exchange.sendContent(content);
        }
    }

    private void writeResult(long index, Result result) throws IOException {
        output.writeNumber(START_WITH_INDEX, index);
        output.writeNumber(STATUS, result.getStatus());
        output.writeTemplate(BODY);
        result.writeBody(output, includeSteps);
        output.writeTemplate(JsonOutput.END_OBJECT);
    }
}
