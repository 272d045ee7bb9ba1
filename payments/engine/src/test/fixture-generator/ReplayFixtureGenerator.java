package io.sagaledger.engine.replay;

import io.sagaledger.codec.*;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.engine.ApprovalTask;
import io.sagaledger.engine.message.*;
import io.sagaledger.engine.runtime.PaymentProtocol;
import io.sagaledger.model.*;
import io.sagaledger.model.api.Operations;
import io.sagaledger.model.operation.account.*;
import io.sagaledger.model.operation.cluster.*;
import io.sagaledger.model.operation.fee.*;
import io.sagaledger.model.operation.settings.*;
import io.sagaledger.model.operation.transfer.*;
import io.sagaledger.replica.FeatureLevelConfig;
import io.sagaledger.replica.channel.*;
import io.sagaledger.replica.log.*;
import io.sagaledger.replica.machine.*;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.*;
import java.util.*;
import java.util.function.Predicate;
import java.util.zip.*;

/**
 * Writes level2-replay.zip from seeded runs of three shards and the control shard. It compiles only against release 0.2.0; see
 * docs/compatibility.md for the command and the line format.
 */
final class ReplayFixtureGenerator {
    private static final Sharding SHARDING = new Sharding(3);
    private static final long KEY_HASH_SEED = 0x5a6a1ed6e7L;
    private static final long MAX_AMOUNT = (1L << 53) - 1;
    private static final long DAY_MILLIS = 86_400_000;
    private static final int STEP_COUNT = 2_400;
    private static final int SNAPSHOT_INTERVAL = 150;
    private static final int BURST_HOLD_COUNT = 700;
    private static final int ACCOUNT_COUNT = 48;
    private static final List<String> PARTICIPANTS = List.of("alpha", "beta", "gamma", "delta");
    private static final HexFormat HEX = HexFormat.of();

    private record LoggedEntry(LogEntry entry, Set<String> controlEvents) {}

    private record Submission(Principal principal, Request write) {}

    private final Random random;
    private final List<Submission> lostSubmissions = new ArrayList<>();
    private final List<Shard> shards = new ArrayList<>();
    private final Map<TransferId, Response.Transfer> transfers = new LinkedHashMap<>();
    private final Map<Long, Response.Account> accounts = new HashMap<>();
    private final Map<Long, Submission> submissions = new HashMap<>();
    private final ArrayDeque<Submission> resubmissions = new ArrayDeque<>();
    private long timeMillis = 1_790_000_000_000L;
    private long requestCount;
    private long cutNumber;

    private ReplayFixtureGenerator(long seed) {
        random = new Random(seed);
        for (int shard = 0; shard < SHARDING.getGroupCount(); shard++) {
            shards.add(new Shard(shard));
        }
    }

