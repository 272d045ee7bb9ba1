package io.sagaledger.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.transport.session.Carrier;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts and authenticates the datagrams of one end of a session with ChaCha20-Poly1305. The nonce is the two node ids, in the
 * order of the direction, and a counter, so no nonce repeats under a session's key.
 */
final class DatagramCipher {
    static final int KEY_BYTES = 32;

    private static final int PREFIX_BYTES = DatagramHeader.BYTES + Long.BYTES;
    private static final int TAG_BYTES = 16;
    private static final int NONCE_BYTES = 12;

    static final int MAX_DATAGRAM_BYTES = PREFIX_BYTES + Carrier.DATAGRAM.getMaxPacketBytes() + TAG_BYTES;

    private final DatagramHeader outboundHeader;
    private final SecretKeySpec key;
    private final Cipher cipher;
    private final byte[] datagram = new byte[MAX_DATAGRAM_BYTES];
    private final byte[] plaintext = new byte[MAX_DATAGRAM_BYTES];
    private final ReplayWindow replayWindow = new ReplayWindow();
    private long sentCount;

    DatagramCipher(DatagramHeader outboundHeader, byte[] key) {
        this.outboundHeader = outboundHeader;
        this.key = new SecretKeySpec(key, "ChaCha20");
        try {
            cipher = Cipher.getInstance("ChaCha20-Poly1305");
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("the JDK lacks ChaCha20-Poly1305", exception);
        }
    }

    ByteBuf encryptPacket(ByteWriter packet, ByteBufAllocator allocator) {
        ByteBuffer prefix = ByteBuffer.wrap(datagram);
        outboundHeader.writeTo(prefix);
        prefix.putLong(sentCount++);
        try {
            initializeCipher(Cipher.ENCRYPT_MODE);
            int length = PREFIX_BYTES + cipher.doFinal(packet.getArray(), 0, packet.size(), datagram, PREFIX_BYTES);
            return allocator.ioBuffer(length).writeBytes(datagram, 0, length);
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("cannot encrypt a packet of size=" + packet.size(), exception);
        }
    }

    /** Returns the packet, which is valid until the next call, or null if {@code received} is not authentic or is a replay. */
    @Nullable
    ByteReader decryptPacket(ByteBuf received) {
        int length = received.readableBytes();
        if (length < PREFIX_BYTES + TAG_BYTES || length > MAX_DATAGRAM_BYTES) {
            return null;
        }
        long counter = received.getLong(received.readerIndex() + DatagramHeader.BYTES);
        if (!replayWindow.isFresh(counter)) {
            return null;
        }
        received.getBytes(received.readerIndex(), datagram, 0, length);
        try {
            initializeCipher(Cipher.DECRYPT_MODE);
            int packetBytes = cipher.doFinal(datagram, PREFIX_BYTES, length - PREFIX_BYTES, plaintext);
            replayWindow.recordCounter(counter);
            return new ByteReader(plaintext, 0, packetBytes);
        } catch (AEADBadTagException _) {
            return null;
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("cannot decrypt a datagram of length=" + length, exception);
        }
    }

    private void initializeCipher(int mode) throws GeneralSecurityException {
        byte[] nonce = ByteBuffer.allocate(NONCE_BYTES)
                .put(datagram, 0, NONCE_BYTES - Long.BYTES)
                .put(datagram, DatagramHeader.BYTES, Long.BYTES)
                .array();
        cipher.init(mode, key, new IvParameterSpec(nonce));
        cipher.updateAAD(datagram, 0, PREFIX_BYTES);
    }
}
