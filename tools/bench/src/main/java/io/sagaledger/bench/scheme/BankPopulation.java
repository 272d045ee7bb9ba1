package io.sagaledger.bench.scheme;

import io.sagaledger.bench.check.AccountRange;
import io.sagaledger.bench.client.Protocol;
import io.sagaledger.bench.cluster.GeneratorGroup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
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

    /** Every such bank has per site a message stream, a batch of acknowledgements and a connection for verdicts. */
    private static final int DESCRIPTORS_PER_ISO_BANK = 25;

    /** The HTTP/1.1 requests and the posts that wait for a verdict. */
    private static final double DESCRIPTORS_PER_PAYMENT_PER_SECOND = 0.35;

    private final List<Bank> banks = new ArrayList<>();
    private final List<Bank> ownBanks;
    private final long[] firstAccountIds;

    /** By bank, the fraction of all payments that this generator sends for it. */
    private final double[] ownShares;

    /** {@code accounts} are those of this generator, with at least two per bank. {@code rate} is the highest of all generators together. */
    public BankPopulation(
            int bankCount, double pullFraction, double rate, AccountRange accounts, GeneratorGroup group) {
        List<BankRoles.Demand> demands = computeDemands(bankCount, pullFraction);
        List<BankRoles> roles = BankRoles.assignRoles(demands, rate, group.count());
        ownShares = new double[bankCount];
        Arrays.setAll(ownShares, index -> {
            List<Integer> senders = roles.get(index).senders();
            return demands.get(index).share() * Collections.frequency(senders, group.index()) / senders.size();
        });
        double ownShare = getOwnShare();
        long distributedCount = accounts.count() - (long) MIN_ACCOUNTS_PER_BANK * bankCount;
        double precedingWeight = 0;
        long firstId = accounts.firstId();
        for (int index = 0; index < bankCount; index++) {
            BankRoles.Demand demand = demands.get(index);
            // Half of the accounts follow the payees' shares, and half those of this generator's payers.
            precedingWeight =
                    index == bankCount - 1 ? 1 : precedingWeight + (demand.share() + ownShares[index] / ownShare) / 2;
            long endId = accounts.firstId()
                    + MIN_ACCOUNTS_PER_BANK * (index + 1L)
                    + (long) (precedingWeight * distributedCount);
            banks.add(new Bank(
                    index,
                    demand.share(),
                    demand.pulls(),
                    demand.small() ? Protocol.HTTP1 : Protocol.HTTP2,
                    roles.get(index),
                    new AccountRange(firstId, (int) (endId - firstId))));
            firstId = endId;
        }
        ownBanks = banks.stream()
                .filter(bank -> bank.roles().getOwner() == group.index())
                .toList();
        firstAccountIds =
                banks.stream().mapToLong(bank -> bank.accounts().firstId()).toArray();
    }

    private static List<BankRoles.Demand> computeDemands(int bankCount, double pullFraction) {
        List<BankRoles.Demand> demands = new ArrayList<>();
        double remainingShare = 1;
        for (double share : computeShares(bankCount)) {
            int index = demands.size();
            demands.add(new BankRoles.Demand(
                    share,
                    Math.ceil((index + 1) * pullFraction) > Math.ceil(index * pullFraction),
                    remainingShare - share / 2 < HTTP1_SHARE));
            remainingShare -= share;
        }
        return demands;
    }

    /** Returns about twice the connections that all generators together have at that rate, because a fault adds many. */
    public static long estimateDescriptorCount(int bankCount, double rate, boolean iso20022) {
        return Math.round(bankCount * (iso20022 ? DESCRIPTORS_PER_ISO_BANK : DESCRIPTORS_PER_BANK)
                + rate * DESCRIPTORS_PER_PAYMENT_PER_SECOND);
    }

    /** Returns the fraction of all payments that this generator sends. */
    public double getOwnShare() {
        return Arrays.stream(ownShares).sum();
    }

    /**
     * Returns by worker and bank the fraction of all payments that the worker sends for the bank. A bank sends from as few workers as
     * an even load allows, because each has its own connections.
     */
    double[][] divideOwnShares(int workerCount) {
        double[][] shares = new double[workerCount][banks.size()];
        double[] smallShares = new double[workerCount];
        List<Bank> largeBanks = new ArrayList<>();
        for (Bank bank : banks) {
            double share = ownShares[bank.index()];
            if (bank.protocol() == Protocol.HTTP1) {
                shares[BankRoles.addToMinimum(smallShares, share)][bank.index()] = share;
            } else if (share > 0) {
                largeBanks.add(bank);
            }
        }
        // The large banks' shares are consecutive intervals, of which each worker gets an equal length.
        double workerShare =
                largeBanks.stream().mapToDouble(bank -> ownShares[bank.index()]).sum() / workerCount;
        double start = 0;
        for (Bank bank : largeBanks) {
            double end = start + ownShares[bank.index()];
            for (int worker = 0; worker < workerCount; worker++) {
                shares[worker][bank.index()] =
                        Math.max(0, Math.min(end, (worker + 1) * workerShare) - Math.max(start, worker * workerShare));
            }
            start = end;
        }
        return shares;
    }

    List<Bank> getBanks() {
        return banks;
    }

    /** Returns the banks whose settings this generator changes, and whose endpoints it has. */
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
            siteIndexes[bank.index()] = BankRoles.addToMinimum(excessShares, bank.share());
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
}
