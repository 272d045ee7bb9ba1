package io.sagaledger.engine.context;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.replica.machine.FeatureLevel;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LevelRulesTest {
    @Test
    void hasSeparateRulesForEveryLevel() {
        assertThat(IntStream.rangeClosed(FeatureLevel.LEVEL_1, FeatureLevel.LATEST)
                        .mapToObj(LevelRules::forLevel))
                .containsExactly(LevelRules.values());
    }
}
