package io.sagaledger.simulator.disk;

import io.sagaledger.simulator.runtime.Randoms;
import io.sagaledger.storage.file.StorageFileSystem;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A node's data directory in memory, and the faults of its device. */
public final class SimulatedDisk {
    /** A copy of the data directory. */
    public static final class Image {
        private final DirectoryInode root;

        private Image(DirectoryInode root) {
            this.root = root;
        }
    }

    private final SplittableRandom random;
    private DirectoryInode root = new DirectoryInode();
    private boolean full;
    private boolean readsFail;
    private boolean nextSyncFails;
    private int operationsUntilTrigger;
    private @Nullable Runnable trigger;

    public SimulatedDisk(SplittableRandom random) {
        this.random = random;
    }

    /** Returns the view of one process. It changes nothing once {@code processAlive} is false. */
    public StorageFileSystem mount(BooleanSupplier processAlive) {
        return new SimulatedFileSystem(this, root, processAlive);
    }

    public void losePower() {
        root.losePower(random);
    }

    public void wipe() {
        root = new DirectoryInode();
    }

    public Image takeImage() {
        return new Image(root.copy());
    }

    public void restoreImage(Image image) {
        root = image.root.copy();
    }

    /** Flips one bit of a random non-empty file whose path matches, and returns that path. */
    public Optional<String> flipRandomBit(Predicate<String> pathFilter) {
        Map<String, FileInode> filesByPath = new TreeMap<>();
        root.collectFiles("", filesByPath);
        filesByPath.entrySet().removeIf(file -> file.getValue().getSize() == 0 || !pathFilter.test(file.getKey()));
        if (filesByPath.isEmpty()) {
            return Optional.empty();
        }
        Map.Entry<String, FileInode> file = Randoms.chooseElement(random, List.copyOf(filesByPath.entrySet()));
        file.getValue().flipRandomBit(random);
        return Optional.of(file.getKey());
    }

    /** While the disk is full, no file can be created or extended. */
    public void setFull(boolean full) {
        this.full = full;
    }

    public void setReadsFail(boolean readsFail) {
        this.readsFail = readsFail;
    }

    public void failNextSync() {
        nextSyncFails = true;
    }

    /** Runs {@code action} inside a file operation, after {@code operationCount} further modifications or syncs. */
    public void setTrigger(int operationCount, Runnable action) {
        operationsUntilTrigger = operationCount;
        trigger = action;
    }

    public void clearFaults() {
        full = false;
        readsFail = false;
        nextSyncFails = false;
        trigger = null;
    }

    void countOperation() {
        Runnable action = trigger;
        if (action != null && operationsUntilTrigger-- == 0) {
            trigger = null;
            action.run();
        }
    }

    void checkFreeSpace() throws IOException {
        if (full) {
            throw new InjectedIoException("No space left on device");
        }
    }

    void checkReadable() throws IOException {
        if (readsFail) {
            throw new InjectedIoException("Input/output error");
        }
    }

    void syncFile(FileInode file) throws IOException {
        if (nextSyncFails) {
            nextSyncFails = false;
            file.failSync(random);
            throw new InjectedIoException("Input/output error");
        }
        file.sync();
    }
}
