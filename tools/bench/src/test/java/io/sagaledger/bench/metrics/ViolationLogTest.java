package io.sagaledger.bench.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ViolationLogTest {
    @Test
    void keepsARareKindAfterAFloodOfAnother() {
        List<String> allMessages = new ArrayList<>();
        var log = new ViolationLog(allMessages::add);
        for (int index = 0; index < 1_000; index++) {
            log.addViolation("lookup of id=3-%x-a: got status=424".formatted(index));
        }

        log.addViolation("lookup of id=3-1-a: got status=404");

        assertThat(log.getViolations()).hasSize(51).endsWith("lookup of id=3-1-a: got status=404");
        assertThat(log.getCountsByKind())
                .isEqualTo(Map.of("lookup of id=#: got status=424", 1_000L, "lookup of id=#: got status=404", 1L));
        assertThat(allMessages).hasSize(1_001);
    }
}
