package io.sagaledger.bench.scheme;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.bench.check.AccountRange;
import io.sagaledger.bench.client.Protocol;
import io.sagaledger.bench.cluster.GeneratorGroup;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BankPopulationTest {
    private static final AccountRange ACCOUNTS = new AccountRange(101, 100_000);
    private static final GeneratorGroup ONLY_GENERATOR = new GeneratorGroup(0, 1, 0);

    @ParameterizedTest
    @ValueSource(ints = {100, 1000, 3000})
    void givesLargestBankAndSmallestBanksAndBusiestSiteTheirShares(int bankCount) {
        var population = new BankPopulation(bankCount, 0.5, ACCOUNTS, ONLY_GENERATOR);
        List<Bank> banks = population.getBanks();
        int[] homeSites = population.assignHomeSites(5);

        assertThat(banks.getFirst().share()).isBetween(0.4499, 0.4501);
        assertThat(sumShares(banks, bank -> bank.protocol() == Protocol.HTTP1)).isBetween(0.095, 0.105);
        assertThat(sumShares(banks, bank -> homeSites[bank.index()] == 0)).isBetween(0.49, 0.51);
        assertThat(banks).allMatch(bank -> bank.pulls() == (bank.index() % 2 == 0));
    }

    @Test
    void dividesAllAccountsAmongBanks() {
        var population = new BankPopulation(3000, 0, ACCOUNTS, ONLY_GENERATOR);

        assertThat(population.getBanks().stream()
                        .mapToInt(bank -> bank.accounts().count())
                        .sum())
                .isEqualTo(ACCOUNTS.count());
        assertThat(population.getBanks()).allMatch(bank -> bank.accounts().count() >= 2 && !bank.pulls());
        assertThat(LongStream.range(101, 100_101)
                        .allMatch(id -> population.getAccountBank(id).accounts().contains(id)))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"2, 2", "3000, 2", "3000, 7", "64, 64"})
    void givesEachBankOneGeneratorAndEachGeneratorABank(int bankCount, int generatorCount) {
        List<List<Bank>> banksByGenerator = IntStream.range(0, generatorCount)
                .mapToObj(index -> new BankPopulation(
                                bankCount, 0.5, ACCOUNTS, new GeneratorGroup(index, generatorCount, 0))
                        .getOwnBanks())
                .toList();

        assertThat(banksByGenerator).noneMatch(List::isEmpty);
        assertThat(banksByGenerator.stream().flatMap(List::stream).map(Bank::index))
                .hasSize(bankCount)
                .doesNotHaveDuplicates();
    }

    private static double sumShares(List<Bank> banks, Predicate<Bank> condition) {
        return banks.stream().filter(condition).mapToDouble(Bank::share).sum();
    }
}
