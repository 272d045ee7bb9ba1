package io.sagaledger.bench.scheme;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.bench.check.AccountRange;
import io.sagaledger.bench.client.Protocol;
import io.sagaledger.bench.cluster.GeneratorGroup;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.data.Offset;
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
        var population = new BankPopulation(bankCount, 0.5, 1000, ACCOUNTS, ONLY_GENERATOR);
        List<Bank> banks = population.getBanks();
        int[] homeSites = population.assignHomeSites(5);

        assertThat(banks.getFirst().share()).isBetween(0.4499, 0.4501);
        assertThat(sumShares(banks, bank -> bank.protocol() == Protocol.HTTP1)).isBetween(0.095, 0.105);
        assertThat(sumShares(banks, bank -> homeSites[bank.index()] == 0)).isBetween(0.49, 0.51);
        assertThat(banks).allMatch(bank -> bank.pulls() == (bank.index() % 2 == 0));
    }

    @Test
    void dividesAllAccountsAmongBanks() {
        var population = new BankPopulation(3000, 0, 1000, ACCOUNTS, ONLY_GENERATOR);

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
    void sendsEachBanksShareAndGivesEachWorkerAPayer(int bankCount, int generatorCount) {
        List<BankPopulation> populations = createPopulations(bankCount, generatorCount);
        List<double[]> sharesByWorker = populations.stream()
                .flatMap(population -> Stream.of(population.divideOwnShares(8)))
                .toList();

        assertThat(sharesByWorker).allMatch(shares -> DoubleStream.of(shares).sum() > 0);
        assertThat(populations.getFirst().getBanks())
                .allSatisfy(bank -> assertThat(sharesByWorker.stream()
                                .mapToDouble(shares -> shares[bank.index()])
                                .sum())
                        .isCloseTo(bank.share(), Offset.offset(1e-9)));
        assertThat(populations.stream()
                        .flatMap(population -> population.getOwnBanks().stream())
                        .map(Bank::index))
                .hasSize(bankCount)
                .doesNotHaveDuplicates();
    }

    @Test
    void spreadsLargestBankAndGivesEachSmallBankOneSender() {
        List<BankPopulation> populations = createPopulations(3000, 30);
        List<Bank> banks = populations.getFirst().getBanks();

        assertThat(populations).allMatch(population -> population.getOwnShare() < 1.5 / 30);
        assertThat(banks.getFirst().roles().receivers()).hasSize(6).doesNotHaveDuplicates();
        assertThat(banks.getFirst().roles().followers()).hasSize(11).doesNotHaveDuplicates();
        assertThat(banks.get(1).roles().receivers()).as("an endpoint").hasSize(1);
        assertThat(banks)
                .filteredOn(bank -> bank.protocol() == Protocol.HTTP1)
                .allMatch(bank -> bank.roles().senders().size() == 1);
    }

    private static List<BankPopulation> createPopulations(int bankCount, int generatorCount) {
        return IntStream.range(0, generatorCount)
                .mapToObj(index -> new BankPopulation(
                        bankCount, 0.5, 600_000, ACCOUNTS, new GeneratorGroup(index, generatorCount, 0)))
                .toList();
    }

    private static double sumShares(List<Bank> banks, Predicate<Bank> condition) {
        return banks.stream().filter(condition).mapToDouble(Bank::share).sum();
    }
}
