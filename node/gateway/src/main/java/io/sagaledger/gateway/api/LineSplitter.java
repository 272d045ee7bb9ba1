package io.sagaledger.gateway.api;

import io.netty.buffer.ByteBuf;
import io.sagaledger.json.ByteSearch;
import io.sagaledger.json.JsonReader;
import java.util.Arrays;

/**
 * Splits a byte stream into lines. It copies many lines at a time, buffers at most {@code maxLineBytes} and a line feed, and skips a longer
 * line. A line feed and padding follow each complete line, as {@link JsonReader} requires.
 */
final class LineSplitter {
    /** The line feed that ends each search, and the padding. */
    private static final int TRAILER_BYTES = 1 + ByteSearch.PADDING_BYTES;

    private final int maxBufferedBytes;
    private byte[] buffer = new byte[TRAILER_BYTES];
    private int lineStart;

    /** The index of the current line's line feed, or {@code dataEnd} if that has not arrived. */
    private int lineEnd;

    private int dataEnd;

    /** Whether the start of the current line was discarded, and whether that was blank. */
    private boolean lineTruncated;

    private boolean discardedBytesBlank = true;

    LineSplitter(int maxLineBytes) {
        maxBufferedBytes = Math.clamp(maxLineBytes + 1L, 1, Integer.MAX_VALUE - TRAILER_BYTES);
    }

    /** Consumes as much of {@code content} as fits. The current line must be incomplete. */
    void readContent(ByteBuf content) {
        int length = Math.min(content.readableBytes(), prepareBuffer(content.readableBytes()));
        content.readBytes(buffer, dataEnd, length);
        findLineEnd(length);
    }

    /** Completes a last line that has no line feed. */
    void endInput() {
        if (!isLineComplete() && (lineStart < dataEnd || lineTruncated)) {
            prepareBuffer(1);
            buffer[dataEnd] = '\n';
            findLineEnd(1);
        }
    }

    /** Frees the buffer after the last line. */
    void releaseBuffer() {
        if (dataEnd > 0) {
            buffer = new byte[TRAILER_BYTES];
            lineStart = 0;
            lineEnd = 0;
            dataEnd = 0;
        }
    }

    boolean isLineComplete() {
        return lineEnd < dataEnd;
    }

    boolean isLineBlank() {
        int index = lineStart;
        while (index < lineEnd && JsonReader.isWhitespace(buffer[index])) {
            index++;
        }
        return discardedBytesBlank && index == lineEnd;
    }

    /** False for a blank line of any length, because that must get no index. */
    boolean isLineTooLong() {
        return lineTruncated && !isLineBlank();
    }

    /** Returns the array that has the current line. */
    byte[] getBuffer() {
        return buffer;
    }

    int getLineStart() {
        return lineStart;
    }

    /** Excludes the line feed. */
    int getLineLength() {
        return lineEnd - lineStart;
    }

    void discardLine() {
        lineTruncated = false;
        discardedBytesBlank = true;
        lineStart = lineEnd + 1;
        lineEnd = ByteSearch.findLineFeed(buffer, lineStart);
    }

    /** Frees capacity for up to {@code byteCount} bytes after the incomplete line, and returns how many fit, which is at least 1. */
    private int prepareBuffer(int byteCount) {
        if (dataEnd - lineStart == maxBufferedBytes) {
            discardedBytesBlank = isLineBlank();
            lineTruncated = true;
            lineStart = dataEnd;
        }
        if (lineStart > 0) {
            System.arraycopy(buffer, lineStart, buffer, 0, dataEnd - lineStart);
            dataEnd -= lineStart;
            lineStart = 0;
        }
        int capacity = buffer.length - TRAILER_BYTES;
        if (byteCount > capacity - dataEnd && capacity < maxBufferedBytes) {
            capacity = (int) Math.min(maxBufferedBytes, Math.max(2L * capacity, (long) dataEnd + byteCount));
            buffer = Arrays.copyOf(buffer, capacity + TRAILER_BYTES);
        }
        return capacity - dataEnd;
    }

    private void findLineEnd(int addedByteCount) {
        buffer[dataEnd + addedByteCount] = '\n';
        lineEnd = ByteSearch.findLineFeed(buffer, dataEnd);
        dataEnd += addedByteCount;
    }
}
