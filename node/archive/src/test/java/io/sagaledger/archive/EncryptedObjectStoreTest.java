package io.sagaledger.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EncryptedObjectStoreTest {
    private static final String OLD_KEY = "0123456789abcdef".repeat(4);
    private static final String NEW_KEY = "FEDCBA9876543210".repeat(4);
    private static final int BLOCK = BlockCipher.CONTENT_BYTES;
    private static final int STORED_BLOCK = BlockCipher.STORED_BYTES;

    private ObjectStore plain;
    private EncryptedObjectStore encrypted;
    private Path keyFile;

    @BeforeEach
    void openStores(@TempDir Path directory) throws IOException {
        plain = ObjectStore.open(directory.resolve("archive").toUri().toString());
        keyFile = Files.writeString(directory.resolve("keys"), OLD_KEY);
        encrypted = new EncryptedObjectStore(plain, keyFile);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, BLOCK - 1, BLOCK, BLOCK + 1, 3 * BLOCK, 3 * BLOCK + 77})
    void readsEveryRangeLikeAnUnencryptedStore(int size) throws IOException {
        byte[] content = createContent(size);
        encrypted.putObject("encrypted", content);
        plain.putObject("plain", content);
        Files.writeString(keyFile, OLD_KEY + "\nnone");

        assertThat(encrypted.readObject("encrypted")).isEqualTo(content);
        for (int offset : new int[] {0, 1, BLOCK - 1, BLOCK, BLOCK + 1, size, size + 1, 9 * BLOCK}) {
            for (int length : new int[] {1, 2, BLOCK, 2 * BLOCK + 1, Integer.MAX_VALUE}) {
                assertThat(plain.readRange("plain", offset, length))
                        .as("offset=%d length=%d", offset, length)
                        .isEqualTo(encrypted.readRange("encrypted", offset, length))
                        .isEqualTo(encrypted.readRange("plain", offset, length));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void repeatsAnUploadThatOutlastsAKeyRotation(boolean wasEncrypted) throws IOException {
        String oldLine = wasEncrypted ? OLD_KEY : KeyRing.NO_ENCRYPTION;
        byte[] content = createContent(BLOCK);
        Files.writeString(keyFile, oldLine);

        encrypted.putObject("object", content.length, () -> {
            Files.writeString(keyFile, NEW_KEY + "\n" + oldLine);
            return new ByteArrayInputStream(content);
        });

        Files.writeString(keyFile, NEW_KEY);
        assertThat(encrypted.readObject("object")).isEqualTo(content);
    }

    @Test
    void storesNoPlaintextAndNeverRepeatsCiphertext() throws IOException {
        byte[] content = "signing-secret".repeat(3000).getBytes(StandardCharsets.UTF_8);
        encrypted.putObject("object", content);
        byte[] stored = plain.readObject("object");
        encrypted.putObject("object", content);

        assertThat(new String(stored, StandardCharsets.ISO_8859_1)).doesNotContain("secret");
        assertThat(plain.readRange("object", 100, 16)).isNotEqualTo(Arrays.copyOfRange(stored, 100, 116));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 9, 20, 100, STORED_BLOCK - 1, STORED_BLOCK + 20, 2 * STORED_BLOCK + 40})
    void namesObjectWithFlippedBit(int offset) throws IOException {
        byte[] stored = putAndReadStored();
        stored[offset] ^= 1;
        assertDamaged(stored);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 40, STORED_BLOCK, STORED_BLOCK + 100, 2 * STORED_BLOCK})
    void namesTruncatedObject(int size) throws IOException {
        assertDamaged(Arrays.copyOf(putAndReadStored(), size));
        assertThatThrownBy(() -> encrypted.readRange("object", 2 * BLOCK, 1)).hasMessageContaining("object is damaged");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, STORED_BLOCK})
    void distinguishesAZeroedObjectFromAnOutage(int size) throws IOException {
        plain.putObject("object", new byte[size]);

        assertThatThrownBy(() -> encrypted.readObject("object")).isInstanceOf(ObjectDamagedException.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void distinguishesADamagedKeyIdFromAMissingKey(int blockIndex) throws IOException {
        byte[] stored = putAndReadStored();
        long offset = (long) blockIndex * BLOCK;
        Files.writeString(keyFile, NEW_KEY);
        assertThatThrownBy(() -> encrypted.readRange("object", offset, 1)).isExactlyInstanceOf(IOException.class);

        Files.writeString(keyFile, NEW_KEY + "\nnone\n" + OLD_KEY);
        stored[blockIndex * STORED_BLOCK + Long.BYTES] ^= 1;
        plain.putObject("object", stored);
        assertThatThrownBy(() -> encrypted.readRange("object", offset, 1)).isInstanceOf(ObjectDamagedException.class);
    }

    @Test
    void refusesMovedBlockAndRenamedObject() throws IOException {
        byte[] stored = putAndReadStored();
        plain.putObject("renamed", stored);
        assertThatThrownBy(() -> encrypted.readObject("renamed")).hasMessageContaining("renamed is damaged");

        System.arraycopy(stored, 0, stored, STORED_BLOCK, STORED_BLOCK);
        assertDamaged(stored);
    }

    @Test
    void refusesUnencryptedObjectUnlessTheKeyFileAllowsIt() throws IOException {
        plain.putObject("object", createContent(100));
        assertThatThrownBy(() -> encrypted.readObject("object")).hasMessageContaining("has no line 'none'");
        assertThatThrownBy(() -> encrypted.readObject("absent")).isInstanceOf(ObjectNotFoundException.class);
    }

    @Test
    void rotatesKeysWithoutReopening() throws IOException {
        byte[] content = createContent(2 * BLOCK);
        plain.putObject("a", content);
        encrypted.putObject("b", content);
        Files.writeString(keyFile, NEW_KEY);
        encrypted.putObject("c", content);
        assertThatThrownBy(() -> encrypted.readObject("b")).hasMessageContaining("encrypted with a key that");

        Files.writeString(keyFile, "\uFEFF# Keys\r\n" + NEW_KEY + " \r\n\r\n" + OLD_KEY + "\r\nnone\r\n");
        List<Boolean> rewritten = new ArrayList<>();
        for (ObjectStore.ObjectSummary object : encrypted.listObjects("")) {
            rewritten.add(encrypted.reencryptObject(object));
        }
        assertThat(rewritten).containsExactly(true, true, false);

        Files.writeString(keyFile, NEW_KEY);
        for (String key : List.of("a", "b", "c")) {
            assertThat(encrypted.readObject(key)).isEqualTo(content);
        }
    }

    @Test
    void refusesInvalidKeyFileWithoutQuotingIt() throws IOException {
        Files.writeString(keyFile, "\n" + OLD_KEY + "0");
        assertThatThrownBy(() -> encrypted.putObject("object", new byte[1]))
                .hasMessageContaining("line=2")
                .hasMessageNotContaining("abcdef");
        Files.writeString(keyFile, "\n");
        assertThatThrownBy(() -> encrypted.putObject("object", new byte[1])).hasMessageContaining("has no key");
        assertThat(plain.listObjects("")).isEmpty();
    }

    private byte[] putAndReadStored() throws IOException {
        encrypted.putObject("object", createContent(2 * BLOCK + 5));
        return plain.readObject("object");
    }

    private void assertDamaged(byte[] stored) throws IOException {
        plain.putObject("object", stored);
        assertThatThrownBy(() -> encrypted.readObject("object"))
                .hasMessageContaining(plain.formatUrl("object") + " is damaged");
    }

    private static byte[] createContent(int size) {
        byte[] content = new byte[size];
        new SplittableRandom(size).nextBytes(content);
        return content;
    }
}
