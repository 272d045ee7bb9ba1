package io.sagaledger.storage;

import io.sagaledger.storage.file.StorageFile;
import io.sagaledger.storage.file.StorageFileSystem;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A single-threaded file system that loses unsynced changes at a power failure, and can fail from any operation on. */
final class MemoryDisk implements StorageFileSystem {
    private static final int SECTOR_BYTES = 64;

    private record EntryChange(String directory, Consumer<Map<String, MemoryFile>> action) {}

    private final Map<String, MemoryFile> entries = new TreeMap<>();
    private final Map<String, MemoryFile> durableEntries = new TreeMap<>();
    private final List<EntryChange> unsyncedChanges = new ArrayList<>();
    private long operationsUntilFailure = Long.MAX_VALUE;
    private boolean failNextSync;
    private BooleanSupplier full = () -> false;
    private long syncCount;
    private long readCount;
    private long failingReadNumber = -1;

    /** Makes every change after the next {@code operationCount} fail, as if the process had ended. */
    void failAfter(long operationCount) {
        operationsUntilFailure = operationCount;
    }

    /** Fails each write and each change of a directory for which {@code condition} holds. */
    void setFull(BooleanSupplier condition) {
        full = condition;
    }

    private void checkFreeSpace() throws IOException {
        if (full.getAsBoolean()) {
            throw new IOException("No space left on device");
        }
    }

    /** Fails only the read that follows the next {@code skippedCount}. */
    void failOneRead(long skippedCount) {
        failingReadNumber = readCount + skippedCount + 1;
    }

    boolean hasFailedRead() {
        return readCount >= failingReadNumber;
    }

    boolean hasFailed() {
        return operationsUntilFailure < 0;
    }

    /** Fails one sync as Linux does: the data stays readable, but no later sync writes it. */
    void failNextSync() {
        failNextSync = true;
    }

    long getSyncCount() {
        return syncCount;
    }

    long getReadCount() {
        return readCount;
    }

    /** Keeps a random subset of the unsynced directory changes and sectors. */
    void losePower(Random random) {
        unsyncedChanges.stream()
                .filter(_ -> random.nextBoolean())
                .forEach(change -> change.action().accept(durableEntries));
        unsyncedChanges.clear();
        durableEntries.keySet().removeIf(path -> path.contains("/") && !durableEntries.containsKey(getParent(path)));
        durableEntries.values().forEach(file -> file.losePower(random));
        entries.clear();
        entries.putAll(durableEntries);
    }

    MemoryDisk createCopy() {
        MemoryDisk copy = new MemoryDisk();
        entries.forEach((path, file) -> copy.entries.put(path, copy.new MemoryFile(file.content)));
        copy.durableEntries.putAll(copy.entries);
        return copy;
    }

    List<String> findFiles(String prefix) {
        return entries.keySet().stream()
                .filter(path -> path.startsWith(prefix) && getContent(path).length > 0)
                .toList();
    }

    long getTotalBytes(String prefix) {
        return findFiles(prefix).stream()
                .mapToLong(path -> getContent(path).length)
                .sum();
    }

    int getDescriptorCount(String path) {
        return entries.get(path).descriptorCount;
    }

    byte[] getContent(String path) {
        return entries.get(path).content;
    }

    void flipBit(String path, int position) {
        MemoryFile file = entries.get(path);
        file.content[position] ^= (byte) (1 << (position % Byte.SIZE));
        file.durableContent = file.content.clone();
    }

    @Override
    public StorageFile openFile(String path) throws IOException {
        if (!entries.containsKey(path)) {
            throw new NoSuchFileException(path);
        }
        entries.get(path).descriptorCount++;
        return entries.get(path);
    }

    @Override
    public StorageFile createFile(String path) throws IOException {
        MemoryFile file = new MemoryFile(new byte[0]);
        changeEntry(path, target -> target.put(path, file));
        file.descriptorCount++;
        return file;
    }

