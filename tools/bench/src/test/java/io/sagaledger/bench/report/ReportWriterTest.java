package io.sagaledger.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class ReportWriterTest {
    @Test
    void keepsKeysAsTextInHtml() throws IOException {
        assertThat(ReportWriter.renderHtml("{\"violations\":[\"key=</script><b>\"]}"))
                .contains("key=\\u003c/script>")
                .doesNotContain("<b>");
    }
}
