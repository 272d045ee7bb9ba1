package io.sagaledger.archive;

import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;

/**
 * A store of byte sequences by key. Thread-safe. Every method blocks, so no thread that carries payments may call one.
 *
 * <p>A key is a sequence of parts separated by {@code /}. A part has ASCII letters, digits, {@code -}, {@code _} and {@code .}, and does
 * not start with {@code .}. No key may be a sequence of leading parts of another key.
 */
public interface ObjectStore extends Closeable {
    /** The content of an upload. A store can open it several times, and must get the same bytes. */
    @FunctionalInterface
    interface Content {
        InputStream openStream() throws IOException;
    }

    record ObjectSummary(String key, long size) {}

    /** Opens the store at a {@code file://} or {@code s3://} URL without contacting it. */
    static ObjectStore open(String url) throws IOException {
        try {
            URI uri = URI.create(url);
            return switch (uri.getScheme()) {
                case "file" -> DirectoryObjectStore.open(Path.of(uri));
                case "s3" -> new S3ObjectStore(S3Settings.parse(uri, System.getenv()));
                case null, default -> throw new IllegalArgumentException("the scheme must be file or s3");
            };
        } catch (IllegalArgumentException error) {
            throw new IOException("url=%s is not an archive URL: %s".formatted(url, error.getMessage()), error);
        }
    }

    /** Creates or replaces an object atomically with the {@code size} bytes of {@code content}, at most 5 GiB. It is durable on return. */
    void putObject(String key, long size, Content content) throws IOException;

    default void putObject(String key, byte[] content) throws IOException {
        putObject(key, content.length, () -> new ByteArrayInputStream(content));
    }

    /**
     * Opens {@code length} bytes of an object from {@code offset}, or fewer if it ends before. {@code length} is positive.
     *
     * @throws ObjectNotFoundException if no object has {@code key}
     */
    InputStream openRange(String key, long offset, long length) throws IOException;

    default InputStream openObject(String key) throws IOException {
        return openRange(key, 0, Long.MAX_VALUE);
    }

    /** Reads the bytes of {@link #openRange}. */
    default byte[] readRange(String key, long offset, int length) throws IOException {
        try (InputStream input = openRange(key, offset, length)) {
            return input.readAllBytes();
        }
    }

    default byte[] readObject(String key) throws IOException {
        try (InputStream input = openObject(key)) {
            return input.readAllBytes();
        }
    }

    /**
     * Returns, in key order, the first {@code limit} objects whose keys start with {@code prefix} and are greater than {@code afterKey}.
     * Files and objects whose names are not keys are omitted, and do not count towards {@code limit}. If {@code prefix} is empty,
     * so are the directories that this user may not list, because a volume can have those of other users.
     */
    List<ObjectSummary> listObjects(String prefix, String afterKey, int limit) throws IOException;

    default List<ObjectSummary> listObjects(String prefix) throws IOException {
        return listObjects(prefix, "", Integer.MAX_VALUE);
    }

    /** Deletes an object if it exists. */
    void deleteObject(String key) throws IOException;

    /** Returns whether an upload can succeed although the store's volume is not mounted, and then be hidden by the next mount. */
    default boolean canBeUnmounted() {
        return false;
    }

    /** Returns the URL of an object, for messages. It has no credentials. */
    String formatUrl(String key);
}
