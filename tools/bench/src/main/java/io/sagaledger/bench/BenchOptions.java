package io.sagaledger.bench;

import com.dynatrace.hash4j.hashing.Hashing;
import io.sagaledger.bench.check.AccountRange;
import io.sagaledger.bench.client.Protocol;
import io.sagaledger.bench.cluster.Fault;
import io.sagaledger.bench.cluster.GeneratorGroup;
import io.sagaledger.bench.load.Bursts;
import io.sagaledger.bench.load.Flood;
import io.sagaledger.bench.load.Phase;
import io.sagaledger.bench.scheme.AliasUsage;
import io.sagaledger.bench.scheme.BankPopulation;
import io.sagaledger.bench.scheme.CapUsage;
import io.sagaledger.bench.scheme.SchemeConfig;
import io.sagaledger.bench.scheme.SchemeScenario;
import io.sagaledger.bench.trace.TraceScenario;
import io.sagaledger.bench.workload.Workload;
import io.sagaledger.bench.workload.WorkloadConfig;
import io.sagaledger.bench.workload.WorkloadScenario;
import io.sagaledger.devcluster.NetworkProfile;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.TypeConversionException;

/** The options of the {@code bench} command, and their validation. */
final class BenchOptions {
    private static final int MAX_ACCOUNT_COUNT = 2_000_000_000;
    private static final int MAX_PARTICIPANT_COUNT = 64;
    private static final int DEFAULT_PARTICIPANT_COUNT = 8;
    private static final int DEFAULT_BANK_COUNT = 1_000;
    private static final int MAX_BANK_COUNT = 3_000;
    private static final int PAYMENTS_PER_SECOND_PER_THREAD = 5_000;
    private static final int MAX_RATE = 100_000_000;
    private static final int MAX_BURST_FACTOR = 1000;
    private static final int MAX_PAYER_SKEW = 10;
    private static final int MAX_SECONDS = 86_400;
    /** The generator keeps four bytes per key, so this needs 4.6 GB of its heap. */
    private static final int MAX_PRELOAD_KEY_COUNT = 1_000_000_000;

    private static final long BASE_HEAP_MEBIBYTES = 704;
    private static final long HEAP_BYTES_PER_ACCOUNT = 96;
    /** An account counts as 72 B, and a node admits accounts to about half of its heap. This bound matters at low rates. */
    private static final long MIN_HEAP_BYTES_PER_ACCOUNT = 128;

    private static final long HEAP_BYTES_PER_SAGA_PER_SECOND = 20 << 10;
    /** A payment of {@code scheme} stays in flight six times as long, and one site's gateways hold half of them. */
    private static final long HEAP_BYTES_PER_PAYMENT_PER_SECOND = 56 << 10;

    private static final long HEAP_BYTES_PER_BANK = 512 << 10;
    /** At this rate, the heaps of 15 nodes with 40 M accounts take half of a host with 125 GiB. */
    private static final int MAX_SIZED_RATE = 330_000;

    /** About a third of what one thread can send and check. */
    private static final int SAGAS_PER_SECOND_PER_THREAD = 100_000;

    private static final int MIN_THREAD_COUNT = 2;

    private static final int MAX_PORT = 65_535;
    private static final List<String> WORKLOAD_ONLY_OPTIONS = List.of(
            "--workload",
            "--rate",
            "--duration-s",
            "--warmup-s",
            "--accounts",
            "--first-account",
            "--retry-storm",
            "--burst-factor",
            "--burst-period-ms",
            "--payer-skew",
            "--generator");
    private static final List<String> OPTIONS_WITHOUT_SCHEME =
            List.of("--payer-skew", "--retry-storm", "--follow-events", "--route-by-shard");
    static final List<String> LOCAL_CLUSTER_OPTIONS =
            List.of("--nodes-per-site", "--shards", "--tls", "--local-history-s");

    @Option(names = "--workload", paramLabel = "NAME", description = "One of ${COMPLETION-CANDIDATES}.")
    @Nullable
    Workload workload;

    @Option(
            names = "--trace",
            paramLabel = "DIRECTORY",
            description = "Replays trace.csv, faults.json and expected.json instead of a workload.")
    @Nullable
    Path traceDirectory;

