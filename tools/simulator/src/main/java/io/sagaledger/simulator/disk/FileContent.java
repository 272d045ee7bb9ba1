package io.sagaledger.simulator.disk;

import java.util.Arrays;

/** A growable byte array with positional writes. */
final class FileContent {
    private byte[] bytes = new byte[0];
    private int size;

    int getSize() {
        return size;
    }

    int read(long position, byte[] target, int offset, int length) {
        if (position >= size) {
            return 0;
        }
        int count = Math.min(length, size - (int) position);
        System.arraycopy(bytes, (int) position, target, offset, count);
        return count;
    }

    void write(int position, byte[] source, int offset, int length) {
        if (position + length > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(position + length, 2 * bytes.length));
        }
        System.arraycopy(source, offset, bytes, position, length);
        size = Math.max(size, position + length);
    }

    void truncate(int newSize) {
        if (newSize < size) {
            Arrays.fill(bytes, newSize, size, (byte) 0);
            size = newSize;
        }
    }

    void flipBit(int position, int bit) {
        if (position < size) {
            bytes[position] ^= (byte) (1 << bit);
        }
    }

    FileContent copy() {
        FileContent copy = new FileContent();
        copy.write(0, bytes, 0, size);
        return copy;
    }
}
