package io.sagaledger.storage.archive;

import io.sagaledger.archive.ObjectNotFoundException;
import io.sagaledger.archive.ObjectStore;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.storage.file.Checksums;
import io.sagaledger.storage.history.ArchiveCatalog;
import java.io.IOException;

/**
 * The object that names a shard's former archives before a base does. After a return to an earlier archive, the newest base there
 * precedes the use of the archives in between. Methods block.
 */
public record CatalogCopy(ObjectStore store, String clusterId, int shard) {
    /** Returns {@link ArchiveCatalog#EMPTY} if the object does not exist. */
    public ArchiveCatalog readCatalog() throws IOException {
        byte[] content;
        try {
            content = store.readObject(formatKey());
        } catch (ObjectNotFoundException _) {
            return ArchiveCatalog.EMPTY;
        }
        if (!Checksums.hasValidTrailer(Checksums.deriveSalt(formatKey()), content, 0, content.length)) {
            throw new IOException("archive object %s is damaged".formatted(store.formatUrl(formatKey())));
        }
        return ArchiveCatalog.readFrom(new ByteReader(content));
    }

    /** Keeps a readable copy of the same or a later version, because the calling replica can lag. */
    public void writeCatalog(ArchiveCatalog catalog) throws IOException {
        if (hasVersion(catalog.version())) {
            return;
        }
        ByteWriter content = new ByteWriter();
        catalog.writeTo(content);
        content.writeInt(
                Checksums.computeChecksum(Checksums.deriveSalt(formatKey()), content.getArray(), 0, content.size()));
        store.putObject(formatKey(), content.toByteArray());
    }

    /** Replaces a missing or damaged copy. */
    void replaceIfUnreadable(ArchiveCatalog catalog) throws IOException {
        if (!hasVersion(1)) {
            writeCatalog(catalog);
        }
    }

    private boolean hasVersion(long minVersion) {
        try {
            return readCatalog().version() >= minVersion;
        } catch (IOException _) {
            return false;
        }
    }

    private String formatKey() {
        return clusterId + "/catalogs/" + shard;
    }
}
