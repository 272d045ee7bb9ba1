package io.sagaledger.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.Limits;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AccountProfileTest {
    private static final int PROFILE_COUNT = 10_000;

    /** The steps give one polynomial hash with the factor 31, and one {@link Long#hashCode}. */
    @ParameterizedTest
    @CsvSource({"1,-31", "4294967297,0", "0,4294967297"})
    void hashesChosenLimitsApart(long perTransferStep, long dailyStep) {
        var currency = new CurrencyTotals(0, "EUR");

        long hashCount = LongStream.rangeClosed(1, PROFILE_COUNT)
                .mapToObj(index ->
                        new Limits(index * perTransferStep, (dailyStep < 0 ? 1_000_000 : 0) + index * dailyStep))
                .mapToInt(limits ->
                        new AccountProfile(currency, 1, Limits.NONE, limits, AccountStatus.OPEN, 0).hashCode())
                .distinct()
                .count();

        assertThat(hashCount).isGreaterThan(PROFILE_COUNT * 99 / 100);
    }
}
