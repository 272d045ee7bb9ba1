package io.sagaledger.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RefusalFilterTest {
    private static final String SUCCESS = "{\"index\":1,\"status\":200,\"body\":{}}\n";
    private static final String REORDERED_REFUSAL = "{\"status\":429,\"index\":2,\"body\":{}}\n";

    @Test
    void removesRefusalsAndKeepsOtherLinesInOrder() {
        byte[] bytes = (formatRefusal(0) + SUCCESS + formatRefusal(4096) + "\n" + REORDERED_REFUSAL).getBytes(UTF_8);
        List<Long> refusedIndexes = new ArrayList<>();

        int length = RefusalFilter.removeRefusals(bytes, bytes.length, refusedIndexes::add);

        assertThat(refusedIndexes).containsExactly(0L, 4096L);
        assertThat(new String(bytes, 0, length, UTF_8)).isEqualTo(SUCCESS + "\n" + REORDERED_REFUSAL);
    }

    private static String formatRefusal(long index) {
        return "{\"index\":%d,\"status\":429,\"body\":{\"status\":429,\"code\":\"overloaded\",\"detail\":\"full\"}}\n"
                .formatted(index);
    }
}
