package io.sagaledger.server.backup.continuous;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sagaledger.archive.EncryptedObjectStore;
import io.sagaledger.archive.KeyRing;
import io.sagaledger.archive.MemoryObjectStore;
import io.sagaledger.archive.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchiveReencryptionTest {
    private static final String PREFIX = "cluster/history/0/";
    private static final String DAMAGED_KEY = PREFIX + "000000000000020-10-0-1-5.pages";

    /** The archive has no base, which the command reports only after it has rewritten every object. */
    @ParameterizedTest
    @CsvSource({
        "000000000000020-10-0-1-7.pages, has no base",
        "000000000000025-8-0-2-12.pages, has no base",
        "000000000000030-20-0-1-6.pages, is damaged",
        "000000000000020-10-0-1-4.pages, is damaged",
        // A forced recovery has undone the catalog versions of an earlier epoch.
        "000000000000020-10-0-0-7.pages, is damaged",
        "000000000000020-0-1-1-6.index-0, is damaged"
    })
    void skipsADamagedSegmentOnlyIfItWasReplaced(String otherName, String expectedError, @TempDir Path directory)
            throws IOException {
        Path archive = Files.createDirectory(directory.resolve("archive"));
        String url = "file://" + archive;
        String oldKey = KeyRing.generateKeyLine();
        Path keyFile = Files.writeString(directory.resolve("keys"), oldKey);
        try (ObjectStore store = EncryptedObjectStore.open(url, keyFile)) {
            for (String key : List.of(DAMAGED_KEY, PREFIX + otherName)) {
                store.putObject(key, 1000, () -> new ByteArrayInputStream(new byte[1000]));
            }
        }
        byte[] damagedContent = Files.readAllBytes(archive.resolve(DAMAGED_KEY));
        damagedContent[500] ^= 1;
        Files.write(archive.resolve(DAMAGED_KEY), damagedContent);
        Files.writeString(keyFile, KeyRing.generateKeyLine() + oldKey);

        assertThatThrownBy(() -> new ArchiveReencryption(url, keyFile).reencryptObjects(_ -> {}))
                .hasMessageContaining(expectedError);

        assertThat(archive.resolve(DAMAGED_KEY)).hasBinaryContent(damagedContent);
    }

    /** A forced recovery can undo a discard, so the names do not prove that an intact segment is unused. */
    @Test
    void skipsNoIntactSegment(@TempDir Path directory) throws IOException {
        var store = new MemoryObjectStore();
        Path keyFile = Files.writeString(directory.resolve("keys"), KeyRing.generateKeyLine());
        var archive = new EncryptedObjectStore(store, keyFile);
        archive.putObject(DAMAGED_KEY, new byte[1000]);
        archive.putObject(PREFIX + "000000000000020-10-0-1-7.pages", new byte[1000]);

        assertThat(ArchiveReencryption.isObsoleteSegment(archive, DAMAGED_KEY)).isFalse();

        byte[] damagedContent = store.readObject(DAMAGED_KEY);
        damagedContent[500] ^= 1;
        store.putObject(DAMAGED_KEY, damagedContent);
        assertThat(ArchiveReencryption.isObsoleteSegment(archive, DAMAGED_KEY)).isTrue();
    }
}
