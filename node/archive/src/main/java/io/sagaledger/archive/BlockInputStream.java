package io.sagaledger.archive;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A stream whose bytes are produced one block at a time. */
public abstract class BlockInputStream extends InputStream {
    private @Nullable ByteBuffer block = ByteBuffer.allocate(0);

    /** Returns the next block, which may be empty and is used until the next call, or null at the end. */
    protected abstract @Nullable ByteBuffer readNextBlock() throws IOException;

    @Override
    public int read() throws IOException {
        byte[] target = new byte[1];
        return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        if (length == 0) {
            return 0;
        }
        while (block != null && !block.hasRemaining()) {
            block = readNextBlock();
        }
        if (block == null) {
            return -1;
        }
        int count = Math.min(length, block.remaining());
        block.get(target, offset, count);
        return count;
    }
}
