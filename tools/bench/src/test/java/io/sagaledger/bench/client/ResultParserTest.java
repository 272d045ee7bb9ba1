package io.sagaledger.bench.client;

import static org.assertj.core.api.Assertions.assertThat;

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

        Result result = ResultParser.parseResponse(200, page.getBytes(StandardCharsets.UTF_8));

        assertThat(result.hasEntryGap).isEqualTo(expectedGap);
        assertThat(result.entryCount).isEqualTo(2);
        assertThat(result.nextCursor).isEqualTo("c");
    }
}
