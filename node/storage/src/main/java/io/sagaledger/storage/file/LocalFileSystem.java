package io.sagaledger.storage.file;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A directory of the operating system. Interrupting a thread during a file operation closes that file. */
public final class LocalFileSystem implements StorageFileSystem {
    /** The name of the file that {@link #lockRoot} creates. */
    public static final String LOCK_FILE = "lock";

    /** The directory that mkfs creates in the root of a volume. */
    public static final String LOST_AND_FOUND = "lost+found";

    /** Closing any descriptor of a file releases the process's POSIX lock, so a locked file must not be opened again. */
    private static final Set<Path> LOCKED_ROOTS = new HashSet<>();

    private final Path root;

    /** Creates {@code root} if it does not exist. */
    public LocalFileSystem(Path root) throws IOException {
        this.root = root;
        createDirectoriesDurably(root.toAbsolutePath(), OwnerOnly.DIRECTORY);
        syncDirectory("..");
    }

    /** Creates the absolute path {@code directory} with {@code attributes}, and its missing ancestors without, and syncs their entries. */
    public static void createDirectoriesDurably(Path directory, FileAttribute<?>... attributes) throws IOException {
        Path parent = directory.getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectoriesDurably(parent);
            Files.createDirectories(directory, attributes);
            syncEntries(parent);
        }
    }

    /** Returns whether {@code directory} has no entry other than the one that a new volume has. */
    public static boolean isEmptyDirectory(Path directory) throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.allMatch(entry -> entry.endsWith(LOST_AND_FOUND));
        }
    }

    /** Opens a file outside a data directory, possibly on read-only media. */
    public static StorageFile openReadOnly(Path path) throws IOException {
        return new LocalFile(path, FileChannel.open(path, READ));
    }

    @Override
    public StorageFile openFile(String path) throws IOException {
        return new LocalFile(root.resolve(path), FileChannel.open(root.resolve(path), READ, WRITE));
    }

    @Override
    public StorageFile createFile(String path) throws IOException {
        return new LocalFile(
                root.resolve(path),
                FileChannel.open(root.resolve(path), Set.of(CREATE, TRUNCATE_EXISTING, READ, WRITE), OwnerOnly.FILE));
    }

    @Override
    public void createDirectory(String path) throws IOException {
        Files.createDirectories(root.resolve(path), OwnerOnly.DIRECTORY);
    }

    @Override
    public List<String> listDirectory(String path) throws IOException {
        try (Stream<Path> entries = Files.list(root.resolve(path))) {
            return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
        } catch (NoSuchFileException _) {
            return List.of();
        }
    }

    @Override
    public void renameFile(String sourcePath, String targetPath) throws IOException {
        Files.move(root.resolve(sourcePath), root.resolve(targetPath), StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void deleteIfExists(String path) throws IOException {
        Files.deleteIfExists(root.resolve(path));
    }

    @Override
    public void syncDirectory(String path) throws IOException {
        syncEntries(root.resolve(path));
    }

    /** Makes the creations, renames and deletions in the directory at {@code path} durable. */
    public static void syncEntries(Path path) throws IOException {
        try (FileChannel directory = FileChannel.open(path, READ)) {
            directory.force(true);
        }
    }

    @Override
    public Closeable lockRoot() throws IOException {
        Path realRoot = root.toRealPath();
        synchronized (LOCKED_ROOTS) {
            if (!LOCKED_ROOTS.contains(realRoot)) {
                FileChannel channel = FileChannel.open(root.resolve(LOCK_FILE), Set.of(CREATE, WRITE), OwnerOnly.FILE);
                if (channel.tryLock() != null) {
                    LOCKED_ROOTS.add(realRoot);
                    return () -> unlockRoot(realRoot, channel);
                }
                channel.close();
            }
        }
        throw new IOException("data directory %s is locked by a running node".formatted(root));
    }

    private static void unlockRoot(Path realRoot, FileChannel channel) throws IOException {
        synchronized (LOCKED_ROOTS) {
            if (channel.isOpen()) {
                LOCKED_ROOTS.remove(realRoot);
                channel.close();
            }
        }
    }

    @Override
    public String toString() {
        return root.toString();
    }
}
