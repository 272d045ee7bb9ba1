package io.sagaledger.bench.scheme;

import io.sagaledger.bench.Scenario;
import io.sagaledger.bench.check.AccountRange;
import io.sagaledger.bench.check.FeeSchedule;
import io.sagaledger.bench.client.Operation;
import io.sagaledger.bench.cluster.ClusterAccess;
import io.sagaledger.bench.cluster.Fault;
import io.sagaledger.bench.load.Phase;
import io.sagaledger.bench.workload.Workload;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** The traffic of an instant payment scheme: many banks, which confirm each payment and follow their events. */
public record SchemeScenario(SchemeConfig config, List<Phase> phases) implements Scenario {
    @Override
    public String getName() {
        return Workload.SCHEME.toString();
    }

    @Override
    public AccountRange getAccounts() {
        return config.accounts();
    }

    @Override
    public FeeSchedule getFees() {
        return FeeSchedule.OF_WORKLOADS;
    }

    @Override
    public List<Phase> getPhases() {
        return phases;
    }

    /** 0.1% of the banks' delays exceed 3.6 s. */
    @Override
    public int getProgressDelaySeconds() {
        return 5;
    }

    @Override
    public List<Fault> getFaults() {
        return List.of();
    }

    @Override
    public Driver createDriver(Environment environment, List<Fault> faults) throws IOException, InterruptedException {
        environment.admin().registerCurrency(config.currency());
        environment
                .admin()
                .setFees(config.currency(), getFees().fixed(), getFees().basisPoints());
        ClusterAccess cluster = environment.cluster();
        int homeSiteIndex = environment.clients().homeSiteIndex();
        List<Integer> homeSites = Arrays.stream(
                        config.population().assignHomeSites(cluster.getSites().size()))
                .map(siteIndex -> homeSiteIndex == Operation.ANY_SITE ? siteIndex : homeSiteIndex)
                .boxed()
                .toList();
        var records = new PaymentRecords(System.nanoTime());
        var receipts = new ReceiptSender(config.group(), environment.violationLog());
        var context = new SchemeContext(
                config,
                cluster,
                new BankRegistration(config, environment.admin()).createBanks(),
                homeSites,
                new FaultScope(config.faults(), cluster.getNodes()),
                records,
                new LineChecker(config, getFees(), records, receipts, environment.violationLog()),
                receipts,
                environment.violationLog());
        return new SchemeDriver(context, environment, phases);
    }
}
