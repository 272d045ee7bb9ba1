package io.sagaledger.bench.workload;

import io.sagaledger.bench.Scenario;
import io.sagaledger.bench.check.AccountRange;
import io.sagaledger.bench.check.FeeSchedule;
import io.sagaledger.bench.cluster.Fault;
import io.sagaledger.bench.load.Bursts;
import io.sagaledger.bench.load.Flood;
import io.sagaledger.bench.load.Phase;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A generated workload at one or more offered rates. */
public final class WorkloadScenario implements Scenario {

    private static final int DEFAULT_WARMUP_SECONDS = 30;
    private static final double INSTANT_TARGET_P99_MILLIS = 900;
    /** The number of waiting sagas is steady only after the full rate has lasted for one wait. */
    private static final int APPROVAL_FILL_SECONDS = (int) Math.ceilDiv(VerdictRules.WAIT_MILLIS, 1000);

    private final WorkloadConfig config;
    private final List<Phase> phases;

    public WorkloadScenario(WorkloadConfig config, List<Phase> phases) {
        this.config = config;
        this.phases = phases;
    }

    /** A null {@code warmupSeconds} selects the workload's default. */
    public static List<Phase> createPhases(
            Workload workload,
            List<Double> rates,
            @Nullable Integer warmupSeconds,
            int durationSeconds,
            Bursts bursts) {
        int fillSeconds = workload.usesApproval() ? APPROVAL_FILL_SECONDS : 0;
        int warmup = Objects.requireNonNullElse(warmupSeconds, DEFAULT_WARMUP_SECONDS + fillSeconds);
        int rampSeconds = Math.max(0, warmup - fillSeconds) * 2 / 3;
        List<Phase> phases = new ArrayList<>();
        for (double rate : rates) {
            int startSecond = phases.isEmpty() ? 0 : phases.getLast().endSecond();
            phases.add(new Phase(
                    rate,
                    startSecond,
                    rampSeconds,
                    startSecond + warmup,
                    startSecond + warmup + durationSeconds,
                    bursts));
        }
        return List.copyOf(phases);
    }

    @Override
    public String getName() {
        return config.workload().toString();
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
    public double getTargetP99Millis() {
        return config.workload() == Workload.INSTANT ? INSTANT_TARGET_P99_MILLIS : Scenario.super.getTargetP99Millis();
    }

    @Override
    public List<Phase> getPhases() {
        return phases;
    }

    @Override
    public @Nullable Flood getFlood() {
        return config.flood();
    }

    @Override
    public List<Fault> getFaults() {
        return config.workload().getDefaultFaults(phases.getFirst().getDurationSeconds());
    }

    @Override
    public Driver createDriver(Environment environment, List<Fault> faults) throws IOException, InterruptedException {
        environment.admin().registerCurrency(config.currency());
        environment
                .admin()
                .setFees(config.currency(), getFees().fixed(), getFees().basisPoints());
        var participants = new ArrayList<WorkloadDriver.Participant>();
        for (SagaRegistry sagas : SagaRegistry.createRegistries(config, new SecureRandom().nextLong())) {
            String name = "bench-%d-%d".formatted(config.accounts().firstId(), participants.size());
            participants.add(
                    new WorkloadDriver.Participant(name, environment.admin().createParticipant(name), sagas));
        }
        return new WorkloadDriver(config, environment, participants, getPhases(), faults);
    }
}
