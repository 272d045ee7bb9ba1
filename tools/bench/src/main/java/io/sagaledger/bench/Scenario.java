package io.sagaledger.bench;

import io.sagaledger.bench.check.AccountRange;
import io.sagaledger.bench.check.DeadlineChecker;
import io.sagaledger.bench.check.ExpectedSaga;
import io.sagaledger.bench.check.FeeSchedule;
import io.sagaledger.bench.check.FinalCheck;
import io.sagaledger.bench.client.ApiRequest.CreateAccount;
import io.sagaledger.bench.client.ClientContext;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.cluster.ClusterAccess;
import io.sagaledger.bench.cluster.Fault;
import io.sagaledger.bench.cluster.OperatorApi;
import io.sagaledger.bench.cluster.TakeoverTracker;
import io.sagaledger.bench.load.Activity;
import io.sagaledger.bench.load.Flood;
import io.sagaledger.bench.load.Phase;
import io.sagaledger.bench.load.Recorder;
import io.sagaledger.bench.load.WorkerPool;
import io.sagaledger.bench.metrics.MissCauses;
import io.sagaledger.bench.metrics.RunClock;
import io.sagaledger.bench.metrics.ViolationLog;
import io.sagaledger.bench.report.PreloadReport;
import io.sagaledger.bench.report.RateReport;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A source of traffic: a generated workload or a recorded trace. */
public interface Scenario {
    /** What a scenario needs to send traffic. */
    record Environment(
            ClientContext clients,
            OperatorApi admin,
            WorkerPool workers,
            ViolationLog violationLog,
            MissCauses missCauses) {
        public ClusterAccess cluster() {
            return clients.cluster();
        }
    }

    /** The state that exists only once the load starts. There is one recorder per worker. */
    record Run(RunClock clock, List<Recorder> recorders, TakeoverTracker takeovers) {}

    /** The steps that run against a cluster, in the order in which they are called. */
    interface Driver extends FinalCheck.SagaRecords {
        CreateAccount getAccountRequest(long accountId);

        /** Does the unmeasured work that needs the accounts to exist. */
        default void prepareLoad() throws IOException, InterruptedException {}

        Activity createActivity(int workerIndex, Run run);

        /** Adds at least {@code keyCount} keys at the cluster's maximum rate. The load then runs a second time. */
        default PreloadReport preloadKeys(long keyCount, Consumer<String> progress) throws IOException {
            throw new UnsupportedOperationException("only a generated workload can preload keys");
        }

        /** Gets each lookup of the final check, on the workers' event loops. */
        default void checkLookup(ExpectedSaga expected, Result lookup) {}

        /** Checks that holds still expire. A trace sends nothing but its rows, so it does not. */
        default void checkExpiry(DeadlineChecker deadlines) throws IOException, InterruptedException {}

        /** Checks that the banks got the requests, notices and events that the outcomes imply. */
        default void checkEndpointCalls() throws IOException, InterruptedException {}

        /** Removes what a cluster that outlives the run should not keep. */
        default void cleanUp() throws IOException, InterruptedException {}
    }

    String getName();

    AccountRange getAccounts();

    /** Returns null if the scenario leaves the cluster's fees unchanged. */
    @Nullable
    FeeSchedule getFees();

    List<Phase> getPhases();

    default double getTargetP99Millis() {
        return RateReport.DEFAULT_TARGET_P99_MILLIS;
    }

    /** Returns how long after the start of a second nearly all of its requests have been answered. */
    default int getProgressDelaySeconds() {
        return 2;
    }

    /** Returns null unless one participant floods the cluster. */
    default @Nullable Flood getFlood() {
        return null;
    }

    /** Returns the faults to inject unless the command line gives others. */
    List<Fault> getFaults();

    /** Creates the participants, if the scenario has any. */
    Driver createDriver(Environment environment, List<Fault> faults) throws IOException, InterruptedException;
}
