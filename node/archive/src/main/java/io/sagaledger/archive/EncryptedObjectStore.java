package io.sagaledger.archive;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts and authenticates the objects of another store. It reads the key file for each request, so a rotation needs no restart.
 * A listing has the sizes of the stored objects, because it does not show which are encrypted.
 */
public final class EncryptedObjectStore extends ForwardingObjectStore {
    /** Exceeds every object, and leaves room for the conversion to a stored offset. */
    private static final long MAX_OFFSET = 1L << 50;

    private final Path keyFile;

    public EncryptedObjectStore(ObjectStore store, Path keyFile) {
        super(store);
        this.keyFile = keyFile;
    }

    /** Like {@link ObjectStore#open}, with encryption unless {@code keyFile} is null. */
    public static ObjectStore open(String url, @Nullable Path keyFile) throws IOException {
        ObjectStore store = ObjectStore.open(url);
        return keyFile == null ? store : new EncryptedObjectStore(store, keyFile);
    }

    /** Returns whether {@code content}, which was read without a key from the start of an object, is encrypted. */
    public static boolean isEncrypted(byte[] content) {
        return BlockCipher.findKeyId(content).isPresent();
    }

    @Override
    public void putObject(String key, long size, Content content) throws IOException {
        // An upload can outlast a key rotation, and `archive reencrypt` does not see it before it ends.
        Optional<KeyRing.MasterKey> masterKey;
        do {
            masterKey = KeyRing.readFrom(keyFile).findWriteKey();
            putWithKey(masterKey.orElse(null), key, size, content);
        } while (!isWriteKey(masterKey.map(KeyRing.MasterKey::getId)));
    }

    private void putWithKey(KeyRing.@Nullable MasterKey masterKey, String key, long size, Content content)
            throws IOException {
        if (masterKey == null) {
            store.putObject(key, size, content);
        } else {
            byte[] header = BlockCipher.createHeader(masterKey);
            store.putObject(
                    key,
                    BlockCipher.computeStoredSize(size),
                    () -> new EncryptingStream(new BlockCipher(masterKey, key, header), content.openStream()));
        }
    }

    @Override
    public InputStream openRange(String key, long offset, long length) throws IOException {
        KeyRing keys = KeyRing.readFrom(keyFile);
        long endOffset = offset + Math.min(length, MAX_OFFSET);
        long firstIndex = offset / BlockCipher.CONTENT_BYTES;
        long blockCount = Math.ceilDiv(endOffset, BlockCipher.CONTENT_BYTES) - firstIndex;
        InputStream input =
                store.openRange(key, firstIndex * BlockCipher.STORED_BYTES, blockCount * BlockCipher.STORED_BYTES);
        byte[] firstBlock;
        try {
            firstBlock = readStoredBlock(input);
            Integer keyId = BlockCipher.findKeyId(firstBlock).orElse(null);
            if (keyId != null) {
                KeyRing.MasterKey masterKey =
                        keys.findKey(keyId).orElseThrow(() -> createUnknownKeyError(keys, key, firstIndex, firstBlock));
                return new DecryptingStream(
                        formatUrl(key),
                        new BlockCipher(masterKey, key, firstBlock),
                        new SequenceInputStream(new ByteArrayInputStream(firstBlock), input),
                        offset,
                        endOffset);
            }
        } catch (IOException | RuntimeException error) {
            input.close();
            throw error;
        }
        input.close();
        return openRangeWithoutHeader(keys, key, offset, length, firstBlock.length == 0);
    }

    /** A damaged object is uploaded again, which a key that only this node lacks must not cause. */
    private IOException createUnknownKeyError(KeyRing keys, String key, long index, byte[] storedBlock) {
        if (keys.listKeys().stream()
                .anyMatch(masterKey -> BlockCipher.isEncryptedWith(masterKey, key, index, storedBlock))) {
            return new ObjectDamagedException(formatUrl(key), index * BlockCipher.CONTENT_BYTES);
        }
        return new IOException("archive object %s is damaged, or encrypted with a key that key file=%s lacks"
                .formatted(formatUrl(key), keyFile));
    }

