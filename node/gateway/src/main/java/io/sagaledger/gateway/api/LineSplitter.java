package io.sagaledger.gateway.api;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** Splits a byte stream into lines. It buffers at most {@code maxLineBytes}, and skips a longer line. */
final class LineSplitter {
    private static final int INITIAL_LINE_BYTES = 256;

    private final int maxLineBytes;
    private byte[] line = new byte[INITIAL_LINE_BYTES];
    private int lineLength;
    private boolean lineTooLong;
    private boolean lineBlank = true;
    private boolean lineComplete;

    LineSplitter(int maxLineBytes) {
        this.maxLineBytes = maxLineBytes;
    }

    /** Consumes {@code content} up to the end of the current line. */
    void readContent(ByteBuf content) {
        int length = content.bytesBefore((byte) '\n');
        lineComplete = length >= 0;
        appendToLine(content, lineComplete ? length : content.readableBytes());
        if (lineComplete) {
            content.skipBytes(1);
        }
    }

    /** Completes a last line that has no line feed. */
    void endInput() {
        lineComplete = lineLength > 0 || lineTooLong;
    }

    boolean isLineComplete() {
        return lineComplete;
    }

    boolean isLineBlank() {
        return lineBlank;
    }

    /** False for a blank line of any length, because that must get no index. */
    boolean isLineTooLong() {
        return lineTooLong && !lineBlank;
    }

    /** Returns an array that starts with the current line, without its line feed. */
    byte[] getLineBytes() {
        return line;
    }

    int getLineLength() {
        return lineLength;
    }

    void discardLine() {
        lineLength = 0;
        lineTooLong = false;
        lineBlank = true;
        lineComplete = false;
    }

    private void appendToLine(ByteBuf content, int length) {
        lineBlank = lineBlank
                && content.forEachByte(
                                content.readerIndex(), length, value -> value == ' ' || value == '\t' || value == '\r')
                        < 0;
        lineTooLong |= length > maxLineBytes - lineLength;
        if (lineTooLong) {
            content.skipBytes(length);
            return;
        }
        if (lineLength + length > line.length) {
            line = Arrays.copyOf(line, Math.clamp(2L * line.length, lineLength + length, maxLineBytes));
        }
        content.readBytes(line, lineLength, length);
        lineLength += length;
    }
}
