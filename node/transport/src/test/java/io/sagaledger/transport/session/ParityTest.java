package io.sagaledger.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ParityTest {
    private record Packet(int number, byte[] bytes) {}

    @Property
    void recoversAsManyLossesAsTheGroupHasParityPackets(@ForAll Random random) {
        var encoder = new ParityEncoder();
        List<Packet> packets = new ArrayList<>();
        int groupSize = 1 + random.nextInt(ParityEncoder.MAX_GROUP_SIZE);
        for (int index = 0; index < groupSize; index++) {
            byte[] bytes =
                    new byte[1 + random.nextInt(Carrier.DATAGRAM.getMaxPacketBytes() - ParityEncoder.HEADER_BYTES)];
            random.nextBytes(bytes);
            packets.add(new Packet(2 * index, bytes));
            var writer = new ByteWriter();
            writer.writeRaw(bytes, 0, bytes.length);
            encoder.addPacket(2L * index, writer, 0);
        }
        List<byte[]> parities = finishGroup(encoder, random.nextDouble(0.5));
        Collections.shuffle(packets, random);
        Collections.shuffle(parities, random);
        int lostCount = 1 + random.nextInt(Math.min(groupSize, parities.size()));

        var decoder = new ParityDecoder();
        packets.subList(lostCount, groupSize)
                .forEach(packet -> decoder.addPacket(packet.number(), packet.bytes(), 0, packet.bytes().length));
        List<byte[]> recovered = parities.stream()
                .limit(lostCount)
                .flatMap(parity -> decoder.recoverPackets(new ByteReader(parity, 1, parity.length - 1)).stream())
                .map(packet -> Arrays.copyOfRange(
                        packet.getArray(), packet.getPosition(), packet.getPosition() + packet.getRemaining()))
                .toList();

        assertThat(parities).allMatch(parity -> parity.length <= Carrier.DATAGRAM.getMaxPacketBytes());
        assertThat(recovered)
                .containsExactlyInAnyOrderElementsOf(
                        packets.stream().limit(lostCount).map(Packet::bytes).toList());
    }

    private static List<byte[]> finishGroup(ParityEncoder encoder, double lossRate) {
        List<byte[]> parities = new ArrayList<>();
        encoder.finishGroup(lossRate, new ByteWriter(), new PacketSink() {
            @Override
            public void sendPacket(Carrier carrier, ByteWriter packet) {
                parities.add(packet.toByteArray());
            }

            @Override
            public boolean isStreamWritable() {
                return false;
            }
        });
        return parities;
    }
}
