package io.sagaledger.bench.scheme;

import io.sagaledger.bench.check.AccountRange;
import io.sagaledger.bench.cluster.Fault;
import io.sagaledger.bench.cluster.GeneratorGroup;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * The parameters of {@code scheme} in one generator.
 *
 * @param namePrefix precedes a bank's number in its participant's name
 * @param approvalAddress the host at which the nodes reach this process, and the port or 0 for any
 * @param faults all faults of the run, whichever process injects them
 */
public record SchemeConfig(
        BankPopulation population,
        AccountRange accounts,
        GeneratorGroup group,
        String namePrefix,
        String currency,
        long seed,
        int workerCount,
        InetSocketAddress approvalAddress,
        List<Fault> faults,
        CapUsage caps,
        boolean sendsTransactionIds,
        AliasUsage aliases,
        boolean iso20022) {
    String getParticipantName(Bank bank) {
        return namePrefix + bank;
    }

    Bank getBank(int bankIndex) {
        return population.getBanks().get(bankIndex);
    }

    /** Returns by bank the fraction of all payments that the worker sends for it. */
    double[] computePayerShares(int workerIndex) {
        return population.divideOwnShares(workerCount)[workerIndex];
    }
}
