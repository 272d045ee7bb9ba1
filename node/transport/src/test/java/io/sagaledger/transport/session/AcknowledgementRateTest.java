package io.sagaledger.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class AcknowledgementRateTest {
    private static final long PACKET_INTERVAL_NANOS = 5 * SessionLimits.MILLISECOND_NANOS;
    private static final int PACKETS_PER_SECOND = 200;

    private int acknowledgementCount;

    @Test
    void acknowledgesSeldomWithinASite() {
        assertThat(countAcknowledgementsOfFrames(false, 1_000)).isEqualTo(4);
    }

    @Test
    void acknowledgesLittleDataSeldomBetweenSites() {
        assertThat(countAcknowledgementsOfFrames(true, 10)).isEqualTo(4);
    }

    @Test
    void acknowledgesMuchDataPromptlyBetweenSites() {
        assertThat(countAcknowledgementsOfFrames(true, 1_000)).isEqualTo(40);
    }

    @Test
    void acknowledgesProbesPromptly() {
        assertThat(countAcknowledgements(false, (sender, nowNanos) -> sender.sendKeepalives(0, nowNanos)))
                .isEqualTo(40);
    }

    private int countAcknowledgementsOfFrames(boolean wideArea, int frameBytes) {
        return countAcknowledgements(
                wideArea, (sender, nowNanos) -> sender.addFrame(1, 0, new byte[frameBytes], nowNanos));
    }

    private int countAcknowledgements(boolean wideArea, BiConsumer<SessionSender, Long> input) {
        var receiver = new SessionReceiver(createSink(_ -> acknowledgementCount++), (_, _, _) -> {}, wideArea, 0);
        var sender = new SessionSender(
                createSink(packet -> receiver.onPacket(Carrier.STREAM, new ByteReader(packet.toByteArray()))),
                false,
                0);
        for (int index = 0; index < PACKETS_PER_SECOND; index++) {
            long nowNanos = index * PACKET_INTERVAL_NANOS;
            input.accept(sender, nowNanos);
            sender.flushOutput(nowNanos);
            receiver.onReadComplete(Carrier.STREAM, nowNanos);
        }
        return acknowledgementCount;
    }

    private static PacketSink createSink(Consumer<ByteWriter> consumer) {
        return new PacketSink() {
            @Override
            public void sendPacket(Carrier carrier, ByteWriter packet) {
                consumer.accept(packet);
            }

            @Override
            public boolean isStreamWritable() {
                return true;
            }
        };
    }
}
