package io.sagaledger.bench.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * Recognizes the 429 lines of a batch response without a JSON parser, because a retry storm produces millions per second. A line in
 * any other layout is left for {@link ResultParser}.
 */
final class RefusalFilter {
    private static final byte[] BEFORE_INDEX = "{\"index\":".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] AFTER_INDEX =
            ",\"status\":429,\"body\":{\"status\":429,\"code\":\"overloaded\",".getBytes(StandardCharsets.US_ASCII);

    private RefusalFilter() {}

    /** Removes the refusals from the complete lines in {@code bytes[0, length)}, and returns the remaining length. */
    static int removeRefusals(byte[] bytes, int length, LongConsumer onRefusedIndex) {
        // Netty searches a word at a time.
        ByteBuf lines = Unpooled.wrappedBuffer(bytes);
        int keptLength = 0;
        for (int start = 0; start < length; ) {
            int end = lines.indexOf(start, length, (byte) '\n') + 1;
            long index = parseRefusedIndex(bytes, start, end);
            if (index >= 0) {
                onRefusedIndex.accept(index);
            } else {
                System.arraycopy(bytes, start, bytes, keptLength, end - start);
                keptLength += end - start;
            }
            start = end;
        }
        return keptLength;
    }

    /** Returns -1 if the line {@code bytes[start, end)} is not a refusal. */
    private static long parseRefusedIndex(byte[] bytes, int start, int end) {
        if (!startsWith(bytes, start, end, BEFORE_INDEX)) {
            return -1;
        }
        long index = 0;
        int position = start + BEFORE_INDEX.length;
        for (; bytes[position] >= '0' && bytes[position] <= '9'; position++) {
            index = 10 * index + (bytes[position] - '0');
        }
        return startsWith(bytes, position, end, AFTER_INDEX) ? index : -1;
    }

    private static boolean startsWith(byte[] bytes, int start, int end, byte[] prefix) {
        return Arrays.equals(bytes, start, Math.min(end, start + prefix.length), prefix, 0, prefix.length);
    }
}
