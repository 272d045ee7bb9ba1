package io.sagaledger.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sagaledger.codec.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DatagramCipherTest {
    private static final DatagramHeader HEADER = new DatagramHeader(1, 2, 3);
    private static final String TEXT = "a transfer of 100 EUR";

    private final byte[] key = new byte[DatagramCipher.KEY_BYTES];
    private final DatagramCipher dialer = new DatagramCipher(HEADER, key);
    private final DatagramCipher acceptor = new DatagramCipher(HEADER.reverseDirection(), key);

    @Test
    void decryptsDatagramsInAnyOrderButOnlyOnce() {
        byte[] first = encryptText(dialer);
        byte[] second = encryptText(dialer);

        for (byte[] datagram : List.of(second, first)) {
            assertThat(DatagramHeader.findHeader(Unpooled.wrappedBuffer(datagram)))
                    .isEqualTo(HEADER);
            assertThat(acceptor.decryptPacket(Unpooled.wrappedBuffer(datagram)).readString())
                    .isEqualTo(TEXT);
            assertThat(acceptor.decryptPacket(Unpooled.wrappedBuffer(datagram))).isNull();
        }
    }

    @Test
    void acceptsLateDatagramOnlyWithinReplayWindow() {
        List<byte[]> datagrams = Stream.generate(() -> encryptText(dialer))
                .limit(ReplayWindow.SIZE + 2)
                .toList();

        assertThat(Stream.of(0, ReplayWindow.SIZE + 1, 0, 1, 2, ReplayWindow.SIZE, 2)
                        .map(index -> acceptor.decryptPacket(Unpooled.wrappedBuffer(datagrams.get(index))) != null))
                .containsExactly(true, true, false, false, true, true, false);
    }

    @Test
    void neverRepeatsCiphertextOfOnePacket() {
        List<String> ciphertexts = Stream.of(dialer, dialer, acceptor)
                .map(cipher -> new String(encryptText(cipher), 17, TEXT.length(), StandardCharsets.ISO_8859_1))
                .toList();

        assertThat(ciphertexts).doesNotHaveDuplicates().doesNotContain(TEXT);
    }

    @Test
    void discardsChangedAndTruncatedDatagrams() {
        byte[] datagram = encryptText(dialer);

        for (int index = 0; index < datagram.length; index++) {
            byte[] changed = datagram.clone();
            changed[index] ^= 1;
            assertThat(acceptor.decryptPacket(Unpooled.wrappedBuffer(changed))).isNull();
            assertThat(acceptor.decryptPacket(Unpooled.wrappedBuffer(datagram, 0, index)))
                    .isNull();
        }
        assertThat(acceptor.decryptPacket(Unpooled.wrappedBuffer(datagram))).isNotNull();
    }

    @Test
    void discardsDatagramOfAnotherKey() {
        byte[] otherKey = key.clone();
        otherKey[0]++;

        assertThat(acceptor.decryptPacket(Unpooled.wrappedBuffer(encryptText(new DatagramCipher(HEADER, otherKey)))))
                .isNull();
    }

    private static byte[] encryptText(DatagramCipher cipher) {
        var packet = new ByteWriter();
        packet.writeString(TEXT);
        ByteBuf datagram = cipher.encryptPacket(packet, ByteBufAllocator.DEFAULT);
        byte[] bytes = ByteBufUtil.getBytes(datagram);
        datagram.release();
        return bytes;
    }
}
