package io.sagaledger.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ByteCodecTest {
    @Property
    void roundTripsScalars(@ForAll long number, @ForAll int integer, @ForAll String text, @ForAll byte[] bytes) {
        ByteWriter writer = new ByteWriter(0);
        writer.writeVarLong(number);
        writer.writeSignedVarLong(number);
        writer.writeLong(number);
        writer.writeInt(integer);
        writer.writeString(text);
        writer.writeNullableString(null);
        writer.writeBytes(bytes);

        ByteReader reader = new ByteReader(writer.toByteArray());
        assertThat(new long[] {reader.readVarLong(), reader.readSignedVarLong(), reader.readLong()})
                .containsOnly(number);
        assertThat(reader.readInt()).isEqualTo(integer);
        assertThat(reader.readString()).isEqualTo(text);
        assertThat(reader.readNullableString()).isNull();
        assertThat(reader.readBytes()).isEqualTo(bytes);
        assertThat(reader.hasRemaining()).isFalse();
    }

    /** A round trip would accept a longer encoding, which would change history offsets and state hashes. */
    @Property
    void writesShortestLeb128(@ForAll long bits, @ForAll byte shift) {
        long value = (bits | Long.MIN_VALUE) >>> shift;
        ByteWriter expected = new ByteWriter();
        for (long remaining = value; remaining != 0; remaining >>>= 7) {
            expected.writeByte((int) (remaining & 0x7F) | (remaining >>> 7 == 0 ? 0 : 0x80));
        }
        ByteWriter actual = new ByteWriter();
        actual.writeVarLong(value);

        assertThat(actual.toByteArray()).isEqualTo(expected.toByteArray());
        // The array continues past the limit here, as that of a slice does.
        assertThat(new ByteReader(actual.getArray(), 0, actual.size()).readVarLong())
                .isEqualTo(value);
        assertThatThrownBy(new ByteReader(actual.getArray(), 0, actual.size() - 1)::readVarLong)
                .isInstanceOf(MalformedDataException.class);
    }

    @Test
    void rejectsReadsPastTheLimit() {
        byte[] bytes = {(byte) 0x80, 1, 0, 0};
        assertThatThrownBy(() -> new ByteReader(bytes, 0, 1).readVarLong()).isInstanceOf(MalformedDataException.class);
        assertThatThrownBy(() -> new ByteReader(bytes, 0, 3).readInt()).isInstanceOf(MalformedDataException.class);
        assertThatThrownBy(() -> new ByteReader(bytes).readVarLongs()).hasMessageContaining("count=128");
    }

    @Test
    void splitsLargeItemAndConsumesOnlyItsOwnChunks() {
        ByteWriter content = new ByteWriter();
        long[] values = LongStream.range(0, 1_000_000).toArray();
        content.writeVarLongs(values);
        ArrayDeque<byte[]> chunks = new ArrayDeque<>();
        ChunkWriter writer = new ChunkWriter(chunk -> chunks.add(chunk.toByteArray()));
        writer.writeLargeItem(content);
        writer.beginItem().writeString("last");
        writer.flushChunk();
        assertThat(chunks).allMatch(chunk -> chunk.length <= 1 << 20);
        chunks.add(new byte[1]);

        ChunkReader reader = new ChunkReader(() -> new ByteReader(chunks.remove()));
        assertThat(reader.readLargeItem().readVarLongs()).isEqualTo(values);
        assertThat(reader.beginItem().readString()).isEqualTo("last");
        assertThat(chunks).hasSize(1);
    }
}
