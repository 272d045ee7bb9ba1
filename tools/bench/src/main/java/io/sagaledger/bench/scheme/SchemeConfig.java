package io.sagaledger.bench.scheme;

import io.sagaledger.bench.check.AccountRange;
import io.sagaledger.bench.client.Protocol;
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
        CapUsage caps) {
    String getParticipantName(Bank bank) {
        return namePrefix + bank;
    }

    Bank getBank(int bankIndex) {
        return population.getBanks().get(bankIndex);
    }

    /** A bank with HTTP/1.1 sends from one worker, so that it has one pool of connections. A larger one sends from all. */
    double getPayerShare(Bank bank, int workerIndex) {
        if (bank.protocol() == Protocol.HTTP2) {
            return bank.share() / workerCount;
        }
        return bank.index() % workerCount == workerIndex ? bank.share() : 0;
    }

    double getWorkerShare(int workerIndex) {
        return population.getBanks().stream()
                .mapToDouble(bank -> getPayerShare(bank, workerIndex))
                .sum();
    }
}
