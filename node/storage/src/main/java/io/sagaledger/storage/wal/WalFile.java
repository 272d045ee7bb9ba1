package io.sagaledger.storage.wal;

import io.sagaledger.storage.file.Checksums;
import io.sagaledger.storage.file.DescriptorCache;
import io.sagaledger.storage.file.Directory;
import io.sagaledger.storage.file.StorageFile;
import java.io.IOException;

/**
 * A file that holds one segment at a time. Its name contains a random boot nonce and salts its checksums, so a client cannot
 * craft record content that passes for a batch header.
 */
record WalFile(String name, StorageFile file, long salt) {
    private static final int READ_BYTES = 256 << 10;
    private static final int MAX_OPEN_FILE_COUNT = 8;

    /** The number of files grows with the log, but only the newest ones are in use. */
    static DescriptorCache createDescriptorCache() {
        return new DescriptorCache(MAX_OPEN_FILE_COUNT);
    }

    static WalFile open(Directory directory, String name, DescriptorCache descriptors) throws IOException {
        return new WalFile(
                name, directory.openCachedFile(name, descriptors), directory.getSalt() + Checksums.deriveSalt(name));
    }

    static WalFile create(Directory directory, String name, DescriptorCache descriptors) throws IOException {
        directory.closeFile(directory.createFile(name));
        return open(directory, name, descriptors);
    }

    /** Returns the whole file. A read error can be temporary, so it is thrown instead of counting as damage. */
    byte[] readContent() throws IOException {
        byte[] content = new byte[Math.toIntExact(file.getSize())];
        for (int offset = 0; offset < content.length; offset += READ_BYTES) {
            int length = Math.min(READ_BYTES, content.length - offset);
            file.read(offset, content, offset, length);
        }
        return content;
    }

    void deleteFrom(Directory directory) throws IOException {
        directory.deleteOpenFile(name, file);
    }
}
