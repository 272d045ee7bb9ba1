package io.sagaledger.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExposureTableTest {
    private static final int SHARD_COUNT = 4_096;

    @ParameterizedTest
    @ValueSource(ints = {20, 48, 49, 62, 64, 90})
    void sumsTheShardsPartsExactly(int bitCount) {
        var random = new Random(bitCount);
        var combined = new ExposureTable();
        BigInteger expected = BigInteger.ZERO;
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            BigInteger amount = new BigInteger(bitCount, random).multiply(BigInteger.valueOf(shard % 4 == 0 ? 1 : -1));
            var part = new ExposureTable();
            part.addNetSentAmount(NetDebitCap.toId(Integer.MAX_VALUE, "EUR"), amount);
            combined.addRows(part.copyRows());
            expected = expected.add(amount);
        }

        assertThat(ExposureTable.listExposures(
                        new ParticipantRows(Map.of(Integer.MAX_VALUE, "bank"), combined.copyRows())))
                .map(ExposureTable.Exposure::getAmount)
                .containsExactly(expected);
    }
}
