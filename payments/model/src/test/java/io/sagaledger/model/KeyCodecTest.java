package io.sagaledger.model;

import static io.sagaledger.model.Mutations.replaceCharacter;
import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.Random;
import java.util.UUID;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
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

    @Property
    void encodesUuidKeyIn17Bytes(@ForAll long high, @ForAll long low) {
        String key = new UUID(high, low).toString();
        byte[] bytes = encodeKey(key);
        assertThat(bytes).hasSize(17);
        assertThat(KeyCodec.readKey(new ByteReader(bytes))).isEqualTo(key);
    }

    @Property
    void preservesKeyThatDiffersFromRandomUuidInOneCharacter(@ForAll Random random) {
        String key = replaceCharacter(new UUID(random.nextLong(), random.nextLong()).toString(), random);
        assertThat(KeyCodec.readKey(new ByteReader(encodeKey(key)))).isEqualTo(key);
    }

    private static void checkRoundTrip(int index, String replacement) {
        String key = new StringBuilder(UUID_KEY)
                .replace(index, index + replacement.length(), replacement)
                .toString();
        assertThat(KeyCodec.readKey(new ByteReader(encodeKey(key)))).isEqualTo(key);
    }

    private static byte[] encodeKey(String key) {
        ByteWriter writer = new ByteWriter();
        KeyCodec.writeKey(key, writer);
        return writer.toByteArray();
    }

    @Property
    void hashesPackedUuidLikeItsText(@ForAll long highBits, @ForAll long lowBits, @ForAll long seed) {
        Hasher64 hasher = Hashing.komihash5_0(seed);
        String key = new UUID(highBits, lowBits).toString();

        assertThat(PackedKey.of(key)).isEqualTo(new PackedKey(highBits, lowBits, null));
        assertThat(PackedKey.of(key).hashCharacters(hasher)).isEqualTo(hasher.hashCharsToLong(key));
    }

    @Property
    void formatsPackedUuidLikeTheJdk(@ForAll long highBits, @ForAll long lowBits) {
        byte[] bytes = new byte[37];
        int end = new PackedKey(highBits, lowBits, null).formatUuid(bytes, 1);
        assertThat(new String(bytes, 1, end - 1, StandardCharsets.US_ASCII))
                .isEqualTo(new UUID(highBits, lowBits).toString());
    }
}