    @Option(
            names = "--archive-url",
            paramLabel = "URL",
            description = "Sets the cluster's archive_url before the run. The objects remain afterwards.")
    @Nullable
    String archiveUrl;

    @Option(
            names = "--local-history-s",
            paramLabel = "S",
            description = "How long archived history stays on the nodes (default: local_history_hours).")
    @Nullable
    Integer localHistorySeconds;

    @Option(
            names = "--merge",
            arity = "1..*",
            paramLabel = "REPORT",
            description =
                    "Prints the combined rates and percentiles of several generators' reports, and sends nothing.")
    List<Path> mergedReportFiles = List.of();

    @Option(
            names = "--output",
            paramLabel = "FILE",
            description = "The JSON report; an HTML report is written beside it (default: ${DEFAULT-VALUE}).")
    Path outputFile = Path.of("report.json");

    @Option(
            names = "--rate",
            split = ",",
            paramLabel = "R",
            description =
                    "Sagas per second (default: the workload's target). Several rates run in turn on one cluster.")
    List<Double> rates = List.of();

    @Option(
            names = "--duration-s",
            paramLabel = "S",
            description = "Measured seconds per rate (default: ${DEFAULT-VALUE}).")
    int durationSeconds = 60;

    @Option(
            names = "--warmup-s",
            paramLabel = "S",
            description = "Unmeasured seconds before each rate (default: 30, or 52 with an approval endpoint).")
    @Nullable
    Integer warmupSeconds;

    @Option(
            names = "--burst-factor",
            paramLabel = "F",
            description =
                    "Sends each burst period's sagas at F times the rate, and then none (default: 1, an even rate).")
    double burstFactor = 1;

    @Option(
            names = "--burst-period-ms",
            paramLabel = "MS",
            description = "Time from one burst to the next (default: ${DEFAULT-VALUE}).")
    long burstPeriodMillis = 5000;

    @Option(
            names = "--payer-skew",
            paramLabel = "EXPONENT",
            description = "Zipf exponent of each participant's payers (default: 0, uniform).")
    double payerSkew;

    @Option(names = "--accounts", paramLabel = "N", description = "Number of accounts (default: ${DEFAULT-VALUE}).")
    int accountCount = 40_000_000;

    @Option(
            names = "--seed",
            paramLabel = "S",
            description = "Selects the payers, payees and amounts (default: ${DEFAULT-VALUE}).")
    long seed = 1;

    @Option(
            names = "--protocol",
            paramLabel = "NAME",
            description =
                    "batch; http2 or http1 for one request per operation; iso20022 for scheme (default: ${DEFAULT-VALUE}).")
    Protocol protocol = Protocol.BATCH;

    @Option(
            names = "--fault",
            paramLabel = "AT_S:ACTION:TARGET",
            converter = FaultConverter.class,
            description =
                    "A `dev fault` action, or silence=SECONDS for a bank such as b1, AT_S seconds after the warm-up. Repeatable; replaces the workload's faults.")
    List<Fault> faults = List.of();

    @Option(names = "--no-faults", description = "Leaves the faults of nodes and links to another process.")
    boolean noFaults;

    @Option(
            names = "--retry-storm",
            paramLabel = "N",
            description = "Resends a saga at once after a 429, up to N times, each time with a status poll.")
    int overloadRetryCount;

