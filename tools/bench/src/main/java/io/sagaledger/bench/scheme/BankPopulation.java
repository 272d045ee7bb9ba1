package io.sagaledger.bench.scheme;

import io.sagaledger.bench.check.AccountRange;
import io.sagaledger.bench.client.Protocol;
import io.sagaledger.bench.cluster.GeneratorGroup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The banks of {@code scheme}. Every generator of a run computes the same sizes and roles. */
public final class BankPopulation {
    private static final double LARGEST_SHARE = 0.45;
    private static final double HTTP1_SHARE = 0.1;
    private static final double BUSIEST_SITE_SHARE = 0.5;
    private static final double MAX_ZIPF_EXPONENT = 2;
    private static final int BISECTION_COUNT = 50;

    /** A payment between two accounts of one bank needs both. */
    private static final int MIN_ACCOUNTS_PER_BANK = 2;

    /** An event stream and idle HTTP/1.1 connections, and per site either two streams or the connections to the endpoint. */
    private static final int DESCRIPTORS_PER_BANK = 15;

    /** The HTTP/1.1 requests and the posts that wait for a verdict. */
    private static final double DESCRIPTORS_PER_PAYMENT_PER_SECOND = 0.35;

    private final List<Bank> banks = new ArrayList<>();
    private final List<Bank> ownBanks;
    private final long[] firstAccountIds;

    /** {@code accounts} are those of this generator, with at least two per bank. */
    public BankPopulation(int bankCount, double pullFraction, AccountRange accounts, GeneratorGroup group) {
        double[] shares = computeShares(bankCount);
        double[] generatorShares = new double[group.count()];
        long distributedCount = accounts.count() - (long) MIN_ACCOUNTS_PER_BANK * bankCount;
        double precedingShare = 0;
        long firstId = accounts.firstId();
        for (int index = 0; index < bankCount; index++) {
            boolean small = 1 - precedingShare - shares[index] / 2 < HTTP1_SHARE;
            // A large bank costs CPU time. A small one costs connections, so each generator gets an equal number of
            // both kinds of those.
            int generatorIndex =
                    small && index >= group.count() ? index / 2 % group.count() : findMinimumIndex(generatorShares);
            generatorShares[generatorIndex] += shares[index];
            precedingShare = index == bankCount - 1 ? 1 : precedingShare + shares[index];
            long endId = accounts.firstId()
                    + MIN_ACCOUNTS_PER_BANK * (index + 1L)
                    + (long) (precedingShare * distributedCount);
            boolean pulls = Math.ceil((index + 1) * pullFraction) > Math.ceil(index * pullFraction);
            banks.add(new Bank(
                    index,
                    shares[index],
                    pulls,
                    small ? Protocol.HTTP1 : Protocol.HTTP2,
                    generatorIndex,
                    new AccountRange(firstId, (int) (endId - firstId))));
            firstId = endId;
        }
        ownBanks = banks.stream()
                .filter(bank -> bank.generatorIndex() == group.index())
                .toList();
        firstAccountIds =
                banks.stream().mapToLong(bank -> bank.accounts().firstId()).toArray();
    }

    /** Returns about twice the connections that all generators together have at that rate, because a fault adds many. */
    public static long estimateDescriptorCount(int bankCount, double rate) {
        return Math.round(bankCount * DESCRIPTORS_PER_BANK + rate * DESCRIPTORS_PER_PAYMENT_PER_SECOND);
    }

    /** Returns the fraction of all payments that this generator sends. */
    public double getOwnShare() {
        return ownBanks.size() == banks.size()
                ? 1
                : ownBanks.stream().mapToDouble(Bank::share).sum();
    }

    List<Bank> getBanks() {
        return banks;
    }

    /** Returns the banks that receive in this generator. */
    List<Bank> getOwnBanks() {
        return ownBanks;
    }

    Bank getAccountBank(long accountId) {
        int position = Arrays.binarySearch(firstAccountIds, accountId);
        return banks.get(position >= 0 ? position : -position - 2);
    }

    /** Returns each bank's home site. The first site gets half of the requests, and the others equal parts, as far as the sizes allow. */
    int[] assignHomeSites(int siteCount) {
        double[] excessShares = new double[siteCount];
        Arrays.setAll(
                excessShares, site -> site == 0 ? -BUSIEST_SITE_SHARE : (BUSIEST_SITE_SHARE - 1) / (siteCount - 1));
        int[] siteIndexes = new int[banks.size()];
        for (Bank bank : banks) {
            siteIndexes[bank.index()] = findMinimumIndex(excessShares);
            excessShares[siteIndexes[bank.index()]] += bank.share();
        }
        return siteIndexes;
    }

    /** Finds the Zipf exponent that gives the largest bank its share. Two banks get half each. */
    private static double[] computeShares(int bankCount) {
        double lowExponent = 0;
        double highExponent = MAX_ZIPF_EXPONENT;
        for (int step = 0; step < BISECTION_COUNT; step++) {
            double exponent = (lowExponent + highExponent) / 2;
            if (computeZipfShares(bankCount, exponent)[0] < LARGEST_SHARE) {
                lowExponent = exponent;
            } else {
                highExponent = exponent;
            }
        }
        return computeZipfShares(bankCount, lowExponent);
    }

    private static double[] computeZipfShares(int bankCount, double exponent) {
        double[] weights = IntStream.rangeClosed(1, bankCount)
                .mapToDouble(rank -> StrictMath.pow(rank, -exponent))
                .toArray();
        double totalWeight = Arrays.stream(weights).sum();
        return Arrays.stream(weights).map(weight -> weight / totalWeight).toArray();
    }

    private static int findMinimumIndex(double[] values) {
        int minimumIndex = 0;
        for (int index = 1; index < values.length; index++) {
            minimumIndex = values[index] < values[minimumIndex] ? index : minimumIndex;
        }
        return minimumIndex;
    }
}
