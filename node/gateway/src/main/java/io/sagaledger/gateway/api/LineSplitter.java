package io.sagaledger.gateway.api;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** Splits a byte stream into lines. It buffers at most {@code maxLineBytes}, and skips a longer line. */
final class LineSplitter {
    private static final int INITIAL_LINE_BYTES = 256;

    private final int maxLineBytes;
    private final LineListener listener;
    private byte[] line = new byte[INITIAL_LINE_BYTES];
    private int lineLength;
    private boolean skippingLine;

    interface LineListener {
        /** Receives a line without its line feed. {@code bytes} is valid only during the call. */
        void onLine(byte[] bytes, int length);

        void onLineTooLong(int maxLineBytes);
    }

    LineSplitter(int maxLineBytes, LineListener listener) {
        this.maxLineBytes = maxLineBytes;
        this.listener = listener;
    }

    void addContent(ByteBuf content) {
        while (content.isReadable()) {
            int length = content.bytesBefore((byte) '\n');
            if (length < 0) {
                appendToLine(content, content.readableBytes());
            } else {
                appendToLine(content, length);
                content.skipBytes(1);
                endLine();
            }
        }
    }

    /** Ends the current line. At the end of the input, this delivers a last line that has no line feed. */
    void endLine() {
        if (!skippingLine) {
            listener.onLine(line, lineLength);
        }
        lineLength = 0;
        skippingLine = false;
    }

    private void appendToLine(ByteBuf content, int length) {
        if (!skippingLine && length > maxLineBytes - lineLength) {
            skippingLine = true;
            listener.onLineTooLong(maxLineBytes);
        }
        if (skippingLine) {
            content.skipBytes(length);
            return;
        }
        if (lineLength + length > line.length) {
            line = Arrays.copyOf(line, Math.max(lineLength + length, 2 * line.length));
        }
        content.readBytes(line, lineLength, length);
        lineLength += length;
    }
}
