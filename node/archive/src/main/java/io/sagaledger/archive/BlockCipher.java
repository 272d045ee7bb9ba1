package io.sagaledger.archive;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Optional;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;

/**
 * Encrypts or decrypts the blocks of one upload with AES-256-GCM. A stored block is the header, up to {@link #CONTENT_BYTES} of ciphertext and a
 * tag. Each block repeats the header, so a ranged read takes one request. The key depends on the object's key and on a random salt, and the
 * nonce is the block's index, so a block verifies only at its own position. Only the last block is not full, which reveals a truncation.
 */
final class BlockCipher {
    static final int CONTENT_BYTES = 16 << 10;

    private static final long MAGIC =
            ByteBuffer.wrap("SLCRYPT1".getBytes(StandardCharsets.US_ASCII)).getLong();
    private static final int SALT_BYTES = 20;
    private static final int TAG_BYTES = 16;
    private static final int NONCE_BYTES = 12;

    /** The magic bytes, the id of the master key and the salt. */
    static final int HEADER_BYTES = Long.BYTES + Integer.BYTES + SALT_BYTES;

    static final int OVERHEAD_BYTES = HEADER_BYTES + TAG_BYTES;
    static final int STORED_BYTES = CONTENT_BYTES + OVERHEAD_BYTES;

    private static final SecureRandom RANDOM = new SecureRandom();

    private final byte[] header;
    private final SecretKey key;
    private final Cipher cipher;

    /** Continues the upload to which {@code storedBlock} belongs. */
    BlockCipher(KeyRing.MasterKey masterKey, String objectKey, byte[] storedBlock) {
        header = Arrays.copyOf(storedBlock, HEADER_BYTES);
        key = masterKey.deriveObjectKey(header, objectKey);
        try {
            cipher = Cipher.getInstance("AES/GCM/NoPadding");
        } catch (GeneralSecurityException error) {
            throw new IllegalStateException("every Java platform has AES-GCM", error);
        }
    }

    static byte[] createHeader(KeyRing.MasterKey masterKey) {
        byte[] salt = new byte[SALT_BYTES];
        RANDOM.nextBytes(salt);
        return ByteBuffer.allocate(HEADER_BYTES)
                .putLong(MAGIC)
                .putInt(masterKey.getId())
                .put(salt)
                .array();
    }

    /** Returns the id of the master key, or nothing if {@code storedBlock} does not start with a header. */
    static Optional<Integer> findKeyId(byte[] storedBlock) {
        return storedBlock.length >= HEADER_BYTES
                        && ByteBuffer.wrap(storedBlock).getLong() == MAGIC
                ? Optional.of(ByteBuffer.wrap(storedBlock).getInt(Long.BYTES))
                : Optional.empty();
    }

    /** Returns whether {@code storedBlock} is authentic once its header has the id of {@code masterKey}. */
    static boolean isEncryptedWith(KeyRing.MasterKey masterKey, String objectKey, long index, byte[] storedBlock) {
        byte[] corrected = storedBlock.clone();
        ByteBuffer.wrap(corrected).putInt(Long.BYTES, masterKey.getId());
        return new BlockCipher(masterKey, objectKey, corrected).decryptBlock(index, corrected, new byte[CONTENT_BYTES])
                >= 0;
    }

    static long computeStoredSize(long contentSize) {
        return contentSize + (contentSize / CONTENT_BYTES + 1) * OVERHEAD_BYTES;
    }

    static long computeContentSize(long storedSize) {
        return Math.max(0, storedSize - (storedSize / STORED_BYTES + 1) * OVERHEAD_BYTES);
    }

    /** Returns the number of bytes written to {@code storedBlock}. */
    int encryptBlock(long index, byte[] content, int length, byte[] storedBlock) {
        System.arraycopy(header, 0, storedBlock, 0, HEADER_BYTES);
        try {
            initializeCipher(Cipher.ENCRYPT_MODE, index);
            return HEADER_BYTES + cipher.doFinal(content, 0, length, storedBlock, HEADER_BYTES);
        } catch (GeneralSecurityException error) {
            throw new IllegalStateException("cannot encrypt block=" + index, error);
        }
    }

    /** Returns the number of bytes written to {@code content}, or -1 if the block is not authentic. */
    int decryptBlock(long index, byte[] storedBlock, byte[] content) {
        if (storedBlock.length < OVERHEAD_BYTES
                || !Arrays.equals(storedBlock, 0, HEADER_BYTES, header, 0, HEADER_BYTES)) {
            return -1;
        }
        try {
            initializeCipher(Cipher.DECRYPT_MODE, index);
            return cipher.doFinal(storedBlock, HEADER_BYTES, storedBlock.length - HEADER_BYTES, content, 0);
        } catch (AEADBadTagException _) {
            return -1;
        } catch (GeneralSecurityException error) {
            throw new IllegalStateException("cannot decrypt block=" + index, error);
        }
    }

    private void initializeCipher(int mode, long index) throws GeneralSecurityException {
        cipher.init(
                mode,
                key,
                new GCMParameterSpec(
                        TAG_BYTES * Byte.SIZE,
                        ByteBuffer.allocate(NONCE_BYTES).putLong(index).array()));
    }
}
