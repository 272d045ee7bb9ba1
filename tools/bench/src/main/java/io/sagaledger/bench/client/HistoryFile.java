package io.sagaledger.bench.client;

import io.sagaledger.bench.cluster.Node;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** An NDJSON file with one line per attempt: the request, the node, both times and the response. */
public final class HistoryFile implements AutoCloseable {
    private final long originNanos = System.nanoTime();
    private final long originUnixMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    private final OutputStream output;
    private @Nullable IOException writeFailure;

    public HistoryFile(Path path) throws IOException {
        output = Files.newOutputStream(path);
    }

    /** Closes the file, and throws the first write failure if there was one. */
    @Override
    public synchronized void close() throws IOException {
        output.close();
        if (writeFailure != null) {
            throw writeFailure;
        }
    }

    private synchronized void appendLines(JsonBuffer lines) {
        try {
            lines.drainTo(output);
        } catch (IOException exception) {
            writeFailure = writeFailure == null ? exception : writeFailure;
        }
    }

    /** Buffers the lines of one event loop, so that the file's lock is taken once per flush. */
    final class Recorder {
        private final JsonBuffer lines = new JsonBuffer();
        private final BatchLineEncoder encoder = new BatchLineEncoder(lines);

        void recordAttempt(Node node, Operation operation, Result result, long nowNanos) {
            lines.startObject()
                    .addField("sent_us", toUnixMicros(operation.attemptStartNanos))
                    .addField("finished_us", toUnixMicros(nowNanos))
                    .addField("node", node.id())
                    .addField("site", node.site())
                    .appendName("request");
            encoder.encodeRequest(operation.getRequest());
            lines.addField("status", result.status);
            if (result.rawBody != null) {
                lines.addRawField("response", result.rawBody);
            }
            lines.endObject().endLine();
        }

        void flush() {
            if (lines.getLength() > 0) {
                appendLines(lines);
            }
        }

        private long toUnixMicros(long nanos) {
            return originUnixMicros + TimeUnit.NANOSECONDS.toMicros(nanos - originNanos);
        }
    }
}
