package io.sagaledger.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.sagaledger.codec.MalformedDataException;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class StreamRecordDecoderTest {
    @Property(tries = 300)
    void decodesRecordsAtAnyFragmentation(@ForAll List<byte[]> payloads, @ForAll Random random) {
        List<byte[]> decoded = new ArrayList<>();

        assertThat(decodeStream(encodeStream(payloads), random, decoded)).isTrue();
        assertThat(decoded).containsExactlyElementsOf(payloads);
    }

    @Property(tries = 300)
    void deliversOnlyRecordsBeforeFlippedBit(
            @ForAll List<byte[]> intact, @ForAll byte[] damaged, @ForAll Random random) {
        byte[] stream = encodeStream(Stream.of(intact, List.of(damaged), intact)
                .flatMap(List::stream)
                .toList());
        int index = encodeStream(intact).length + random.nextInt(StreamRecord.HEADER_BYTES + damaged.length);
        stream[index] = (byte) (stream[index] ^ (1 << random.nextInt(Byte.SIZE)));
        List<byte[]> decoded = new ArrayList<>();

        assertThat(decodeStream(stream, random, decoded)).isFalse();
        assertThat(decoded).containsExactlyElementsOf(intact);
    }

    @Property
    void decodesNoRecordFromRandomBytes(@ForAll byte[] stream, @ForAll Random random) {
        List<byte[]> decoded = new ArrayList<>();

        decodeStream(stream, random, decoded);

        assertThat(decoded).isEmpty();
    }

    @Test
    void rejectsLargeRecordBeforeHandshake() {
        byte[] stream = encodeStream(List.of(new byte[StreamRecord.MAX_HANDSHAKE_BYTES + 1]));

        assertThat(decodeStream(stream, new Random(1), new ArrayList<>())).isFalse();
    }

    private static byte[] encodeStream(List<byte[]> payloads) {
        ByteArrayOutputStream stream = new ByteArrayOutputStream();
        for (byte[] payload : payloads) {
            ByteBuf encoded = StreamRecord.encode(StreamRecord.PACKET, payload, ByteBufAllocator.DEFAULT);
            stream.writeBytes(ByteBufUtil.getBytes(encoded));
            encoded.release();
        }
        return stream.toByteArray();
    }

    /** Feeds the whole stream in random fragments, and returns whether the decoder reported no error. */
    private static boolean decodeStream(byte[] stream, Random random, List<byte[]> output) {
        EmbeddedChannel channel =
                new EmbeddedChannel(new StreamRecordDecoder(), new SimpleChannelInboundHandler<StreamRecord>() {
                    @Override
                    protected void channelRead0(ChannelHandlerContext context, StreamRecord record) {
                        output.add(record.copyPayload());
                    }
                });
        boolean valid = true;
        for (int offset = 0; offset < stream.length; ) {
            int length = Math.min(1 + random.nextInt(300), stream.length - offset);
            try {
                channel.writeInbound(Unpooled.wrappedBuffer(stream, offset, length));
            } catch (MalformedDataException _) {
                valid = false;
            }
            offset += length;
        }
        return valid;
    }
}
