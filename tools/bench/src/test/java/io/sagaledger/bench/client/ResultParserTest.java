package io.sagaledger.bench.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResultParserTest {
    @ParameterizedTest
    @CsvSource({"8, false", "7, true", "9, true"})
    void detectsGapInEntries(int secondSequence, boolean expectedGap) throws IOException {
        String page =
                "{\"entries\":[{\"sequence\":9,\"type\":\"hold\"},{\"extra\":{},\"sequence\":%d}],\"next_cursor\":\"c\"}"
                        .formatted(secondSequence);

        var reader = new JsonLineReader();
        reader.appendBytes(Unpooled.copiedBuffer(page, StandardCharsets.UTF_8));

        Result result = ResultParser.readResponse(200, reader, false);

        assertThat(result.hasEntryGap).isEqualTo(expectedGap);
        assertThat(result.entryCount).isEqualTo(2);
        assertThat(result.nextCursor).isEqualTo("c");
    }
}