    /** The arguments are the paths of level1-replay.zip and of the output. */
    public static void main(String[] arguments) throws IOException {
        Map<String, Integer> coverage = new TreeMap<>();
        try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(Path.of(arguments[1])))) {
            output.setLevel(Deflater.BEST_COMPRESSION);
            List<String> runNames = List.of("upgraded", "recovered");
            for (String runName : runNames) {
                ReplayFixtureGenerator generator = new ReplayFixtureGenerator(2 + runNames.indexOf(runName));
                if (runName.equals("upgraded")) {
                    generator.applyLevel1Logs(Path.of(arguments[0]));
                }
                generator.runWorkload(runName.equals("recovered"));
                generator.writeTranscripts(runName, output);
                generator.shards.forEach(shard -> shard.coverage.forEach(item -> coverage.merge(item, 1, Integer::sum)));
            }
        }
        checkCoverage(coverage);
    }

    /** The transcripts of this run continue those of {@code archive}. */
    private void applyLevel1Logs(Path archive) throws IOException {
        try (FileSystem files = FileSystems.newFileSystem(archive)) {
            for (Shard shard : shards) {
                for (String line : Files.readAllLines(files.getPath("shard-" + shard.index + ".txt"))) {
                    String[] fields = line.split(" ");
                    if (fields[0].equals("entry")) {
                        timeMillis = Math.max(timeMillis, Long.parseLong(fields[3]));
                        shard.applier.applyEntry(new LogEntry(Long.parseLong(fields[2]), Long.parseLong(fields[1]), Long.parseLong(fields[3]),
                                Integer.parseInt(fields[4]), HEX.parseHex(fields[5].replace("-", ""))));
                    }
                }
                shard.term = shard.state.getPosition().term();
                shard.transcript.setLength(0);
                shard.coverage.clear();
                shard.eventCounts.clear();
                cutNumber = Math.max(cutNumber, shard.channels.getCutNumber());
            }
        }
        // Keys contain requestCount, and must differ from those of level 1.
        requestCount = 100_000;
        // Release 0.2.0 can write a checkpoint before the activation.
        shards.forEach(Shard::writeSnapshot);
    }

    private void runWorkload(boolean withRecoveries) {
        for (Shard shard : shards) {
            shard.startTerm(shard.term + 1);
            shard.builder.addFeatureLevelActivation(FeatureLevel.LEVEL_2);
            shard.commitEntry(false);
            shard.writeSnapshot();
        }
        submitWrite(Principal.OPERATOR, new AdoptRetention(48));
        submitWrite(Principal.OPERATOR, new FinalizeFeatureLevel(FeatureLevel.LEVEL_2));
        for (String name : PARTICIPANTS) {
            putParticipant(name, name.equals("gamma") || name.equals("delta"));
            submitWrite(Principal.OPERATOR, new CreateToken(name, createTokenHash()));
        }
        submitWrite(Principal.OPERATOR, new PutFee("EUR", new Settings.FeeSchedule(2, 150)));
        for (int round = 0; round < 3; round++) {
            shards.forEach(shard -> shard.commitEntry(true));
        }
        for (long account = 1; account <= ACCOUNT_COUNT - 8; account++) {
            createAccount(account);
        }
        shards.forEach(shard -> shard.commitEntry(true));
        for (int step = 1; step <= STEP_COUNT; step++) {
            // Crosses UTC days for the daily limits, and once the refund window and the life of its counters.
            timeMillis += step == STEP_COUNT * 3 / 4 ? 93 * DAY_MILLIS : step % 500 == 0 ? DAY_MILLIS : random.nextInt(40);
            for (int count = random.nextInt(4); count > 0; count--) {
                submitRandomCommand();
            }
            // One entry exceeds the batch of 128 commands that apply decodes at once.
            for (int count = 0; step == STEP_COUNT / 3 && count < 450; count++) {
                createTransfer(false);
            }
            Shard shard = shards.get(random.nextInt(shards.size()));
            if (withRecoveries && (random.nextInt(110) == 0 || step == STEP_COUNT - 4)) {
                shard = recoverShard(shard, random.nextInt(4) == 0 ? 0 : 1 + random.nextInt(25));
            } else if (random.nextInt(70) == 0) {
                shard.startTerm(shard.term + 1 + random.nextInt(2));
            }
            if (!withRecoveries && step == STEP_COUNT * 7 / 8) {
                runBurstOfHolds();
            }
            shard.reconcileChannels();
            shard.commitEntry(false);
        }
        shards.forEach(Shard::writeSnapshot);
    }

    /** Leaves enough free rows and texts for the saga tables to shrink, which changes the order in which slots are reused. */
    private void runBurstOfHolds() {
        long payer = 999;
        Shard shard = shards.get(SHARDING.getShard(payer));
        submitWrite(Principal.OPERATOR, new SetCapacity(shard.index, ShardCapacity.UNLIMITED));
        submitWrite(Principal.OPERATOR, new CreateAccount(payer, "EUR", null, 1_000_000, Limits.NONE));
        for (int count = 0; count < BURST_HOLD_COUNT; count++) {
            submitWrite(Principal.OPERATOR, new CreateTransfer(payer, "b" + count, 900 + count % 9, 1, 500, "r".repeat(120), true, false));
        }
        shard.commitEntry(true);
        long peakBytes = shard.machine.estimateInFlightBytes();
        for (int round = 0; round < 3; round++) {
            timeMillis += 10_000;
            shard.builder.addTimers(shard.term, 1);
            shards.forEach(peer -> peer.commitEntry(true));
        }
        if (shard.machine.estimateInFlightBytes() < peakBytes / 2) {
            shard.coverage.add("shrunk tables");
        }
    }

    /** Replaces {@code lost} with a shard that starts a generation without the last {@code lostEntryCount} entries. */
    private Shard recoverShard(Shard lost, int lostEntryCount) {
        Shard shard = new Shard(lost.index);
        shards.set(lost.index, shard);
        transfers.keySet().removeIf(id -> id.shard() == lost.index);
        lost.log.subList(0, Math.max(Math.min(8, lost.log.size()), lost.log.size() - lostEntryCount)).forEach(logged -> {
            shard.events.addAll(logged.controlEvents());
            shard.applyEntry(logged.entry());
        });
        resubmissions.clear();
        lost.appliedRequestIds.removeAll(shard.appliedRequestIds);
        lost.appliedRequestIds.stream().map(submissions::get)
                .filter(submission -> submission.write() instanceof Request.Payment && random.nextInt(3) > 0)
                .forEach(lostSubmissions::add);
        shard.startTerm(Math.max(lost.term + 20_000, timeMillis));
        return shard;
    }

    private void submitRandomCommand() {
        int choice = random.nextInt(125);
        long account = selectAccount();
        Shard shard = shards.get(SHARDING.getShard(account));
        if (choice < 20) {
            createTransfer(false);
        } else if (choice < 35) {
            createTransfer(true);
        } else if (choice < 45) {
            decideHold();
        } else if (choice < 60) {
            submitVerdict();
        } else if (choice < 68) {
            createRefund();
        } else if (choice < 72) {
            submitWrite(Principal.OPERATOR, new Deposit(account, createKey(), generateAmount(account)));
        } else if (choice < 75) {
            submitWrite(Principal.OPERATOR, new Withdraw(account, createKey(), generateAmount(account)));
        } else if (choice < 78) {
            long largeAccount = 8L * (1 + random.nextInt(ACCOUNT_COUNT / 8));
            long amount = generateAmount(largeAccount);
            submitWrite(Principal.OPERATOR, random.nextInt(3) == 0
                    ? new Withdraw(largeAccount, createKey(), amount)
                    : new Deposit(largeAccount, createKey(), amount));
        } else if (choice < 83) {
            updateAccount(account);
        } else if (choice < 84) {
            createAccount(account);
        } else if (choice < 86) {
            changeSettings();
        } else if (choice < 87) {
            shard.builder.addRetry(random.nextInt(5), ++requestCount);
            shard.coverage.add("command RETRY");
        } else if (choice < 88) {
            shard.builder.addCut(++cutNumber);
            shard.coverage.add("command CUT");
        } else if (choice < 92) {
            shard.builder.addTimers(shard.selectEpoch(), 1 + random.nextInt(6));
            shard.coverage.add("command TIMERS");
        } else if (choice < 95) {
            shard.listCancelNotices().stream().limit(2)
                    .forEach(task -> submitWrite(Principal.OPERATOR, new RecordCancelDelivered(task.id(), shard.selectEpoch())));
        } else if (choice < 97) {
            submitWrite(Principal.OPERATOR, new SweepFees(account, createKey(), random.nextInt(4) == 0 ? "EUR" : getCurrency(account)));
        } else if (choice < 99) {
            submitWrite(Principal.OPERATOR, new SetCapacity(shard.index, generateCapacity(shard)));
        } else if (choice < 100 && random.nextInt(3) == 0) {
            submitWrite(Principal.OPERATOR, new ReleaseHolds(shard.index, PARTICIPANTS.get(random.nextInt(4)), random.nextInt(2) * 20));
        } else if (choice < 104) {
            submitWrite(selectPrincipal(account), new CreateAccount(1_000 + requestCount, "EUR", null, 0, generateLimits()));
        } else if (choice < 112 && !lostSubmissions.isEmpty()) {
            Submission submission = lostSubmissions.removeFirst();
            submitWrite(submission.principal(), submission.write());
        } else if (!resubmissions.isEmpty()) {
            Submission submission = resubmissions.removeLast();
            submitWrite(submission.principal(), submission.write());
        }
    }

    /** Returns mostly no limit, and otherwise one that is close to the current usage of {@code shard}. */
    private ShardCapacity generateCapacity(Shard shard) {
        long large = 1L << 40;
        return switch (random.nextInt(12)) {
            case 0, 1, 2 -> new ShardCapacity(
                    Math.max(1, shard.machine.estimateTableBytes() + random.nextInt(8_000) - 3_000), random.nextInt(3) * 600, large, large);
            case 3 -> new ShardCapacity(large, 0, random.nextInt(6_000), large);
            case 4 -> new ShardCapacity(large, 0, large, 10 + random.nextInt(60));
            default -> new ShardCapacity(large, 1 << 20, large, large);
        };
    }

    /** Every eighth account has amounts near the cap on the total issued, so its shard borrows allowance. */
    private static String getCurrency(long account) {
        return account % 8 == 0 ? "XAU" : account % 13 == 0 ? "USD" : "EUR";
    }

    private long generateAmount(long account) {
        return getCurrency(account).equals("XAU") ? 1 + random.nextLong(MAX_AMOUNT / 3) : 1 + random.nextInt(3_000);
    }

    /** The last two ids are never created. */
    private long selectAccount() {
        return 1 + random.nextInt(ACCOUNT_COUNT + 2);
    }

    private Limits generateLimits() {
        return random.nextInt(3) > 0 ? Limits.NONE : new Limits(random.nextInt(2) * 2_500L, random.nextInt(2) * 9_000L);
    }

    private void createAccount(long account) {
        if (account <= ACCOUNT_COUNT) {
            String participant = account % 5 == 4 ? null : PARTICIPANTS.get((int) (account % 5));
            long openingBalance = account % 7 == 0 ? 0 : getCurrency(account).equals("XAU") ? MAX_AMOUNT / 16 : 60_000;
            submitWrite(Principal.OPERATOR,
                    new CreateAccount(account, getCurrency(account), participant, openingBalance, generateLimits()));
        }
    }

    private void updateAccount(long account) {
        int choice = random.nextInt(10);
        AccountStatus status = choice == 0 ? AccountStatus.CLOSED : choice < 3 ? AccountStatus.FROZEN : choice < 9 ? AccountStatus.OPEN : null;
        Limits limits = status == null || random.nextInt(4) == 0 ? generateLimits() : null;
        submitWrite(random.nextBoolean() ? Principal.OPERATOR : selectPrincipal(account), new UpdateAccount(account, status, limits));
    }

    private void createTransfer(boolean hold) {
        long payer = selectAccount();
        long payee = getCurrency(payer).equals("XAU") ? 8L * (1 + random.nextInt(6)) : selectAccount();
        long timeoutMillis = hold && random.nextInt(3) == 0 ? 90 * DAY_MILLIS : 500 + random.nextInt(10_000);
        String reference = random.nextInt(4) == 0 ? "Rechnung \u2116" + requestCount : null;
        if (payer != payee) {
            submitWrite(selectPrincipal(payer), new CreateTransfer(
                    payer, createKey(), payee, generateAmount(payer), timeoutMillis, reference, hold, random.nextBoolean()));
        }
    }

    private void decideHold() {
        boolean anyState = random.nextInt(8) == 0;
        selectTransfer(transfer -> anyState || transfer.state() == TransferState.HELD).ifPresent(hold -> submitWrite(
                selectPrincipal(hold.payee()),
                switch (random.nextInt(4)) {
                    case 0 -> new RejectHold(hold.id());
                    case 1 -> new AcceptHold(hold.id(), 0);
                    default -> new AcceptHold(hold.id(), 1 + random.nextLong(hold.amount() * 11 / 10 + 1));
                }));
    }

    private void submitVerdict() {
        selectTransfer(transfer -> transfer.state() == TransferState.APPROVING).ifPresent(transfer -> submitWrite(
                selectPrincipal(transfer.payer()),
                new SubmitVerdict(transfer.id(), random.nextInt(5) > 0, shards.get(transfer.id().shard()).selectEpoch())));
    }

    /** Prefers few originals, so that several refunds share one counter. */
    private void createRefund() {
        selectTransfer(transfer -> transfer.state() == TransferState.COMPLETED
                        && transfer.payer() != 0 && transfer.payee() != 0
                        && transfer.id().sequence() % 4 == 0)
                .ifPresent(original -> submitWrite(
                        random.nextInt(5) == 0 ? Principal.OPERATOR : selectPrincipal(original.payee()),
                        new CreateRefund(original.payee(), createKey(), original.payer(), 1 + random.nextLong(original.capturedAmount()),
                                original.id(), original.capturedAmount(), original.steps().getLast().timeMillis())));
    }

    /** Adds the current total, as the gateway does. */
    private CreateRefund addRefundTotal(CreateRefund refund) {
        Response total = shards.get(SHARDING.getShard(refund.account()))
                .executeRead(new GetRefundTotal(refund.account(), refund.original(), refund.originalFinishedAtMillis(), true));
        return total instanceof Response.RefundTotal stored
                ? new CreateRefund(refund.account(), refund.key(), refund.payee(), refund.amount(), refund.original(),
                        refund.originalCapturedAmount(), refund.originalFinishedAtMillis(), stored)
                : refund;
    }

    private void changeSettings() {
        String name = PARTICIPANTS.get(random.nextInt(PARTICIPANTS.size()));
        Settings settings = shards.getLast().getSettings();
        switch (random.nextInt(10)) {
            case 0 -> putParticipant(name, name.equals("gamma") || random.nextInt(3) == 0);
            case 1 -> submitWrite(Principal.OPERATOR, new CreateToken(name, createTokenHash()));
            case 2 -> settings.tokens().values().stream()
                    .filter(token -> token.participantId() == settings.participants().get(name).id())
                    .findFirst()
                    .ifPresent(token -> {
                        submitWrite(Principal.OPERATOR, new RevokeToken(name, token.tokenId()));
                        submitWrite(Principal.OPERATOR, new CreateToken(name, createTokenHash()));
                    });
            case 3 -> submitWrite(Principal.OPERATOR, new PutFee(
                    getCurrency(selectAccount()), new Settings.FeeSchedule(random.nextInt(5), random.nextInt(300))));
            case 4 -> submitWrite(Principal.OPERATOR, new PutRetention(
                    24 + random.nextInt(48), 0, random.nextBoolean() ? Patch.ofAbsent() : Patch.of(2_400), Retention.DEFAULT));
            case 5, 6, 7, 8 -> submitWrite(Principal.OPERATOR, new PutParticipant(name, Patch.ofAbsent(),
                    Patch.of(random.nextBoolean() ? null : new Quotas(10 + random.nextInt(40), 5 + random.nextInt(80))), "unused"));
            default -> submitWrite(Principal.OPERATOR, new PutProperty(
                    "example", random.nextInt(4) == 0 ? "stale" : settings.properties().get("example"), "value-" + requestCount));
        }
    }

    private void putParticipant(String name, boolean withEndpoint) {
        submitWrite(Principal.OPERATOR, new PutParticipant(
                name, Patch.of(withEndpoint ? "https://" + name + ".example/approve" : null), Patch.ofAbsent(), "secret-" + requestCount));
    }

    private Optional<Response.Transfer> selectTransfer(Predicate<Response.Transfer> filter) {
        List<Response.Transfer> matches = transfers.values().stream().filter(filter).toList();
        return matches.isEmpty() ? Optional.empty() : Optional.of(matches.get(random.nextInt(matches.size())));
    }

    /** Returns mostly a token of the account's participant, and rarely one of another participant or a revoked one. */
    private Principal selectPrincipal(long account) {
        if (random.nextInt(40) == 0) {
            return new Principal(1 + random.nextInt(4), 2 * (1 + random.nextInt(4)));
        }
        int participantId = accounts.containsKey(account) ? accounts.get(account).participantId() : 0;
        return shards.getLast().getSettings().tokens().values().stream()
                .filter(token -> token.participantId() == participantId)
                .findFirst()
                .orElse(Principal.OPERATOR);
    }

    private String createTokenHash() {
        byte[] hash = new byte[32];
        random.nextBytes(hash);
        return HEX.formatHex(hash);
    }

    private String createKey() {
        return switch (random.nextInt(24)) {
            case 0, 1, 6, 7 -> new UUID(random.nextLong(), random.nextLong()).toString();
            case 2 -> new UUID(random.nextLong(), random.nextLong()).toString().toUpperCase(Locale.ROOT);
            case 3 -> "\"order-" + requestCount + "\"";
            case 4 -> "order-" + requestCount + " ";
            case 5 -> "\u00fcberweisung-\ud83d\udcb6-" + requestCount;
            default -> "order-" + requestCount;
        };
    }

    private void submitWrite(Principal principal, Request write) {
        Shard shard = shards.get(write.getShard(SHARDING));
        submissions.put(++requestCount, new Submission(principal, write));
        boolean fromEndpoint = write instanceof SubmitVerdict && random.nextBoolean();
        shard.builder.addWrite(fromEndpoint ? CommandSink.NO_ORIGIN : shard.index, requestCount, principal,
                write instanceof CreateRefund refund ? addRefundTotal(refund) : write);
    }

    private static void checkCoverage(Map<String, Integer> coverage) {
        List<String> required = new ArrayList<>(List.of("partial capture", "refund of a refund", "refund total from history", "shrunk tables",
                "snapshot with cancel notices", "snapshot after resumption with loss=true", "snapshot after resumption with loss=false",
                "message after suspension",
                "snapshot with debitMissing=true", "snapshot with debitMissing=false", "reused credit", "problem QUOTA_EXCEEDED",
                "no room for open sagas", "no room for accounts", "no room for history", "no room for recent refunds"));
        Arrays.stream(Reason.values()).forEach(reason -> required.add("reason " + reason));
        Arrays.stream(Step.Name.values()).forEach(name -> required.add("step " + name));
        Arrays.stream(TransferState.values()).forEach(state -> required.add("state " + state));
        Arrays.stream(TransferKind.values()).forEach(kind -> required.add("completed " + kind));
        List.of("RETRY", "CUT", "TIMERS").forEach(type -> required.add("command " + type));
        List.of("APPROVING", "HELD", "CREDITING").forEach(state -> required.add("snapshot with " + state));
        for (Class<?> parent : List.of(Message.class, ChannelControl.class)) {
            Arrays.stream(parent.getPermittedSubclasses()).forEach(type -> required.add("snapshot after " + type.getSimpleName()));
        }
        Operations.ALL.stream().filter(spec -> spec.workClass().isWrite()).forEach(spec -> required.add("write " + spec));
        coverage.forEach((item, count) -> System.out.println(count + "\t" + item));
        required.removeAll(coverage.keySet());
        if (!required.isEmpty()) {
            throw new IllegalStateException("the runs do not cover " + required);
        }
    }

    private void writeTranscripts(String runName, ZipOutputStream output) throws IOException {
        for (Shard shard : shards) {
            ZipEntry entry = new ZipEntry(runName + "/shard-" + shard.index + ".txt");
            entry.setTimeLocal(java.time.LocalDateTime.of(2000, 1, 1, 0, 0));
            output.putNextEntry(entry);
            output.write(shard.transcript.toString().getBytes(StandardCharsets.US_ASCII));
        }
    }

    /** A history in memory that assigns offsets as HistoryLog does, and writes a line for each record. */
    private static class RecordingHistory implements HistoryWriter, HistoryReader {
        private record StoredRecord(Long keyHash, byte[] content) {}

        final StringBuilder transcript = new StringBuilder();
        private final TreeMap<Long, StoredRecord> records = new TreeMap<>();
        private long nextOffset = 1;

        void writeLine(Object... fields) {
            transcript.append(String.join(" ", Arrays.stream(fields).map(String::valueOf).toList())).append('\n');
        }

        static String formatBytes(byte[] bytes) {
            return bytes.length == 0 ? "-" : HEX.formatHex(bytes);
        }

        @Override
        public long appendRecord(ByteWriter record) {
            return storeRecord(null, record);
        }

        @Override
        public long appendIndexed(long keyHash, ByteWriter record) {
            return storeRecord(keyHash, record);
        }

        private long storeRecord(Long keyHash, ByteWriter record) {
            long offset = nextOffset;
            ByteWriter header = new ByteWriter();
            header.writeVarLong(2L * record.size() + (keyHash == null ? 0 : 1));
            nextOffset += header.size() + (keyHash == null ? 0 : Long.BYTES) + record.size();
            records.put(offset, new StoredRecord(keyHash, record.toByteArray()));
            writeLine("record", offset, keyHash == null ? "-" : HEX.toHexDigits(keyHash), formatBytes(record.toByteArray()));
            return offset;
        }

        @Override
        public long getNextOffset() {
            return nextOffset;
        }

        @Override
        public long getEndOffset() {
            return nextOffset;
        }

        @Override
        public ByteReader readRecord(long offset) {
            return records.containsKey(offset) ? new ByteReader(records.get(offset).content()) : null;
        }

        @Override
        public List<IndexedRecord> findByKeyHash(long keyHash) {
            return records.reversed().values().stream()
                    .filter(stored -> Objects.equals(stored.keyHash(), keyHash))
                    .map(stored -> new IndexedRecord(keyHash, new ByteReader(stored.content())))
                    .toList();
        }

        @Override
        public void visitRecords(long minOffset, RecordVisitor visitor) {
            for (StoredRecord stored : records.tailMap(minOffset).values()) {
                boolean indexed = stored.keyHash() != null;
                if (!visitor.visitRecord(indexed, indexed ? stored.keyHash() : 0, new ByteReader(stored.content()))) {
                    return;
                }
            }
        }

        @Override
        public Scan scanIndexed(long offset, int limit) {
            throw new UnsupportedOperationException("the generator reads no events");
        }

        @Override
        public int computeChecksumBefore(long offset) {
            throw new UnsupportedOperationException("the generator reads no events");
        }
    }

    /** The replica of a shard in the site whose index is {@code index}. */
    private final class Shard extends RecordingHistory implements ApplyObserver {
        final int index;
        final ChannelState channels = new ChannelState(SHARDING.getGroupCount());
        final ReplicatedStateMachine machine;
        final ShardState state;
        final EntryApplier applier;
        final EntryBuilder builder = new EntryBuilder();
        final List<LoggedEntry> log = new ArrayList<>();
        final Set<Long> appliedRequestIds = new TreeSet<>();
        /** A recovery rebuilds it, so it omits what only lost entries covered. */
        final List<String> coverage = new ArrayList<>();
        /** The types of the messages and channel controls of the current entry. */
        final Set<String> events = new TreeSet<>();
        final Map<String, Integer> eventCounts = new HashMap<>();
        long term;
        int leaderSite;

        Shard(int index) {
            this.index = index;
            machine = PaymentProtocol.INSTANCE.createMachine(new MachineConfig(index, SHARDING, KEY_HASH_SEED), this, this::handleEffect);
            state = new ShardState(LogPosition.INITIAL, channels, machine);
            applier = new EntryApplier(PaymentProtocol.INSTANCE, FeatureLevelConfig.DEFAULT, index, index, state, this);
            writeLine("shard", index, SHARDING.shardCount(), KEY_HASH_SEED);
        }

        long selectEpoch() {
            return random.nextInt(12) == 0 ? term - 1 : term;
        }

        Settings getSettings() {
            return (Settings) machine.getSettings();
        }

        List<ApprovalTask> listCancelNotices() {
            return machine.listEndpointCalls().stream().map(ApprovalTask.class::cast).filter(ApprovalTask::cancel).toList();
        }

        List<Losses.Transfer> listLosses() {
            return ((Response.Audit) executeRead(new GetAudit(true))).losses().transfers();
        }

        Response executeRead(Request read) {
            ApplyResult result = machine.executeRead(Principal.OPERATOR, read);
            while (result instanceof ApplyResult.Deferred deferred) {
                result = deferred.task().apply(this);
                if (result instanceof ApplyResult.Ready(Response.RefundTotal total) && total.amount() > 0) {
                    coverage.add("refund total from history");
                }
            }
            return (Response) ((ApplyResult.Ready) result).response();
        }

        void startTerm(long newTerm) {
            term = newTerm;
            leaderSite = random.nextInt(5);
            applyPayload(new byte[0]);
        }

        /** Logs the steps of ReconciliationDriver. An attempt may end after its findings, as it does when the owner changes. */
        void reconcileChannels() {
            for (Shard peer : shards) {
                ChannelPosition local = channels.getSuspensions().getPosition(peer.index);
                ChannelPosition remote = peer.channels.getSuspensions().getPosition(index);
                if (remote.generation() > local.peerGeneration()) {
                    addControl(new ChannelControl.Suspend(peer.index, remote.generation(), remote.divergenceMillis()));
                } else if (isSuspended(peer) && local.matchesGenerations(remote)) {
                    if (local.showsLoss(remote)) {
                        addFindings(peer, local, Math.min(local.divergenceMillis(), remote.divergenceMillis()));
                    }
                    if (random.nextInt(3) > 0) {
                        addControl(new ChannelControl.Resume(peer.index, local, remote, peer.channels.getCutNumber()));
                        events.add("resumption with loss=" + local.showsLoss(remote));
                    }
                }
            }
        }

        private void addFindings(Shard peer, ChannelPosition local, long divergenceMillis) {
            ChannelReconciler reconciler = machine.getChannelReconciler();
            for (long startMillis = reconciler.selectStartMillis(peer.index, divergenceMillis); startMillis != ChannelReconciler.END_OF_TIME; ) {
                byte[] description = peer.machine.getChannelReconciler().describeEffects(index, startMillis).apply(peer).get();
                ChannelReconciler.Comparison comparison = reconciler.compareEffects(peer.index, startMillis, description).apply(this);
                addControl(new ChannelControl.Findings(peer.index, local, comparison.findings()));
                startMillis = comparison.endMillis();
            }
        }

        private void addControl(ChannelControl control) {
            ByteWriter encoded = new ByteWriter();
            control.writeTo(encoded);
            builder.addChannelControl(new ByteReader(encoded.toByteArray()));
            events.add(control.getClass().getSimpleName());
        }

        private boolean isSuspended(Shard peer) {
            return channels.getSuspensions().isSuspended(peer.index);
        }

        void commitEntry(boolean deliverAll) {
            for (Shard source : shards) {
                MessageQueue outbox = source.channels.getOutboxes().loadQueue(index);
                long sequence = channels.getAppliedSequence(source.index) + 1;
                boolean deliverable = sequence > outbox.getTrimmedSequence() && (!source.isSuspended(this) || isSuspended(source));
                for (; deliverable && sequence <= outbox.getLastSequence() && (deliverAll || random.nextInt(16) > 0); sequence++) {
                    builder.addMessage(source.index, sequence, outbox.get(sequence));
                    if (isSuspended(source)) {
                        coverage.add("message after suspension");
                    }
                }
            }
            if (!builder.isEmpty()) {
                applyPayload(builder.takePayload());
            }
        }

        private void applyPayload(byte[] payload) {
            // The shards' clocks differ, so a credit can have an earlier time than its hold.
            applyEntry(new LogEntry(term, state.getPosition().index() + 1, timeMillis + 35L * index, leaderSite, payload));
        }

        void applyEntry(LogEntry entry) {
            log.add(new LoggedEntry(entry, Set.copyOf(events)));
            writeLine("entry", entry.index(), entry.term(), entry.timeMillis(), entry.leaderSite(), formatBytes(entry.payload()));
            applier.applyEntry(entry);
            // A snapshot after each type of message has the state that awaits its answer, such as a recall in progress.
            events.removeIf(event -> eventCounts.merge(event, 1, Integer::sum) != 2);
            events.forEach(event -> coverage.add("snapshot after " + event));
            if (entry.index() % SNAPSHOT_INTERVAL == 0 || !events.isEmpty()) {
                writeSnapshot();
            }
            events.clear();
        }

        void writeSnapshot() {
            List<Object> fields = new ArrayList<>(List.of("snapshot", getNextOffset()));
            state.takeSnapshot().writeChunks(chunk -> fields.add(formatBytes(chunk.toByteArray())));
            writeLine(fields.toArray());
            transfers.values().stream()
                    .filter(transfer -> transfer.id().shard() == index && !transfer.state().isTerminal())
                    .map(Response.Transfer::state)
                    .distinct()
                    .forEach(open -> coverage.add("snapshot with " + open));
            if (!listCancelNotices().isEmpty()) {
                coverage.add("snapshot with cancel notices");
            }
            listLosses().stream()
                    .map(Losses.Transfer::debitMissing)
                    .distinct()
                    .forEach(debitMissing -> coverage.add("snapshot with debitMissing=" + debitMissing));
        }

        private void handleEffect(Effect effect) {
            switch (effect) {
                case Effect.SendMessage(int destination, ByteWriter payload) -> sendMessage(destination, payload);
                case Effect.NotifyWaiter notification -> recordResponse(notification.response().get());
                case Effect.CallEndpoint _ -> {}
            }
        }

        /** Appends to the outbox as ShardReplica does. */
        private void sendMessage(int destination, ByteWriter payload) {
            ByteWriter marker = machine.getFeatureLevel() == FeatureLevel.LEVEL_1
                    ? null
                    : channels.appendEpochMarker(destination, state.getPosition().term());
            if (marker != null) {
                writeMessage(destination, marker);
            }
            writeMessage(destination, channels.appendMessage(destination, payload));
            Message message = MessageCodec.readMessage(new ByteReader(payload.toByteArray()));
            events.add(message.getClass().getSimpleName());
            if (message instanceof Message.StepRequest request) {
                events.add("request of " + request.step());
            }
        }

        private void writeMessage(int destination, ByteWriter content) {
            ByteReader reader = new ByteReader(content.toByteArray());
            ChannelState.Header header = ChannelState.Header.readFrom(reader);
            writeLine("message", destination, channels.getOutboxes().getLastSequence(destination), header.acknowledgedSequence(),
                    header.cutNumber(), formatBytes(Arrays.copyOfRange(content.toByteArray(), reader.getPosition(), content.size())));
        }

        @Override
        public void onWriteApplied(long requestId, MachineRequest write, ApplyResult result) {
            coverage.add("write " + ((Request) write).getSpec());
            if (result != null) {
                appliedRequestIds.add(requestId);
            }
            if (result instanceof ApplyResult.Resubmit && submissions.containsKey(requestId)) {
                resubmissions.add(submissions.get(requestId));
            } else if (result instanceof ApplyResult.Ready(MachineResponse response)) {
                recordResponse(response);
            } else if (write instanceof Request.KeyedWrite keyed
                    && executeRead(new FindTransfer(keyed.account(), keyed.key(), true)) instanceof Response.Transfer transfer) {
                recordTransfer(transfer);
            }
        }

        private void recordResponse(MachineResponse response) {
            switch (response) {
                case Response.Account account -> accounts.put(account.id(), account);
                case Response.Transfer transfer -> recordTransfer(transfer);
                case Response.Problem problem when problem.code() == ErrorCode.CAPACITY_EXCEEDED ->
                    coverage.add(problem.detail().replaceAll(".*(no room for) more (.*) of this participant.*", "$1 $2"));
                case Response.Problem problem -> coverage.add("problem " + problem.code());
                default -> {}
            }
        }

        private void recordTransfer(Response.Transfer transfer) {
            if (transfer.equals(transfers.put(transfer.id(), transfer))) {
                return;
            }
            coverage.add("state " + transfer.state());
            coverage.add("reason " + transfer.reason());
            transfer.steps().forEach(step -> coverage.add("step " + step.name()));
            if (transfer.state() != TransferState.COMPLETED) {
                return;
            }
            coverage.add("completed " + transfer.kind());
            if (transfer.capturedAmount() < transfer.amount()) {
                coverage.add("partial capture");
            }
            if (transfers.get(transfer.refundOf()) instanceof Response.Transfer original && original.kind() == TransferKind.REFUND) {
                coverage.add("refund of a refund");
            }
            // The clocks of two shards differ by less than 100 ms.
            long startMillis = transfer.steps().getFirst().timeMillis();
            if (transfer.steps().stream().anyMatch(step -> step.name() == Step.Name.CREDIT && step.timeMillis() < startMillis - 100)) {
                coverage.add("reused credit");
            }
        }

        @Override
        public void onRetryApplied(long requestId) {}

        @Override
        public void onChannelsResumed(int peerShard) {}

        @Override
        public void onCuts(long firstCutNumber, long lastCutNumber) {}
    }
}
