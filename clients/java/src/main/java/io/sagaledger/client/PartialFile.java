package io.sagaledger.client;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** A hidden file that gets its final name only when it is complete and durable. Only its owner can read it. */
public final class PartialFile implements AutoCloseable {
    private final Path target;
    private final Path path;

    /** Throws {@link IllegalArgumentException} unless {@code output} is absent, a regular file, or a link to one. */
    public PartialFile(Path output) throws IOException {
        target = Files.exists(output) ? output.toRealPath() : output.toAbsolutePath();
        Path directory = target.getParent();
        if (directory == null
                || !Files.isDirectory(directory)
                || isFileDescriptor(output.toAbsolutePath())
                || (Files.exists(target, LinkOption.NOFOLLOW_LINKS) && !Files.isRegularFile(target))) {
            throw new IllegalArgumentException(
                    "output=%s must name a regular file in an existing directory".formatted(output));
        }
        path = Files.createTempFile(directory, "." + target.getFileName() + ".", ".partial");
        path.toFile().deleteOnExit();
    }

    /** Linux resolves /dev/stdout and /dev/fd/N to the redirection's file, which the shell may have opened to append. */
    private static boolean isFileDescriptor(Path path) throws IOException {
        return Files.isSymbolicLink(path)
                && Files.exists(path)
                && (path.resolveSibling("").toRealPath().startsWith("/proc")
                        || isFileDescriptor(path.resolveSibling(Files.readSymbolicLink(path))));
    }

    public Path getPath() {
        return path;
    }

    public void publishFile() throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
            channel.force(true);
        }
        Files.move(path, target, StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void close() throws IOException {
        Files.deleteIfExists(path);
    }
}
