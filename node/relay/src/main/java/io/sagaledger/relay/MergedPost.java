package io.sagaledger.relay;

import com.carrotsearch.hppc.IntLongHashMap;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.EndpointBatch.MergeGroup;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The batches that become one post, from the arrival of the first until the response. A probe has none. */
final class MergedPost {
    /** A post stays below 1 MiB, which is the default limit of common servers. */
    private static final int MAX_BODY_BYTES = 960 << 10;

    private static final int MAX_LINE_COUNT = 2_048;

    final PushEndpoint endpoint;
    final List<RelayedBatch> batches = new ArrayList<>(4);
    final boolean isCohort;
    long oldestSentNanos = Long.MAX_VALUE;
    long startNanos;
    long overdueNanos;

    /** Whether it takes no further batch, so that waiting gains nothing. */
    boolean isSealed;

    private final IntLongHashMap epochsByShard = new IntLongHashMap();
    private final ByteWriter body;
    private int lineCount;

    MergedPost(PushEndpoint endpoint, MergeGroup group, int expectedBytes) {
        this.endpoint = endpoint;
        body = new ByteWriter(expectedBytes);
        isCohort = group == MergeGroup.COHORT;
        isSealed = isCohort || group == MergeGroup.NONE;
    }

    boolean hasRoom(RelayedBatch batch, int textBytes) {
        for (RelayedBatch.Request request : batch.requests) {
            // A verdict names no epoch, so that of a deposed owner's request would also answer its successor's.
            if (epochsByShard.getOrDefault(request.id().shard(), request.epoch()) != request.epoch()) {
                return false;
            }
        }
        return body.size() + textBytes <= MAX_BODY_BYTES && lineCount + batch.kinds.length <= MAX_LINE_COUNT;
    }

    void addBatch(RelayedBatch batch, ByteReader text) {
        batches.add(batch);
        lineCount += batch.kinds.length;
        oldestSentNanos = Math.min(oldestSentNanos, batch.getSentNanos());
        for (RelayedBatch.Request request : batch.requests) {
            epochsByShard.put(request.id().shard(), request.epoch());
        }
        while (text.hasRemaining()) {
            int length = text.readCount();
            body.writeRaw(text.getArray(), text.skipBytes(length), length);
        }
    }

    boolean hasRequests() {
        return !epochsByShard.isEmpty();
    }

    int getBodyBytes() {
        return body.size();
    }

    ByteBuffer getBody() {
        return ByteBuffer.wrap(body.getArray(), 0, body.size());
    }
}
