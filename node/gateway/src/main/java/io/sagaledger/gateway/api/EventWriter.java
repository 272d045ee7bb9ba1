package io.sagaledger.gateway.api;

import io.netty.buffer.ByteBuf;
import io.sagaledger.gateway.http.Exchange;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.json.JsonOutput;
import io.sagaledger.gateway.json.LedgerJson;
import io.sagaledger.model.Response;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the lines of one event stream in order, as fast as its socket takes them. A round of a large participant has several megabytes,
 * so it is encoded in slices, between which the event loop serves its other connections.
 */
final class EventWriter {
    private static final byte[] START_WITH_TRANSFER = JsonOutput.encodeTemplate("{'transfer':");
    private static final byte[] START_WITH_CURSOR = JsonOutput.encodeTemplate("{'cursor':");
    private static final byte[] START_WITH_ERROR = JsonOutput.encodeTemplate("{'error':");
    private static final int CONTROL_LINE_BYTES = 256;

    /** Encoding further ahead of the client gains nothing. */
    private static final long MAX_UNSENT_BYTES = 1L << 20;

    /** The allocator pools buffers of this size, and they stay in the CPU's cache until they are encrypted. */
    private static final int MAX_CHUNK_BYTES = 64 << 10;

    /** A chunk with less free space is sent, so that a typical line never makes it grow. */
    private static final int CHUNK_RESERVE_BYTES = 2 << 10;

    /** A client is slow once it has taken nothing of a waiting group for this many ticks. */
    private static final int MAX_STALLED_TICKS = 3;

    /** A client that keeps reading may be this far behind, as it is after the burst that ends a pause or a replay. */
    private static final int MAX_QUEUED_TICKS = 30;

    /** Transfers, which count as the stream's memory until they are encoded, and the cursor after them. */
    private record Group(
            List<Response.Transfer> transfers,
            long byteCount,
            @Nullable String cursor,
            long tick) {}

    private final EventRouter router;
    private final Exchange exchange;
    private final Principal viewer;
    private final ArrayDeque<Group> groups = new ArrayDeque<>(1);

    /** Of the first group. */
    private int encodedCount;

    private boolean sliceScheduled;
    private long lastWriteTick;

    EventWriter(EventRouter router, Exchange exchange, Principal viewer) {
        this.router = router;
        this.exchange = exchange;
        this.viewer = viewer;
    }

    /** Returns whether a further line would have to wait. */
    boolean isBusy() {
        return !groups.isEmpty() || exchange.getUnsentBytes() > MAX_UNSENT_BYTES;
    }

    boolean isClientSlow() {
        if (groups.isEmpty()) {
            return false;
        }
        long queuedTicks = router.getTick() - groups.element().tick();
        return queuedTicks >= MAX_QUEUED_TICKS
                || Math.min(queuedTicks, router.getTick() - lastWriteTick) >= MAX_STALLED_TICKS;
    }

    /** {@code byteCount} is the {@link EventPageReader#estimateBytes} of {@code transfers}. */
    void addGroup(List<Response.Transfer> transfers, long byteCount, @Nullable String cursor) {
        exchange.getMemory().getReservation().forceReserve(byteCount);
        groups.add(new Group(transfers, byteCount, cursor, router.getTick()));
        if (groups.size() == 1) {
            writeLines(MAX_UNSENT_BYTES);
        }
    }

    /** Continues after the socket has taken content. Unlike an immediate task, a scheduled one runs after the event loop has served its sockets. */
    void scheduleSlice() {
        if (!groups.isEmpty() && !sliceScheduled) {
            sliceScheduled = true;
            Runnable slice = () -> {
                sliceScheduled = false;
                writeLines(MAX_UNSENT_BYTES);
            };
            var _ = router.getEventLoop().schedule(slice, 1, TimeUnit.NANOSECONDS);
        }
    }

    /** Ends the response after all queued lines and the line of {@code problem}. */
    void endStream(@Nullable ApiException problem) {
        writeLines(Long.MAX_VALUE);
        if (problem != null) {
            ByteBuf line = exchange.allocateBuffer(CONTROL_LINE_BYTES);
            appendLine(line, output -> {
                output.writeTemplate(START_WITH_ERROR);
                problem.writeBody(output, false);
            });
            exchange.sendContent(line);
        }
        exchange.endStream();
    }

    void discardGroups() {
        while (!groups.isEmpty()) {
            removeGroup();
        }
    }

    private void removeGroup() {
        exchange.getMemory().getReservation().releaseBytes(groups.remove().byteCount());
        encodedCount = 0;
    }

    private void writeLines(long maxUnsentBytes) {
        while (!groups.isEmpty() && exchange.getUnsentBytes() <= maxUnsentBytes) {
            lastWriteTick = router.getTick();
            exchange.sendContent(encodeChunk(groups.element()));
        }
    }

    private ByteBuf encodeChunk(Group group) {
        List<Response.Transfer> transfers = group.transfers();
        String cursor = group.cursor();
        long estimatedBytes = group.byteCount() * 3 / 2 + (cursor == null ? 0 : cursor.length() + CONTROL_LINE_BYTES);
        ByteBuf chunk = exchange.allocateBuffer((int) Math.min(MAX_CHUNK_BYTES, estimatedBytes));
        while (encodedCount < transfers.size() && chunk.readableBytes() < MAX_CHUNK_BYTES - CHUNK_RESERVE_BYTES) {
            Response.Transfer transfer = transfers.get(encodedCount++);
            appendLine(chunk, output -> {
                output.writeTemplate(START_WITH_TRANSFER);
                LedgerJson.writeTransfer(output, transfer, viewer, true);
            });
        }
        if (encodedCount == transfers.size()) {
            if (cursor != null) {
                appendLine(chunk, output -> output.writeString(START_WITH_CURSOR, cursor));
            }
            removeGroup();
        }
        return chunk;
    }

    /** {@code fieldWriter} writes an object without its end. */
    private void appendLine(ByteBuf buffer, JsonOutput.ValueWriter fieldWriter) {
        router.getContext().output().appendLine(buffer, output -> {
            fieldWriter.writeValue(output);
            output.writeTemplate(JsonOutput.END_OBJECT);
        });
    }
}
