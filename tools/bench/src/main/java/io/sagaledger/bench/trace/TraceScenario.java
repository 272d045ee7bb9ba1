package io.sagaledger.bench.trace;

import io.sagaledger.bench.Scenario;
import io.sagaledger.bench.check.AccountRange;
import io.sagaledger.bench.check.ExpectedSaga;
import io.sagaledger.bench.check.FeeSchedule;
import io.sagaledger.bench.client.ApiRequest.CreateAccount;
import io.sagaledger.bench.client.ApiRequest.GetTransfer;
import io.sagaledger.bench.client.ClientConfig;
import io.sagaledger.bench.client.FailoverClient;
import io.sagaledger.bench.client.Protocol;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.cluster.Fault;
import io.sagaledger.bench.load.Activity;
import io.sagaledger.bench.load.Phase;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Replays a trace directory. A trace does not say which participant holds an account, so it is sent as the operator. */
public final class TraceScenario implements Scenario {
    private final Trace trace;
    private final String currency;
    private final Protocol protocol;

    public TraceScenario(Path directory, String currency, Protocol protocol) throws IOException {
        trace = Trace.readDirectory(directory);
        this.currency = currency;
        this.protocol = protocol;
    }

    @Override
    public String getName() {
        return "trace";
    }

    @Override
    public AccountRange getAccounts() {
        return new AccountRange(1, trace.accountCount());
    }

    @Override
    public @Nullable FeeSchedule getFees() {
        return null;
    }

    @Override
    public List<Phase> getPhases() {
        int durationSeconds =
                (int) TimeUnit.MICROSECONDS.toSeconds(trace.rows().getLast().offsetMicros()) + 1;
        long sagaCount = trace.rows().stream().filter(TraceRow::createsSaga).count();
        return List.of(new Phase((double) sagaCount / durationSeconds, 0, 0, 0, durationSeconds));
    }

    @Override
    public List<Fault> getFaults() {
        return trace.faults();
    }

    @Override
    public Driver createDriver(Environment environment, List<Fault> faults) {
        return new TraceDriver(environment);
    }

    private final class TraceDriver implements Driver {
        private final Environment environment;
        private final Map<String, Integer> siteIndexes = new HashMap<>();
        /** All rows of one payer go to one worker, so a decision finds its hold without synchronization. */
        private final Map<Integer, List<TraceRow>> rowsByWorker;

        private final Map<Integer, TraceReplay> replaysByWorker = new ConcurrentHashMap<>();

        TraceDriver(Environment environment) {
            this.environment = environment;
            trace.rows().forEach(row -> siteIndexes.computeIfAbsent(row.site(), environment.cluster()::getSiteIndex));
            rowsByWorker = trace.rows().stream().collect(Collectors.groupingBy(row ->
                    (int) (row.payer() % environment.workers().getWorkerCount())));
        }

        @Override
        public CreateAccount getAccountRequest(long accountId) {
            return new CreateAccount(accountId, currency, null, trace.openingBalance(), 0, 0);
        }

        /** A second replay on one cluster would consist of retries only, and would move no money. */
        @Override
        public void prepareLoad() throws IOException {
            Optional<TraceRow> firstSaga =
                    trace.rows().stream().filter(TraceRow::createsSaga).findFirst();
            environment.workers().runBulkJobs(_ -> (_, job) -> {
                firstSaga.ifPresent(row -> job.submitRequest(new GetTransfer(row.payer(), row.key()), result -> {
                    if (result.status == Result.OK) {
                        job.failJob("key=%s of payer=%d already exists; replay the trace on a new cluster"
                                .formatted(row.key(), row.payer()));
                    }
                }));
                return false;
            });
        }

        @Override
        public Activity createActivity(int workerIndex, Run run) {
            // A row is sent once, so closing a silent connection early could only turn late answers into misses.
            var config = new ClientConfig(
                    environment.cluster().getOperatorToken(),
                    protocol,
                    false,
                    ClientConfig.LOAD_OPERATION_TIMEOUT,
                    ClientConfig.LOAD_OPERATION_TIMEOUT);
            FailoverClient client = environment.workers().getWorker(workerIndex).createClient(config);
            var replay = new TraceReplay(
                    rowsByWorker.getOrDefault(workerIndex, List.of()),
                    siteIndexes,
                    run.clock(),
                    client,
                    run.recorders().get(workerIndex));
            replaysByWorker.put(workerIndex, replay);
            return replay;
        }

        @Override
        public @Nullable ExpectedSaga getExpectedSaga(int workerIndex, long sagaIndex) {
            return Objects.requireNonNull(replaysByWorker.get(workerIndex)).getExpectedSaga(sagaIndex);
        }
    }
}
