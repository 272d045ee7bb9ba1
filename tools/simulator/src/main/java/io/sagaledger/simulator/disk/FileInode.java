package io.sagaledger.simulator.disk;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** A file in the page cache and on the device. */
final class FileInode implements Inode {
    /** Smaller than a real sector, so that the short records of a simulation are torn too. */
    private static final int SECTOR_BYTES = 64;

    private sealed interface Change {}

    private record Write(int position, byte[] bytes) implements Change {}

    private record Truncation(int size) implements Change {}

    private final List<Change> unsyncedChanges = new ArrayList<>();
    private FileContent cached = new FileContent();
    private FileContent durable = new FileContent();

    int getSize() {
        return cached.getSize();
    }

    int read(long position, byte[] target, int offset, int length) {
        return cached.read(position, target, offset, length);
    }

    void write(int position, byte[] bytes) {
        if (bytes.length > 0) {
            addChange(new Write(position, bytes));
        }
    }

    void truncate(int size) {
        addChange(new Truncation(size));
    }

    void sync() {
        unsyncedChanges.forEach(change -> applyChange(change, durable));
        unsyncedChanges.clear();
    }

    /** Acts like Linux: pages that were not written stay readable and count as clean, so a later sync skips them. */
    void failSync(SplittableRandom random) {
        persistRandomChanges(random);
    }

    void flipRandomBit(SplittableRandom random) {
        // Preallocated files hold their data at the start.
        int position = random.nextBoolean() ? random.nextInt(getSize()) : random.nextInt(1 + random.nextInt(getSize()));
        int bit = random.nextInt(Byte.SIZE);
        cached.flipBit(position, bit);
        durable.flipBit(position, bit);
    }

    @Override
    public void losePower(SplittableRandom random) {
        persistRandomChanges(random);
        cached = durable.copy();
    }

    @Override
    public FileInode copy() {
        FileInode copy = new FileInode();
        copy.cached = cached.copy();
        copy.durable = cached.copy();
        return copy;
    }

    private void addChange(Change change) {
        applyChange(change, cached);
        unsyncedChanges.add(change);
    }

    private void persistRandomChanges(SplittableRandom random) {
        // A quarter of the files lose every change, and a quarter lose none.
        double probability = random.nextDouble(-0.5, 1.5);
        for (Change change : unsyncedChanges) {
            if (change instanceof Write write) {
                persistRandomSectors(write, probability, random);
            } else if (random.nextDouble() < probability) {
                applyChange(change, durable);
            }
        }
        unsyncedChanges.clear();
    }

    private void persistRandomSectors(Write write, double probability, SplittableRandom random) {
        int offset = 0;
        while (offset < write.bytes().length) {
            int position = write.position() + offset;
            int length = Math.min(write.bytes().length - offset, SECTOR_BYTES - position % SECTOR_BYTES);
            if (random.nextDouble() < probability) {
                durable.write(position, write.bytes(), offset, length);
            }
            offset += length;
        }
    }

    private static void applyChange(Change change, FileContent content) {
        switch (change) {
            case Write(int position, byte[] bytes) -> content.write(position, bytes, 0, bytes.length);
            case Truncation(int size) -> content.truncate(size);
        }
    }
}