    @Option(
            names = "--flood",
            paramLabel = "KIND",
            description = "What the noisy neighbor sends: ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
    Flood.Kind floodKind = Flood.Kind.WRITES;

    @Option(
            names = "--flood-rate",
            paramLabel = "R",
            description = "The noisy neighbor's requests per second (default: by --flood).")
    @Nullable
    Double floodRate;

    @Option(names = "--follow-events", description = "Follows /v1/events, and checks that it omits no transfer.")
    boolean followEvents;

    @Option(
            names = "--close-windows-s",
            paramLabel = "S",
            description = "Closes a settlement window every S seconds, and checks the totals against the exports.")
    @Nullable
    Integer windowSeconds;

    @Option(
            names = "--preload-keys",
            paramLabel = "N",
            description = "Runs the load, adds N transfers at the maximum rate, and runs the load again.")
    long preloadKeyCount;

    @Option(names = "--history", paramLabel = "FILE", description = "Writes every request and response as NDJSON.")
    @Nullable
    Path historyFile;

    @Option(
            names = "--check-fraction",
            paramLabel = "F",
            description = "Reads back only this fraction of the keys and accounts (default: all).")
    double checkFraction = 1;

    @Option(
            names = "--participants",
            paramLabel = "N",
            description = "Member banks, and the most generator threads (default: 8, or 1000 for scheme).")
    @Nullable
    Integer participantCount;

    @Option(
            names = "--pull-fraction",
            paramLabel = "F",
            description =
                    "The fraction of the banks of scheme that pull their messages; the others have endpoints (default: ${DEFAULT-VALUE}).")
    double pullFraction = 0.5;

    @Option(
            names = "--caps",
            paramLabel = "USE",
            description =
                    "Gives every bank of scheme a net debit cap: ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
    CapUsage caps = CapUsage.NONE;

    @Option(names = "--transaction-ids", description = "Makes scheme send each key as a transaction_id.")
    boolean sendsTransactionIds;

    @Option(
            names = "--aliases",
            paramLabel = "PARTIES",
            description =
                    "The parties that scheme names by IBAN: ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
    AliasUsage aliases = AliasUsage.NONE;

    @Option(
            names = "--currency",
            paramLabel = "CODE",
            description = "Currency of the accounts. A workload replaces its fees (default: ${DEFAULT-VALUE}).")
    String currency = "EUR";

    @Option(
            names = "--network",
            paramLabel = "PROFILE",
            description = "Local cluster: wan, wan-rtt or none (default: ${DEFAULT-VALUE}).")
    NetworkProfile network = NetworkProfile.WAN;

    @Option(
            names = "--nodes-per-site",
            paramLabel = "N",
            description = "Local cluster: nodes in each site (default: ${DEFAULT-VALUE}).")
    int nodesPerSite = 3;

    @Option(
            names = "--shards",
            paramLabel = "N",
            description = "Local cluster: number of shards (default: ${DEFAULT-VALUE}).")
    int shardCount = 60;

    @Option(names = "--tls", description = "Local cluster: TLS on the API and between nodes, which scheme always has.")
    boolean tls;

    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            description = "Uses the running cluster of this cluster.json instead of starting one.")
    @Nullable
    Path clusterFile;

    @Option(
            names = "--first-account",
            paramLabel = "ID",
            description =
                    "First account id. Generators that share a cluster need disjoint ranges (default: ${DEFAULT-VALUE}).")
    long firstAccountId = 1;

    @Option(
            names = "--site",
            paramLabel = "SITE",
            description = "Sends to this site while it is healthy, instead of to all sites.")
    @Nullable
    String site;

    /**
     * Saves two hops inside a site, about 25 ms of p99 with ten nodes per site (journal/separate-machines.md). It is off because a client
     * behind a load balancer cannot do this. Turn it on to model clients that follow "Routing by shard" in docs/api.md.
     */
    @Option(
            names = "--route-by-shard",
            description = "Sends each request to the node that hosts its account, instead of to any node of a site.")
    boolean routeByShard;

    @Option(
            names = "--start-at",
            paramLabel = "TIME",
            description =
                    "Starts the warm-up at this RFC 3339 time or, with --generator, once all generators are ready.")
    @Nullable
    Instant startTime;

    @Option(
            names = "--generator",
            paramLabel = "I/N",
            description =
                    "Runs part I of N of the load. All N generators get the same rates, accounts, faults and --start-at.")
    String generator = "1/1";

    @Option(
            names = "--processes",
            paramLabel = "N",
            description =
                    "Divides scheme among N generator processes on this host (default: as many as the limit on open files requires).")
    @Nullable
    Integer processCount;

    @Option(
            names = "--approval-host",
            paramLabel = "HOST",
            description =
                    "Address at which the nodes and other generators reach this process (default: ${DEFAULT-VALUE}).")
    String approvalHost = "127.0.0.1";

    @Option(
            names = "--approval-port",
            paramLabel = "PORT",
            description =
                    "First of one approval port per participant, or the only one of scheme (default: any free ports).")
    int approvalPort;

    private final long privateRunId = new SecureRandom().nextLong();

    /** Throws a {@link ParameterException} that names the first invalid option. */
    void validateOptions(CommandLine commandLine) {
        try {
            validateCombinations(commandLine.getParseResult());
            validateRanges();
        } catch (IllegalArgumentException exception) {
            throw new ParameterException(commandLine, exception.getMessage());
        }
    }

    Scenario createScenario() throws IOException {
        if (workload == null) {
            return new TraceScenario(Objects.requireNonNull(traceDirectory), currency, protocol);
        }
        GeneratorGroup group = getGroup();
        AccountRange accounts = group.selectAccounts(new AccountRange(firstAccountId, accountCount));
        var approvalAddress = InetSocketAddress.createUnresolved(approvalHost, approvalPort);
        if (workload == Workload.SCHEME) {
            BankPopulation population = createPopulation(accounts);
            var config = new SchemeConfig(
                    population,
                    accounts,
                    group,
                    "scheme-%d-".formatted(firstAccountId),
                    currency,
                    seed,
                    computeWorkerCount(),
                    approvalAddress,
                    faults,
                    caps,
                    sendsTransactionIds,
                    protocol == Protocol.ISO20022 ? AliasUsage.BOTH : aliases,
                    protocol == Protocol.ISO20022);
            return new SchemeScenario(config, createPhases(workload, population.getOwnShare()));
        }
        Flood flood = workload == Workload.NOISY_NEIGHBOR
                ? new Flood(floodKind, getFloodRate() / group.count(), getParticipantCount() - 1)
                : null;
        var config = new WorkloadConfig(
                workload,
                accounts,
                currency,
                getParticipantCount(),
                seed + group.index(),
                payerSkew,
                protocol,
                overloadRetryCount,
                approvalAddress,
                flood);
        return new WorkloadScenario(config, createPhases(workload, 1.0 / group.count()));
    }

    private BankPopulation createPopulation(AccountRange accounts) {
        return new BankPopulation(
                getParticipantCount(),
                protocol == Protocol.ISO20022 ? 1 : pullFraction,
                getMaxRate(Workload.SCHEME),
                accounts,
                getGroup());
    }

    /** The generators of one run derive its id from their common start time. */
    GeneratorGroup getGroup() {
        Matcher matcher = Pattern.compile("(\\d{1,3})/(\\d{1,3})").matcher(generator);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("--generator=%s must be I/N, such as 2/5".formatted(generator));
        }
        int count = Integer.parseInt(matcher.group(2));
        long runId = count == 1 || startTime == null
                ? privateRunId
                : Hashing.komihash5_0().hashLongLongToLong(startTime.toEpochMilli(), firstAccountId);
        return new GeneratorGroup(Integer.parseInt(matcher.group(1)) - 1, count, runId);
    }

    boolean usesTls() {
        return tls || workload == Workload.SCHEME;
    }

    List<Phase> createPhases(Workload selectedWorkload, double share) {
        return WorkloadScenario.createPhases(
                selectedWorkload,
                (rates.isEmpty() ? List.of(selectedWorkload.getDefaultRate()) : rates)
                        .stream().map(rate -> rate * share).toList(),
                warmupSeconds,
                durationSeconds,
                new Bursts(burstFactor, TimeUnit.MILLISECONDS.toNanos(burstPeriodMillis)));
    }

    int getParticipantCount() {
        return Objects.requireNonNullElse(
                participantCount, workload == Workload.SCHEME ? DEFAULT_BANK_COUNT : DEFAULT_PARTICIPANT_COUNT);
    }

    private double getFloodRate() {
        return Objects.requireNonNullElse(floodRate, floodKind.getDefaultRate());
    }

    private void validateCombinations(CommandLine.ParseResult parsed) {
        if (workload == null && traceDirectory == null && mergedReportFiles.isEmpty()) {
            throw new IllegalArgumentException("--workload or --trace is required");
        }
        checkExclusive(parsed, "--trace", WORKLOAD_ONLY_OPTIONS);
        checkExclusive(parsed, "--merge", List.of("--workload", "--trace", "--output"));
        checkExclusive(parsed, "--preload-keys", List.of("--follow-events"));
        if (preloadKeyCount != 0 && workload != Workload.TRANSFERS) {
            throw new IllegalArgumentException("--preload-keys requires --workload transfers");
        }
        if (workload != Workload.NOISY_NEIGHBOR && (parsed.hasMatchedOption("--flood") || floodRate != null)) {
            throw new IllegalArgumentException("--flood and --flood-rate require --workload noisy-neighbor");
        }
        if (parsed.hasMatchedOption("--protocol") && (protocol == Protocol.ISO20022) != (workload == Workload.SCHEME)) {
            throw new IllegalArgumentException("--protocol %s %s --workload scheme"
                    .formatted(protocol, workload == Workload.SCHEME ? "cannot be combined with" : "requires"));
        }
        if (protocol == Protocol.ISO20022
                && (parsed.hasMatchedOption("--pull-fraction") || parsed.hasMatchedOption("--aliases"))) {
            throw new IllegalArgumentException(
                    "--pull-fraction and --aliases cannot be combined with --protocol iso20022, with which every bank pulls and pays by IBAN");
        }
        if (workload == Workload.SCHEME) {
            OPTIONS_WITHOUT_SCHEME.stream()
                    .filter(parsed::hasMatchedOption)
                    .findFirst()
                    .ifPresent(option -> {
                        throw new IllegalArgumentException(option + " cannot be combined with --workload scheme");
                    });
        } else if (parsed.hasMatchedOption("--pull-fraction")
                || caps != CapUsage.NONE
                || sendsTransactionIds
                || aliases != AliasUsage.NONE
                || processCount != null
                || faults.stream().anyMatch(Fault::silencesBanks)) {
            throw new IllegalArgumentException(
                    "--pull-fraction, --caps, --transaction-ids, --aliases, --processes and the fault silence require --workload scheme");
        }
        if (getGroup().count() > 1 && (clusterFile == null || startTime == null)) {
            throw new IllegalArgumentException("--generator requires --cluster and --start-at");
        }
        checkExclusive(parsed, "--generator", List.of("--processes"));
        checkExclusive(parsed, "--cluster", LOCAL_CLUSTER_OPTIONS);
        if (!currency.matches("[A-Z]{3}")) {
            throw new IllegalArgumentException("--currency=%s must be three capital letters".formatted(currency));
        }
        if (Files.isDirectory(outputFile)) {
            throw new IllegalArgumentException("--output=%s is a directory".formatted(outputFile));
        }
    }

    void validateRanges() {
        rates.forEach(rate -> checkRange("--rate", rate, 1, MAX_RATE));
        checkRange("--flood-rate", getFloodRate(), 1, MAX_RATE);
        checkRange("--burst-factor", burstFactor, 1, MAX_BURST_FACTOR);
        checkRange("--burst-period-ms", burstPeriodMillis, 1, TimeUnit.SECONDS.toMillis(MAX_SECONDS));
        checkRange("--payer-skew", payerSkew, 0, MAX_PAYER_SKEW);
        checkRange("--duration-s", durationSeconds, 1, MAX_SECONDS);
        checkRange("--warmup-s", Objects.requireNonNullElse(warmupSeconds, 0), 0, MAX_SECONDS);
        boolean scheme = workload == Workload.SCHEME;
        GeneratorGroup group = getGroup();
        checkRange("--processes", Objects.requireNonNullElse(processCount, 1), 1, GeneratorGroup.MAX_COUNT);
        checkRange("--generator N", group.count(), 1, GeneratorGroup.MAX_COUNT);
        checkRange("--generator I", group.index() + 1, 1, group.count());
        checkRange(
                "--participants",
                getParticipantCount(),
                scheme ? Math.max(2, group.count()) : 2,
                scheme ? MAX_BANK_COUNT : MAX_PARTICIPANT_COUNT);
        checkRange("--pull-fraction", pullFraction, 0, 1);
        faults.stream()
                .flatMapToInt(Fault::getSilentBankIndexes)
                .forEach(index -> checkRange("--fault bank", index + 1, 1, getParticipantCount()));
        checkRange("--accounts", accountCount, 2L * getParticipantCount() * group.count(), MAX_ACCOUNT_COUNT);
        // The upper half of the id range is reserved for the payees that must not exist.
        checkRange("--first-account", firstAccountId, 1, AccountRange.MAX_ID / 2);
        checkRange("--retry-storm", overloadRetryCount, 0, Integer.MAX_VALUE);
        checkRange("--preload-keys", preloadKeyCount, 0, MAX_PRELOAD_KEY_COUNT);
        checkRange("--check-fraction", checkFraction, 0, 1);
        checkRange("--close-windows-s", Objects.requireNonNullElse(windowSeconds, 1), 1, MAX_SECONDS);
        checkRange("--approval-port", approvalPort, 0, MAX_PORT - (scheme ? 0 : getParticipantCount()));
    }

    private static void checkExclusive(CommandLine.ParseResult parsed, String option, List<String> otherOptions) {
        for (String otherOption : otherOptions) {
            if (parsed.hasMatchedOption(option) && parsed.hasMatchedOption(otherOption)) {
                throw new IllegalArgumentException("%s cannot be combined with %s".formatted(otherOption, option));
            }
        }
    }

    private static void checkRange(String option, Number value, long min, long max) {
        if (!(value.doubleValue() >= min && value.doubleValue() <= max)) {
            throw new IllegalArgumentException("%s=%s must be from %d to %d".formatted(option, value, min, max));
        }
    }

    static final class FaultConverter implements ITypeConverter<Fault> {
        @Override
        public Fault convert(String text) {
            try {
                return Fault.parseFault(text);
            } catch (IllegalArgumentException exception) {
                throw new TypeConversionException(exception.getMessage());
            }
        }
    }

    /** Applies the sizing rule of docs/performance.md. Returns 0 for a trace, whose rate is unknown. */
    long computeNodeHeapMebibytes() {
        if (workload == null) {
            return 0;
        }
        long rate = (long) Math.min(getMaxRate(workload), MAX_SIZED_RATE);
        long siteBytes = accountCount * HEAP_BYTES_PER_ACCOUNT
                + (workload == Workload.SCHEME
                        ? rate * HEAP_BYTES_PER_PAYMENT_PER_SECOND + getParticipantCount() * HEAP_BYTES_PER_BANK
                        : rate * HEAP_BYTES_PER_SAGA_PER_SECOND);
        long minSiteBytes = accountCount * MIN_HEAP_BYTES_PER_ACCOUNT;
        return BASE_HEAP_MEBIBYTES + ((Math.max(siteBytes, minSiteBytes) / nodesPerSite) >> 20);
    }

    /** A worker of {@code scheme} has many banks and a thread of its own. Any other worker has one participant. */
    int computeWorkerCount() {
        if (workload != Workload.SCHEME) {
            return getParticipantCount();
        }
        // A generator that sends less than the others has more streams instead.
        long threadCount = (long)
                Math.ceil(getMaxRate(workload) * burstFactor / getGroup().count() / PAYMENTS_PER_SECOND_PER_THREAD);
        return Math.min(
                Math.clamp(threadCount, MIN_THREAD_COUNT, MAX_PARTICIPANT_COUNT),
                Runtime.getRuntime().availableProcessors());
    }

    /** Each thread wakes up at every tick, so a load whose cost follows from its rate gets only the threads that it needs. */
    int computeThreadCount() {
        if ((workload != Workload.PEAK && workload != Workload.TRANSFERS)
                || protocol != Protocol.BATCH
                || overloadRetryCount > 0
                || preloadKeyCount > 0) {
            return computeWorkerCount();
        }
        long threadCount =
                (long) Math.ceil(getMaxRate(workload) * burstFactor / getGroup().count() / SAGAS_PER_SECOND_PER_THREAD);
        return Math.clamp(threadCount, MIN_THREAD_COUNT, getParticipantCount());
    }

    double getMaxRate(Workload selectedWorkload) {
        return rates.stream().max(Double::compare).orElse(selectedWorkload.getDefaultRate());
    }

    List<Fault> getFaults(Scenario scenario) {
        return faults.isEmpty() ? scenario.getFaults() : faults;
    }
}
