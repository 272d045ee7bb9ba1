package io.sagaledger.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import org.junit.jupiter.api.Test;

class KeyCodecTest {
    private static final String UUID_KEY = "123e4567-e89b-12d3-a456-426614174000";

    @Test
    void keepsKeyThatDiffersFromUuidInOneCodePoint() {
        for (int index = 0; index < UUID_KEY.length(); index++) {
            for (int codePoint = 0; codePoint < 0x200; codePoint++) {
                checkRoundTrip(index, Character.toString(codePoint));
            }
            checkRoundTrip(index, Character.toString(Character.MIN_SUPPLEMENTARY_CODE_POINT));
        }
    }

    private static void checkRoundTrip(int index, String replacement) {
        String key = new StringBuilder(UUID_KEY)
                .replace(index, index + replacement.length(), replacement)
                .toString();
        ByteWriter writer = new ByteWriter();
        KeyCodec.writeKey(key, writer);

        assertThat(KeyCodec.readKey(new ByteReader(writer.toByteArray()))).isEqualTo(key);
    }
}
