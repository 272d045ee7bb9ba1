package io.sagaledger.gateway.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sagaledger.model.AliasHasher;
import io.sagaledger.model.api.Field;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonPropertiesTest {
    private static final byte[] VALID_LINE =
            "{\"key\":\"é\\n\",\"approved\":true,\"amount\":1205,\"limits\":{\"daily\":null}}"
                    .getBytes(StandardCharsets.UTF_8);
    private static final String SYNTAX_CHARACTERS = "{}[]\",:\\-+.0eE /#";
    private static final ObjectMapper REFERENCE_PARSER =
            new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private final FieldParser parser = new FieldParser();
    private final TimestampFormatter formatter = new TimestampFormatter();

    @Property(tries = 20_000, seed = "1")
    void mutatedLineIsRefusedOrParsedCorrectlyAndNeverAffectsTheNextLine(@ForAll Random random) throws IOException {
        byte[] line = Arrays.copyOf(
                VALID_LINE, random.nextInt(4) == 0 ? random.nextInt(1, VALID_LINE.length) : VALID_LINE.length);
        for (int remaining = random.nextInt(1, 3); remaining > 0; remaining--) {
            line[random.nextInt(line.length)] = (byte)
                    (random.nextBoolean()
                            ? random.nextInt()
                            : SYNTAX_CHARACTERS.charAt(random.nextInt(SYNTAX_CHARACTERS.length())));
        }

        try {
            assertThat(parseAmount(line))
                    .isEqualTo(REFERENCE_PARSER.readTree(line).path("amount").asLong());
        } catch (ApiException refusal) {
            assertThat(refusal.getStatus()).isEqualTo(400);
        }
        assertThat(parseAmount(VALID_LINE)).isEqualTo(1205);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'amount':05} | amount is followed by invalid JSON: Invalid numeric value: Leading zeroes not allowed
            {'key':'a\\q'} | key is followed by invalid JSON: Unrecognized character escape 'q'
            {amount:5} | invalid JSON: Unexpected character ('a'
            {'metadata':{'a':x}} | a is followed by invalid JSON: Unexpected character ('x'
            {'key':'a | the JSON object is incomplete
            {'amount':5 | the JSON object is incomplete
            {'amount':5} 6 | unexpected content after the JSON object
            null 6 | expected a JSON object
            'a' | expected a JSON object
            {'limits':{'w\\u0065ekly':1}} | limits.weekly is not a field of this operation
            """)
    void namesTheMistake(String line, String expectedStart) {
        assertThatThrownBy(() -> parseAmount(line.replace('\'', '"').getBytes(StandardCharsets.UTF_8)))
                .hasMessageStartingWith(expectedStart);
    }

    @Property
    void timestampMatchesTheJdk(@ForAll @LongRange(max = 250_000_000_000_000L) long epochMillis) {
        byte[] text = new byte[32];
        int length = formatter.formatTimestamp(epochMillis, text, 0);
        assertThat(Instant.parse(new String(text, 0, length, StandardCharsets.US_ASCII)))
                .isEqualTo(Instant.ofEpochMilli(epochMillis));
    }

    private long parseAmount(byte[] line) {
        Fields fields = new Fields(1, new AliasHasher(0));
        parser.parseObject(line, 0, line.length, fields);
        return fields.getIntegerOrDefault(Field.AMOUNT, 0, Fields.MAX_INTEGER, 0);
    }
}
