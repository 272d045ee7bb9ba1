package io.sagaledger.storage.file;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A small file in the root of a data directory that ends with a checksum and is replaced atomically. */
public record ChecksummedFile(StorageFileSystem fileSystem, String name) {
    /** Returns null if the file is absent, damaged or larger than {@code maxBytes}. */
    public @Nullable ByteReader readContent(int maxBytes) throws IOException {
        if (!fileSystem.listDirectory("").contains(name)) {
            return null;
        }
        try (StorageFile file = fileSystem.openFile(name)) {
            byte[] content = new byte[(int) Math.min(file.getSize(), maxBytes)];
            boolean valid = file.read(0, content, 0, content.length) == content.length
                    && Checksums.hasValidTrailer(0, content, 0, content.length);
            return valid ? new ByteReader(content) : null;
        }
    }

    /** Appends the checksum to {@code content} and durably replaces the file with it. */
    public void replaceContent(ByteWriter content) throws IOException {
        content.writeInt(Checksums.computeChecksum(0, content.getArray(), 0, content.size()));
        String temporaryName = name + ".tmp";
        try (StorageFile file = fileSystem.createFile(temporaryName)) {
            file.write(0, content.getArray(), 0, content.size());
            file.sync();
        }
        fileSystem.renameFile(temporaryName, name);
        fileSystem.syncDirectory("");
    }
}
