package io.sagaledger.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonLineReaderTest {
    private static final JsonMapper REFERENCE = JsonMapper.builder()
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();
    private static final String LINE = """
            {"index":17,"status":200,"body":{"id":"3-f-00ab","key":"a\\"b\\u00e9\u00e9","payer":9007199254740993123,"amount":-5,\
            "captured_amount":120, "st\\u0061te" : "completed","reason":null,"other":[true,false,null,-1.5e3,0.25,{},[],{"a":"b"}]}}
            """;

    @Test
    void readsLinesAtEveryFragmentation() throws IOException {
        byte[] bytes = (LINE + "\r\n\n" + LINE).getBytes(UTF_8);
        for (int fragmentLength = 1; fragmentLength <= bytes.length; fragmentLength++) {
            assertThat(readLines(bytes, fragmentLength)).hasSize(2).allSatisfy(result -> {
                assertThat(result.batchIndex).isEqualTo(17);
                assertThat(result)
                        .hasToString(
                                "id=3-f-00ab state=COMPLETED reason= payer=9007199254740993123 payee=0 amount=-5 captured_amount=120 fee=0");
                assertThat(new String(result.rawBody, UTF_8))
                        .startsWith("{\"id\"")
                        .endsWith("}]}");
            });
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"index\":01}",
                "{\"index\":1,}",
                "{\"index\":}",
                "{\"index\":1x}",
                "{\"index\":\"1\"}",
                "{\"index\":99999999999999999999}",
                "{\"a\":nul}",
                "{\"a\":nullx}",
                "{\"a\":\"b}",
                "{\"a\":\"\\x\"}",
                "{\"a\":\"\t\"}",
                "{\"a\":[1}",
                "{\"a\" 1}",
                "{a:1}",
                "{",
                "[]",
                "{}x"
            })
    void rejectsInvalidLine(String line) {
        assertThatThrownBy(() -> readLines((line + "\n").getBytes(UTF_8), 1000)).isInstanceOf(JacksonException.class);
    }

    @Test
    void rejectsUnboundedNesting() {
        byte[] line = ("{\"a\":" + "[".repeat(100_000) + "\n").getBytes(UTF_8);

        assertThatThrownBy(() -> readLines(line, line.length)).hasMessageContaining("levels of nesting");
    }

    @Test
    void agreesWithJacksonOnMutatedLines() throws IOException {
        var random = new SplittableRandom(1);
        byte[] replacements = "{}[]\",:\\ 019-.enu\t\0\u00e9".getBytes(UTF_8);
        int validCount = 0;
        for (int attempt = 0; attempt < 20_000; attempt++) {
            byte[] bytes = LINE.getBytes(UTF_8);
            for (int count = random.nextInt(1, 3); count > 0; count--) {
                bytes[random.nextInt(1, bytes.length - 1)] = replacements[random.nextInt(replacements.length)];
            }
            JsonNode expected = parseReference(bytes);
            assertThat(isValid(bytes)).as(new String(bytes, UTF_8)).isEqualTo(expected != null);
            validCount += expected == null ? 0 : 1;
        }
        assertThat(validCount).isBetween(2_000, 18_000);
    }

    private static @Nullable JsonNode parseReference(byte[] bytes) throws IOException {
        try {
            // The leading spaces keep Jackson from taking a zero byte for UTF-16.
            byte[] padded = Unpooled.copiedBuffer("    ".getBytes(UTF_8), bytes).array();
            return REFERENCE.readTree(padded);
        } catch (JacksonException _) {
            return null;
        }
    }

    private static boolean isValid(byte[] bytes) throws IOException {
        var reader = new JsonLineReader();
        reader.appendBytes(Unpooled.wrappedBuffer(bytes));
        try {
            reader.skipValue();
            return !reader.hasNextLine();
        } catch (JacksonException _) {
            return false;
        }
    }

    private static List<Result> readLines(byte[] bytes, int fragmentLength) throws IOException {
        var reader = new JsonLineReader();
        var results = new ArrayList<Result>();
        for (int start = 0; start < bytes.length; start += fragmentLength) {
            reader.appendBytes(Unpooled.wrappedBuffer(bytes, start, Math.min(fragmentLength, bytes.length - start)));
            while (reader.hasNextLine()) {
                results.add(ResultParser.readBatchLine(reader, true));
            }
        }
        return results;
    }
}