    @Override
    public void createDirectory(String path) throws IOException {
        if (!entries.containsKey(path)) {
            createFile(path);
        }
    }

    @Override
    public List<String> listDirectory(String path) {
        return entries.keySet().stream()
                .filter(entry -> getParent(entry).equals(path))
                .map(entry -> entry.substring(entry.lastIndexOf('/') + 1))
                .toList();
    }

    @Override
    public void renameFile(String sourcePath, String targetPath) throws IOException {
        MemoryFile file = (MemoryFile) openFile(sourcePath);
        file.close();
        changeEntry(sourcePath, target -> {
            target.remove(sourcePath);
            target.put(targetPath, file);
        });
    }

    @Override
    public void deleteIfExists(String path) throws IOException {
        changeEntry(path, target -> target.remove(path));
    }

    @Override
    public void syncDirectory(String path) throws IOException {
        countOperation();
        Predicate<EntryChange> isInDirectory = change -> change.directory().equals(path);
        unsyncedChanges.stream()
                .filter(isInDirectory)
                .forEach(change -> change.action().accept(durableEntries));
        unsyncedChanges.removeIf(isInDirectory);
    }

    @Override
    public Closeable lockRoot() {
        return () -> {};
    }

    private void changeEntry(String path, Consumer<Map<String, MemoryFile>> action) throws IOException {
        checkFreeSpace();
        countOperation();
        action.accept(entries);
        unsyncedChanges.add(new EntryChange(getParent(path), action));
    }

    private void countOperation() throws IOException {
        if (--operationsUntilFailure < 0) {
            throw new IOException("No space left on device");
        }
    }

    private static String getParent(String path) {
        return path.substring(0, Math.max(0, path.lastIndexOf('/')));
    }

    private final class MemoryFile implements StorageFile {
        private final BitSet dirtySectors = new BitSet();
        private byte[] content;
        private byte[] durableContent;
        private int descriptorCount;

        MemoryFile(byte[] initialContent) {
            content = initialContent.clone();
            durableContent = initialContent.clone();
        }

        @Override
        public long getSize() {
            return content.length;
        }

        @Override
        public int read(long position, byte[] target, int offset, int length) throws IOException {
            if (++readCount == failingReadNumber) {
                throw new IOException("injected read error");
            }
            int count = Math.clamp(content.length - position, 0, length);
            System.arraycopy(content, Math.clamp(position, 0, content.length), target, offset, count);
            return count;
        }

        @Override
        public void write(long position, byte[] source, int offset, int length) throws IOException {
            checkFreeSpace();
            countOperation();
            int end = (int) position + length;
            if (end > content.length) {
                content = Arrays.copyOf(content, end);
            }
            System.arraycopy(source, offset, content, (int) position, length);
            dirtySectors.set((int) position / SECTOR_BYTES, Math.ceilDiv(end, SECTOR_BYTES));
        }

        @Override
        public void truncate(long size) throws IOException {
            countOperation();
            content = Arrays.copyOf(content, (int) Math.min(size, content.length));
        }

        @Override
        public void sync() throws IOException {
            countOperation();
            if (failNextSync) {
                failNextSync = false;
                dirtySectors.clear();
                throw new IOException("Input/output error");
            }
            syncCount++;
            persistSectors(content.length, () -> true);
        }

        void losePower(Random random) {
            persistSectors(random.nextBoolean() ? content.length : durableContent.length, random::nextBoolean);
            content = durableContent.clone();
        }

        private void persistSectors(int size, BooleanSupplier isPersisted) {
            durableContent = Arrays.copyOf(durableContent, size);
            dirtySectors.stream().map(sector -> sector * SECTOR_BYTES).forEach(start -> {
                int length = Math.min(SECTOR_BYTES, Math.min(size, content.length) - start);
                if (length > 0 && isPersisted.getAsBoolean()) {
                    System.arraycopy(content, start, durableContent, start, length);
                }
            });
            dirtySectors.clear();
        }

        @Override
        public void close() {
            descriptorCount--;
        }
    }
}
