package io.sagaledger.placement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FootprintTest {
    /** A participant that has all accounts is refused at 40% of the state limit. */
    @ParameterizedTest
    @CsvSource({"240, 50, true", "240, 109, true", "240, 111, false", "350, 50, false"})
    void addsReplicaOnlyWhileNoParticipantIsRefused(long hostedBytes, long replicaBytes, boolean expected) {
        Footprint capacity = new Footprint(1000, Long.MAX_VALUE);

        assertThat(new Footprint(hostedBytes, 0).canAdd(new Footprint(replicaBytes, 0), capacity))
                .isEqualTo(expected);
    }
}