    /** The object is not encrypted, is damaged, or ends before {@code offset}. */
    private InputStream openRangeWithoutHeader(KeyRing keys, String key, long offset, long length, boolean afterEnd)
            throws IOException {
        if (findKeyId(key).isEmpty()) {
            if (keys.acceptsUnencrypted()) {
                return store.openRange(key, offset, length);
            }
            throw new ObjectDamagedException(
                    "archive object %s is damaged, or is not encrypted and key file=%s has no line 'none'"
                            .formatted(formatUrl(key), keyFile));
        }
        if (!afterEnd) {
            throw new ObjectDamagedException(formatUrl(key), offset);
        }
        // Only an authentic last block proves that the object ends before `offset`.
        long storedSize = store.listObjects(key, "", 1).stream()
                .mapToLong(ObjectSummary::size)
                .sum();
        long lastIndex = Math.max(0, storedSize - 1) / BlockCipher.STORED_BYTES;
        readRange(key, lastIndex * BlockCipher.CONTENT_BYTES, Integer.MAX_VALUE);
        return InputStream.nullInputStream();
    }

    private static byte[] readStoredBlock(InputStream input) throws IOException {
        byte[] block = new byte[BlockCipher.STORED_BYTES];
        int length = input.readNBytes(block, 0, block.length);
        return length == block.length ? block : Arrays.copyOf(block, length);
    }

    private Optional<Integer> findKeyId(String key) throws IOException {
        return BlockCipher.findKeyId(store.readRange(key, 0, BlockCipher.HEADER_BYTES));
    }

    private boolean isWriteKey(Optional<Integer> keyId) throws IOException {
        return keyId.equals(KeyRing.readFrom(keyFile).findWriteKey().map(KeyRing.MasterKey::getId));
    }

    /** Returns whether an object has the first key of the file. */
    public boolean hasWriteKey(String key) throws IOException {
        return isWriteKey(findKeyId(key));
    }

    /** Rewrites a listed object unless it already has the first key of the file, and returns whether it did. */
    public boolean reencryptObject(ObjectSummary object) throws IOException {
        Optional<Integer> keyId = findKeyId(object.key());
        if (isWriteKey(keyId)) {
            return false;
        }
        putObject(
                object.key(),
                keyId.isEmpty() ? object.size() : BlockCipher.computeContentSize(object.size()),
                () -> openObject(object.key()));
        return true;
    }

    private static final class EncryptingStream extends BlockInputStream {
        private final BlockCipher cipher;
        private final InputStream input;
        private final byte[] content = new byte[BlockCipher.CONTENT_BYTES];
        private final byte[] storedBlock = new byte[BlockCipher.STORED_BYTES];
        private long index;
        private boolean ended;

        EncryptingStream(BlockCipher cipher, InputStream input) {
            this.cipher = cipher;
            this.input = input;
        }

        @Override
        protected @Nullable ByteBuffer readNextBlock() throws IOException {
            if (ended) {
                return null;
            }
            int length = input.readNBytes(content, 0, content.length);
            ended = length < content.length;
            return ByteBuffer.wrap(storedBlock, 0, cipher.encryptBlock(index++, content, length, storedBlock));
        }

        @Override
        public void close() throws IOException {
            input.close();
        }
    }

    private static final class DecryptingStream extends BlockInputStream {
        private final String objectUrl;
        private final BlockCipher cipher;
        private final InputStream input;
        private final byte[] content = new byte[BlockCipher.CONTENT_BYTES];
        private long offset;
        private long endOffset;

        DecryptingStream(String objectUrl, BlockCipher cipher, InputStream input, long offset, long endOffset) {
            this.objectUrl = objectUrl;
            this.cipher = cipher;
            this.input = input;
            this.offset = offset;
            this.endOffset = endOffset;
        }

        @Override
        protected @Nullable ByteBuffer readNextBlock() throws IOException {
            if (offset >= endOffset) {
                return null;
            }
            long index = offset / content.length;
            long blockOffset = index * content.length;
            int length = cipher.decryptBlock(index, readStoredBlock(input), content);
            if (length < 0) {
                throw new ObjectDamagedException(objectUrl, blockOffset);
            }
            if (length < content.length) {
                endOffset = Math.min(endOffset, blockOffset + length);
            }
            int start = (int) (offset - blockOffset);
            int count = Math.clamp(endOffset - offset, 0, content.length - start);
            offset += count;
            return ByteBuffer.wrap(content, start, count);
        }

        @Override
        public void close() throws IOException {
            input.close();
        }
    }
}
