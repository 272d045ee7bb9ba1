package io.sagaledger.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;

/** Request content that awaits processing. It is copied, because a slice of one byte would retain a whole read buffer. */
public final class ContentQueue {
    private static final int MAX_BLOCK_BYTES = 16 << 10;

    private final ArrayDeque<ByteBuf> blocks = new ArrayDeque<>(0);
    private long queuedBytes;

    /** Returns the memory that a queue needs for {@code contentBytes}, including the unused part of its last block. */
    public static long estimateBytes(long contentBytes) {
        return contentBytes + Math.min(contentBytes, MAX_BLOCK_BYTES);
    }

    /** Consumes {@code content}. */
    public void addContent(ByteBuf content) {
        while (content.isReadable()) {
            ByteBuf block = blocks.peekLast();
            if (block == null || !block.isWritable()) {
                int capacity = (int) Math.min(MAX_BLOCK_BYTES, Math.max(content.readableBytes(), queuedBytes));
                block = Unpooled.wrappedBuffer(new byte[capacity]).clear();
                blocks.add(block);
            }
            int length = Math.min(block.writableBytes(), content.readableBytes());
            block.writeBytes(content, length);
            queuedBytes += length;
        }
    }

    public boolean isEmpty() {
        return blocks.isEmpty();
    }

    public long getQueuedBytes() {
        return queuedBytes;
    }

    /** Removes the oldest block, which needs no release. */
    public ByteBuf removeBlock() {
        ByteBuf block = blocks.remove();
        queuedBytes -= block.readableBytes();
        return block;
    }
}
