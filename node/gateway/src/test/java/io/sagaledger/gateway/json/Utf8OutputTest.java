package io.sagaledger.gateway.json;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class Utf8OutputTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "\"",
                "\"\"",
                "a\"b\"",
                "<a b=\"1\" c=\"2\">ä\\</a>",
                "\"\"\"\"\"\"\"\"",
                "\"\"\"\"\"\"\"\"\"",
                "\"\n"
            })
    void writesWhatJacksonWrites(String text) throws IOException {
        byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);

        byte[] line = new JsonOutput().encodeLine(output -> output.writeUtf8(new byte[0], utf8, 0, utf8.length));

        assertThat(new String(line, StandardCharsets.UTF_8))
                .isEqualTo(new ObjectMapper().writeValueAsString(text) + "\n");
    }
}
