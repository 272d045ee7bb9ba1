package io.sagaledger.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CodeTableTest {
    private record Constant(int getCode) implements Coded {}

    @Test
    void rejectsUnknownAndDuplicateCodes() {
        var table = new CodeTable<>("Constant", List.of(new Constant(7)));

        assertThat(table.get(7)).isEqualTo(new Constant(7));
        assertThatThrownBy(() -> table.get(0)).isInstanceOf(MalformedDataException.class);
        assertThatThrownBy(() -> table.get(256)).hasMessage("code=256 is not a known Constant");
        assertThatThrownBy(() -> new CodeTable<>("Constant", List.of(new Constant(7), new Constant(7))))
                .hasMessageContaining("both have code=7");
    }

    @Test
    void prefixesRecordsOfEveryLengthWithCodeAndLength() {
        for (int length : new int[] {0, 1, 127, 128, 129, 16_383, 16_384}) {
            byte[] body = new byte[length];
            new Random(length).nextBytes(body);
            ByteWriter writer = new ByteWriter(1);
            int start = writer.beginRecord(9);
            writer.writeRaw(body, 0, length);
            writer.endRecord(start);

            ByteReader reader = new ByteReader(writer.toByteArray());
            assertThat(reader.readByte()).isEqualTo(9);
            assertThat(reader.readBytes()).isEqualTo(body);
            assertThat(reader.hasRemaining()).isFalse();
        }
    }
}
