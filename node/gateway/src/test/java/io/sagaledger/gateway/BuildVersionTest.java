package io.sagaledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BuildVersionTest {
    @Test
    void buildFillsInTheVersion() {
        assertThat(BuildVersion.getVersion()).matches("\\d+\\.\\d+\\.\\d+(\\+[0-9a-f]{10,}(\\.dirty)?)?");
    }

    @Test
    void appendsTheCommitOnlyIfItIsKnown() {
        assertThat(BuildVersion.formatVersion("1.2.3", "1a2b3c4d5e")).isEqualTo("1.2.3+1a2b3c4d5e");
        assertThat(BuildVersion.formatVersion("1.2.3", "")).isEqualTo("1.2.3");
    }
}
