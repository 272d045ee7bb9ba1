package io.sagaledger.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PacketFormatTest {
    private static final String SIZE_PROBE = "0100" + "7f".repeat(1_198);
    private static final String PROBE = "0101";
    private static final String ACKNOWLEDGEMENT = "010001000000000000000000";
    private static final String DATA = "0102010002000200020708";
    private static final String PARITY = "030201000000000d" + "f3006cd86c00d800d800d81947";
    private static final String UNRELIABLE_FRAME = "020304000109";
    private static final long LATER_NANOS = 20 * SessionLimits.MILLISECOND_NANOS;

    private final List<String> sentPackets = new ArrayList<>();
    private final List<String> deliveredFrames = new ArrayList<>();
    private final PacketSink sink = new PacketSink() {
        @Override
        public void sendPacket(Carrier carrier, ByteWriter packet) {
            sentPackets.add(HexFormat.of().formatHex(packet.toByteArray()));
        }

        @Override
        public boolean isStreamWritable() {
            return false;
        }
    };

    @Test
    void senderWritesPinnedPackets() {
        var sender = new SessionSender(sink, true, 0);
        sender.sendKeepalives(0, 0);
        sender.onAcknowledgement(Carrier.DATAGRAM, parsePacket(ACKNOWLEDGEMENT), 0);
        sender.onStreamLoss(0);
        sender.addFrame(1, 2, new byte[] {7, 8}, 0);
        sender.flushOutput(0);
        sender.flushOutput(LATER_NANOS);
        sender.trySendUnreliableFrame(4, 0, new byte[] {9}, LATER_NANOS);

        assertThat(sentPackets).containsExactly(SIZE_PROBE, PROBE, DATA, PARITY, UNRELIABLE_FRAME);
    }

    @Test
    void receiverAcknowledgesAndRecoversLostPacketFromParity() {
        SessionReceiver receiver = createReceiver();

        for (String packet : List.of(SIZE_PROBE, PROBE, PARITY, UNRELIABLE_FRAME, DATA)) {
            receiver.onPacket(Carrier.DATAGRAM, parsePacket(packet));
            receiver.onReadComplete(Carrier.DATAGRAM, 0);
        }

        assertThat(sentPackets).containsExactly(ACKNOWLEDGEMENT);
        assertThat(deliveredFrames).containsExactly("1/2/0708", "4/0/09");
    }

    @Property
    void reportsMutatedPacketOnlyAsMalformed(@ForAll Random random) {
        List<String> packets = List.of(DATA, PARITY, UNRELIABLE_FRAME, ACKNOWLEDGEMENT);
        byte[] packet = HexFormat.of().parseHex(packets.get(random.nextInt(packets.size())));
        packet[random.nextInt(packet.length)] = (byte) random.nextInt();

        try {
            if (random.nextBoolean()) {
                createReceiver().onPacket(Carrier.DATAGRAM, new ByteReader(packet));
            } else {
                new SessionSender(sink, true, 0).onAcknowledgement(Carrier.DATAGRAM, new ByteReader(packet), 0);
            }
        } catch (MalformedDataException exception) {
            assertThat(exception.getMessage()).isNotEmpty();
        }
    }

    private SessionReceiver createReceiver() {
        return new SessionReceiver(
                sink,
                (laneCode, worker, payload) -> deliveredFrames.add(
                        "%d/%d/%s".formatted(laneCode, worker, HexFormat.of().formatHex(payload))),
                true,
                0);
    }

    private static ByteReader parsePacket(String hex) {
        return new ByteReader(HexFormat.of().parseHex(hex));
    }
}
