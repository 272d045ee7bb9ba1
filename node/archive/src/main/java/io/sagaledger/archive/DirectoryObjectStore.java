package io.sagaledger.archive;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.input.BoundedInputStream;

/** Stores each object as a file that only its owner can read. An upload in progress is a file whose name starts with a dot. */
final class DirectoryObjectStore implements ObjectStore {
    private static final int BUFFER_BYTES = 256 << 10;

    /** Limits the dirty pages that a WAL sync on the same device can wait for. */
    private static final int SYNC_INTERVAL_BYTES = 2 << 20;

    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(20);

    private final Path root;
    private final Runnable onProgress;

    private DirectoryObjectStore(Path root, Runnable onProgress) {
        this.root = root;
        this.onProgress = onProgress;
    }

    static ObjectStore open(Path root) {
        return new TimeLimitedStore(onProgress -> new DirectoryObjectStore(root, onProgress), PROGRESS_TIMEOUT);
    }

    @Override
    public void putObject(String key, long size, Content content) throws IOException {
        Path file = resolveKey(key);
        Path directory = file.resolveSibling("");
        createDirectory(directory);
        Path temporaryFile = Files.createTempFile(directory, ".", ".tmp");
        try {
            copyOwnership(file, temporaryFile);
            long writtenBytes = writeFile(temporaryFile, content);
            if (writtenBytes != size) {
                throw new IOException("the content of %s has %d bytes instead of size=%d"
                        .formatted(formatUrl(key), writtenBytes, size));
            }
            // It throws if the request has timed out, because the object may have been replaced or its key removed
            // since.
            onProgress.run();
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            syncDirectory(directory);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    /** Keeps an object readable by the nodes if another user, such as root, rewrites it. A file that this user cannot read is no source. */
    private static void copyOwnership(Path replacedFile, Path newFile) throws IOException {
        if (!Files.isReadable(replacedFile)) {
            return;
        }
        PosixFileAttributes replaced = Files.readAttributes(replacedFile, PosixFileAttributes.class);
        PosixFileAttributeView target =
                Files.getFileAttributeView(newFile, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
        if (!target.getOwner().equals(replaced.owner())) {
            target.setOwner(replaced.owner());
            target.setGroup(replaced.group());
        }
    }

    private long writeFile(Path file, Content content) throws IOException {
        try (InputStream input = content.openStream();
                FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            OutputStream output = Channels.newOutputStream(channel);
            byte[] buffer = new byte[BUFFER_BYTES];
            long writtenBytes = 0;
            int length;
            do {
                length = input.readNBytes(buffer, 0, buffer.length);
                output.write(buffer, 0, length);
                writtenBytes += length;
                onProgress.run();
                if (length < buffer.length || writtenBytes % SYNC_INTERVAL_BYTES == 0) {
                    channel.force(false);
                }
            } while (length == buffer.length);
            return writtenBytes;
        }
    }

    private static void createDirectory(Path directory) throws IOException {
        Path parent = directory.getParent();
        if (parent == null || Files.isDirectory(directory)) {
            return;
        }
        createDirectory(parent);
        try {
            Files.createDirectory(directory);
            inheritOwnership(parent, directory);
        } catch (FileAlreadyExistsException error) {
            if (!Files.isDirectory(directory)) {
                throw new IOException(directory + " is not a directory", error);
            }
        }
        syncDirectory(parent);
    }

    /** Keeps a directory that root creates usable by the nodes, whatever its umask. */
    private static void inheritOwnership(Path parent, Path directory) throws IOException {
        try {
            copyOwnership(parent, directory);
        } catch (FileSystemException _) {
            // Other users cannot change an owner, and their umask decides.
        }
    }

    private static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }

    @Override
    public InputStream openRange(String key, long offset, long length) throws IOException {
        try {
            return BoundedInputStream.builder()
                    .setInputStream(Channels.newInputStream(
                            FileChannel.open(resolveKey(key)).position(offset)))
                    .setMaxCount(length)
                    .get();
        } catch (NoSuchFileException _) {
            throw new ObjectNotFoundException(formatUrl(key));
        }
    }

    @Override
    public List<ObjectSummary> listObjects(String prefix, String afterKey, int limit) throws IOException {
        List<ObjectSummary> objects = new ArrayList<>();
        collectObjects(prefix, afterKey, limit, prefix.isEmpty(), objects);
        return objects;
    }

    private void collectObjects(
            String prefix, String afterKey, int limit, boolean skipsDeniedDirectories, List<ObjectSummary> objects)
            throws IOException {
        for (String key : listChildren(prefix.substring(0, prefix.lastIndexOf('/') + 1))) {
            if (objects.size() >= limit || !key.startsWith(prefix)) {
                continue;
            }
            if (key.endsWith("/")) {
                if (key.compareTo(afterKey) > 0 || afterKey.startsWith(key)) {
                    try {
                        collectObjects(key, afterKey, limit, skipsDeniedDirectories, objects);
                    } catch (AccessDeniedException error) {
                        if (!skipsDeniedDirectories) {
                            throw error;
                        }
                    }
                }
            } else if (key.compareTo(afterKey) > 0) {
                try {
                    objects.add(new ObjectSummary(key, Files.size(root.resolve(key))));
                    onProgress.run();
                } catch (NoSuchFileException _) {
                    // The object was deleted during the listing.
                }
            }
        }
    }

    /** Returns the sorted keys directly below {@code directoryPrefix}. That of a directory ends with a slash. */
    private List<String> listChildren(String directoryPrefix) throws IOException {
        List<String> keys = new ArrayList<>();
        try (DirectoryStream<Path> children = Files.newDirectoryStream(root.resolve(directoryPrefix))) {
            for (Path child : children) {
                String key = directoryPrefix + child.getFileName();
                if (ObjectKeys.isKey(key)) {
                    keys.add(Files.isDirectory(child) ? key + "/" : key);
                }
                onProgress.run();
            }
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (DirectoryIteratorException error) {
            throw error.getCause();
        }
        keys.sort(null);
        return keys;
    }

    @Override
    public void deleteObject(String key) throws IOException {
        Files.deleteIfExists(resolveKey(key));
    }

    @Override
    public boolean canBeUnmounted() {
        return true;
    }

    @Override
    public String formatUrl(String key) {
        return "file://" + root.resolve(key);
    }

    private Path resolveKey(String key) {
        return root.resolve(ObjectKeys.checkKey(key));
    }

    @Override
    public void close() {}
}
