package io.sagaledger.shard;

import io.sagaledger.codec.*;
import io.sagaledger.consensus.*;
import io.sagaledger.protocol.*;
import io.sagaledger.saga.*;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.*;
import java.util.*;
import java.util.function.Predicate;
import java.util.zip.*;

/**
 * Writes level1-replay.zip from a seeded run of three shards and the control shard. It compiles only against the level 1 release; see
 * docs/storage-format.md for the command and the line format.
 */
final class ReplayFixtureGenerator {
    private static final Sharding SHARDING = new Sharding(3);
    private static final long KEY_HASH_SEED = 0x5a6a1ed6e7L;
    private static final long MAX_AMOUNT = (1L << 53) - 1;
    private static final long DAY_MILLIS = 86_400_000;
    private static final int STEP_COUNT = 2_400;
    private static final int SNAPSHOT_INTERVAL = 45;
    private static final int ACCOUNT_COUNT = 48;
    private static final List<String> PARTICIPANTS = List.of("alpha", "beta", "gamma", "delta");
    private static final HexFormat HEX = HexFormat.of();

    private record Submission(Principal principal, Request.Write write) {}

    private final Random random = new Random(1);
    private final List<Shard> shards = new ArrayList<>();
    private final Map<TransferId, Response.Transfer> transfers = new LinkedHashMap<>();
    private final Map<Long, Response.Account> accounts = new HashMap<>();
    private final Map<Long, Submission> submissions = new HashMap<>();
    private final ArrayDeque<Submission> resubmissions = new ArrayDeque<>();
    private final Map<String, Integer> coverage = new TreeMap<>();
    private long timeMillis = 1_790_000_000_000L;
    private long requestCount;
    private long cutNumber;

    public static void main(String[] arguments) throws IOException {
        ReplayFixtureGenerator generator = new ReplayFixtureGenerator();
        generator.runWorkload();
        generator.checkCoverage();
        generator.writeArchive(Path.of(arguments[0]));
    }

    private void runWorkload() {
        for (int shard = 0; shard < SHARDING.getGroupCount(); shard++) {
            shards.add(new Shard(shard));
        }
        for (String name : PARTICIPANTS) {
            putParticipant(name, name.equals("gamma") || name.equals("delta"));
            submitWrite(Principal.OPERATOR, new Request.CreateToken(name, createTokenHash()));
        }
        submitWrite(Principal.OPERATOR, new Request.PutFee("EUR", new Settings.FeeSchedule(2, 150)));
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
            if (random.nextInt(70) == 0) {
                shard.startTerm();
            }
            shard.commitEntry(false);
        }
        shards.forEach(Shard::writeSnapshot);
    }

    private void submitRandomCommand() {
        int choice = random.nextInt(100);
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
            submitWrite(Principal.OPERATOR, new Request.Deposit(account, createKey(), generateAmount(account)));
        } else if (choice < 75) {
            submitWrite(Principal.OPERATOR, new Request.Withdraw(account, createKey(), generateAmount(account)));
        } else if (choice < 78) {
            long largeAccount = 8L * (1 + random.nextInt(ACCOUNT_COUNT / 8));
            long amount = generateAmount(largeAccount);
            submitWrite(Principal.OPERATOR, random.nextInt(3) == 0
                    ? new Request.Withdraw(largeAccount, createKey(), amount)
                    : new Request.Deposit(largeAccount, createKey(), amount));
        } else if (choice < 83) {
            updateAccount(account);
        } else if (choice < 84) {
            createAccount(account);
        } else if (choice < 86) {
            changeSettings();
        } else if (choice < 87) {
            shard.builder.addRetry(random.nextInt(5), ++requestCount);
            countCoverage("command RETRY");
        } else if (choice < 88) {
            shard.builder.addCut(++cutNumber);
            countCoverage("command CUT");
        } else if (choice < 92) {
            shard.builder.addExpiry(shard.selectEpoch(), 1 + random.nextInt(6));
            countCoverage("command EXPIRY");
        } else if (choice < 95) {
            shard.state.getMachine().listApprovalTasks().stream().filter(ApprovalTask::cancel).limit(2).forEach(task -> {
                shard.builder.addCancelDelivered(shard.selectEpoch(), task.id());
                countCoverage("command CANCEL_DELIVERED");
            });
        } else if (!resubmissions.isEmpty()) {
            Submission submission = resubmissions.removeLast();
            submitWrite(submission.principal(), submission.write());
        }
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
                    new Request.CreateAccount(account, getCurrency(account), participant, openingBalance, generateLimits()));
        }
    }

    private void updateAccount(long account) {
        int choice = random.nextInt(10);
        AccountStatus status = choice == 0 ? AccountStatus.CLOSED : choice < 3 ? AccountStatus.FROZEN : choice < 9 ? AccountStatus.OPEN : null;
        Limits limits = status == null || random.nextInt(4) == 0 ? generateLimits() : null;
        submitWrite(random.nextBoolean() ? Principal.OPERATOR : selectPrincipal(account), new Request.UpdateAccount(account, status, limits));
    }

    private void createTransfer(boolean hold) {
        long payer = selectAccount();
        long payee = getCurrency(payer).equals("XAU") ? 8L * (1 + random.nextInt(6)) : selectAccount();
        long timeoutMillis = hold && random.nextInt(3) == 0 ? 90 * DAY_MILLIS : 500 + random.nextInt(10_000);
        String reference = random.nextInt(4) == 0 ? "Rechnung \u2116" + requestCount : null;
        if (payer != payee) {
            submitWrite(selectPrincipal(payer), new Request.CreateTransfer(
                    payer, createKey(), payee, generateAmount(payer), timeoutMillis, reference, hold, random.nextBoolean()));
        }
    }

    private void decideHold() {
        boolean anyState = random.nextInt(8) == 0;
        selectTransfer(transfer -> anyState || transfer.state() == TransferState.HELD).ifPresent(hold -> submitWrite(
                selectPrincipal(hold.payee()),
                switch (random.nextInt(4)) {
                    case 0 -> new Request.RejectHold(hold.id());
                    case 1 -> new Request.AcceptHold(hold.id(), 0);
                    default -> new Request.AcceptHold(hold.id(), 1 + random.nextLong(hold.amount() * 11 / 10 + 1));
                }));
    }

    private void submitVerdict() {
        selectTransfer(transfer -> transfer.state() == TransferState.APPROVING).ifPresent(transfer -> submitWrite(
                selectPrincipal(transfer.payer()),
                new Request.SubmitVerdict(transfer.id(), random.nextInt(5) > 0, shards.get(transfer.id().shard()).selectEpoch())));
    }

    /** Prefers few originals, so that several refunds share one counter. */
    private void createRefund() {
        selectTransfer(transfer -> transfer.state() == TransferState.COMPLETED
                        && (transfer.kind() == TransferKind.TRANSFER || transfer.kind() == TransferKind.HOLD)
                        && transfer.id().sequence() % 4 == 0)
                .ifPresent(original -> submitWrite(selectPrincipal(original.payee()), new Request.CreateRefund(
                        original.payee(), createKey(), original.payer(), 1 + random.nextLong(original.capturedAmount()),
                        original.id(), original.capturedAmount(), original.steps().getLast().timeMillis())));
    }

    private void changeSettings() {
        String name = PARTICIPANTS.get(random.nextInt(PARTICIPANTS.size()));
        Settings settings = shards.getLast().state.getMachine().getSettings();
        switch (random.nextInt(5)) {
            case 0 -> putParticipant(name, name.equals("gamma") || random.nextInt(3) == 0);
            case 1 -> submitWrite(Principal.OPERATOR, new Request.CreateToken(name, createTokenHash()));
            case 2 -> settings.tokens().values().stream()
                    .filter(token -> token.participantId() == settings.participants().get(name).id())
                    .findFirst()
                    .ifPresent(token -> {
                        submitWrite(Principal.OPERATOR, new Request.RevokeToken(name, token.tokenId()));
                        submitWrite(Principal.OPERATOR, new Request.CreateToken(name, createTokenHash()));
                    });
            case 3 -> submitWrite(Principal.OPERATOR, new Request.PutFee(
                    getCurrency(selectAccount()), new Settings.FeeSchedule(random.nextInt(5), random.nextInt(300))));
            default -> submitWrite(Principal.OPERATOR, new Request.PutProperty(
                    "example", random.nextInt(4) == 0 ? "stale" : settings.properties().get("example"), "value-" + requestCount));
        }
    }

    private void putParticipant(String name, boolean withEndpoint) {
        submitWrite(Principal.OPERATOR, new Request.PutParticipant(
                name, withEndpoint ? "https://" + name + ".example/approve" : null, "secret-" + requestCount));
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
        return shards.getLast().state.getMachine().getSettings().tokens().values().stream()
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
        return switch (random.nextInt(8)) {
            case 0, 1 -> new UUID(random.nextLong(), random.nextLong()).toString();
            case 2 -> new UUID(random.nextLong(), random.nextLong()).toString().toUpperCase(Locale.ROOT);
            case 3 -> "\"order-" + requestCount + "\"";
            case 4 -> "order-" + requestCount + " ";
            case 5 -> "\u00fcberweisung-\ud83d\udcb6-" + requestCount;
            default -> "order-" + requestCount;
        };
    }

    private void submitWrite(Principal principal, Request.Write write) {
        int shard = switch (write) {
            case Request.ForAccount request -> SHARDING.getShard(request.account());
            case Request.ForTransfer request -> request.id().shard();
            default -> SHARDING.getControlShard();
        };
        submissions.put(++requestCount, new Submission(principal, write));
        boolean fromEndpoint = write instanceof Request.SubmitVerdict && random.nextBoolean();
        int originSite = fromEndpoint ? EntryBuilder.NO_ORIGIN : shards.get(shard).localSite;
        shards.get(shard).builder.addWrite(originSite, requestCount, principal, write);
        countCoverage("write " + write.getClass().getSimpleName());
    }

    private void countCoverage(String item) {
        coverage.merge(item, 1, Integer::sum);
    }

    private void checkCoverage() {
        List<String> required = new ArrayList<>(List.of("partial capture", "refund with fee", "snapshot with cancel notices"));
        Arrays.stream(Reason.values()).forEach(reason -> required.add("reason " + reason));
        Arrays.stream(TransferState.values()).forEach(state -> required.add("state " + state));
        Arrays.stream(TransferKind.values()).forEach(kind -> required.add("completed " + kind));
        List.of("RETRY", "CUT", "EXPIRY", "CANCEL_DELIVERED").forEach(type -> required.add("command " + type));
        List.of("APPROVING", "HELD", "CREDITING").forEach(state -> required.add("snapshot with " + state));
        for (int tag = 1; tag <= 8; tag++) {
            required.add("message " + tag);
            required.add("snapshot after message " + tag);
        }
        for (Class<?> parent : List.of(Request.Write.class, Request.KeyedWrite.class, Request.SettingsWrite.class)) {
            Arrays.stream(parent.getPermittedSubclasses()).filter(Class::isRecord).forEach(type -> required.add("write " + type.getSimpleName()));
        }
        coverage.forEach((item, count) -> System.out.println(count + "\t" + item));
        required.removeAll(coverage.keySet());
        if (!required.isEmpty()) {
            throw new IllegalStateException("the run does not cover " + required);
        }
    }

    private void writeArchive(Path archive) throws IOException {
        try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(archive))) {
            output.setLevel(Deflater.BEST_COMPRESSION);
            for (Shard shard : shards) {
                ZipEntry entry = new ZipEntry("shard-" + shard.index + ".txt");
                entry.setTimeLocal(java.time.LocalDateTime.of(2000, 1, 1, 0, 0));
                output.putNextEntry(entry);
                output.write(shard.transcript.toString().getBytes(StandardCharsets.US_ASCII));
            }
        }
    }

    private final class Shard implements ApplyObserver, HistoryWriter {
        final int index;
        final int localSite;
        final ShardState state;
        final EntryBuilder builder = new EntryBuilder();
        final StringBuilder transcript = new StringBuilder();
        final List<ArrayDeque<ChannelMessage>> inboxes = new ArrayList<>();
        final Map<Integer, Integer> snapshotCountsByTag = new HashMap<>();
        final Set<Integer> sentTags = new HashSet<>();
        long nextOffset = 1;
        long term;
        int leaderSite;

        Shard(int index) {
            this.index = index;
            localSite = index;
            SagaMachine machine = SagaMachines.create(new SagaConfig(index, SHARDING, KEY_HASH_SEED), this, this);
            state = new ShardState(LogPosition.INITIAL, new ChannelState(SHARDING.getGroupCount()), machine);
            for (int source = 0; source < SHARDING.getGroupCount(); source++) {
                inboxes.add(new ArrayDeque<>());
            }
            writeLine("shard", index, SHARDING.shardCount(), KEY_HASH_SEED);
            startTerm();
        }

        long selectEpoch() {
            return random.nextInt(12) == 0 ? term - 1 : term;
        }

        void startTerm() {
            term += 1 + random.nextInt(2);
            leaderSite = random.nextInt(5);
            applyEntry(new byte[0]);
        }

        void commitEntry(boolean deliverAll) {
            for (ArrayDeque<ChannelMessage> inbox : inboxes) {
                while (!inbox.isEmpty() && (deliverAll || random.nextInt(8) > 0)) {
                    builder.addChannelMessage(inbox.remove());
                }
            }
            if (builder.size() > 0) {
                applyEntry(builder.takePayload());
            }
        }

        private void applyEntry(byte[] payload) {
            long entryIndex = state.getPosition().index() + 1;
            // The shards' clocks differ, so a credit can have an earlier time than its hold.
            long entryTimeMillis = timeMillis + 35L * index;
            writeLine("entry", entryIndex, term, entryTimeMillis, leaderSite, payload.length == 0 ? "-" : HEX.formatHex(payload));
            sentTags.clear();
            state.applyEntry(new LogEntry(term, entryIndex, entryTimeMillis, leaderSite, payload), localSite, this);
            // A snapshot after each type of message has the state that awaits its answer, such as a recall in progress.
            sentTags.removeIf(tag -> snapshotCountsByTag.merge(tag, 1, Integer::sum) != 3);
            sentTags.forEach(tag -> countCoverage("snapshot after message " + tag));
            if (entryIndex % SNAPSHOT_INTERVAL == 0 || !sentTags.isEmpty()) {
                writeSnapshot();
            }
        }

        void writeSnapshot() {
            List<Object> fields = new ArrayList<>(List.of("snapshot", nextOffset));
            state.takeSnapshot().writeChunks(chunk -> fields.add(chunk.size() == 0 ? "-" : HEX.formatHex(chunk.toByteArray())));
            writeLine(fields.toArray());
            transfers.values().stream()
                    .filter(transfer -> transfer.id().shard() == index && !transfer.state().isTerminal())
                    .map(Response.Transfer::state)
                    .distinct()
                    .forEach(open -> countCoverage("snapshot with " + open));
            if (state.getMachine().listApprovalTasks().stream().anyMatch(ApprovalTask::cancel)) {
                countCoverage("snapshot with cancel notices");
            }
        }

        private void writeLine(Object... fields) {
            transcript.append(String.join(" ", Arrays.stream(fields).map(String::valueOf).toList())).append('\n');
        }

        @Override
        public long appendRecord(ByteWriter record) {
            return storeRecord("-", 2L * record.size(), record);
        }

        @Override
        public long appendIndexed(long keyHash, ByteWriter record) {
            long offset = storeRecord(HEX.toHexDigits(keyHash), 2L * record.size() + 1, record);
            nextOffset += Long.BYTES;
            return offset;
        }

        /** Assigns offsets as HistoryLog does. */
        private long storeRecord(String keyHash, long headerValue, ByteWriter record) {
            long offset = nextOffset;
            ByteWriter header = new ByteWriter();
            header.writeVarLong(headerValue);
            nextOffset += header.size() + record.size();
            writeLine("record", offset, keyHash, HEX.formatHex(record.toByteArray()));
            return offset;
        }

        @Override
        public long getNextOffset() {
            return nextOffset;
        }

        @Override
        public void sendMessage(int destination, ByteWriter payload) {
            byte[] content = state.getChannels().appendMessage(destination, payload).toByteArray();
            long sequence = state.getChannels().getOutboxes().getLastSequence(destination);
            shards.get(destination).inboxes.get(index).add(new ChannelMessage(index, sequence, new ByteReader(content)));
            ChannelState.Header header = ChannelState.Header.readFrom(new ByteReader(content));
            writeLine("message", destination, sequence, header.acknowledgedSequence(), header.cutNumber(), HEX.formatHex(payload.toByteArray()));
            sentTags.add((int) payload.getArray()[0]);
            countCoverage("message " + payload.getArray()[0]);
        }

        @Override
        public void onWriteApplied(long requestId, Request.Write write, Answer answer) {
            switch (answer) {
                case Answer.Retry _ -> resubmissions.add(submissions.get(requestId));
                case Answer.Ready(Response.Account account) -> accounts.put(account.id(), account);
                case Answer.Ready(Response.Transfer transfer) -> onTransferChanged(transfer);
                case Answer.Ready(Response.Problem problem) -> countCoverage("problem " + problem.code());
                case null, default -> {}
            }
        }

        @Override
        public void onTransferChanged(Response.Transfer transfer) {
            if (transfer.equals(transfers.put(transfer.id(), transfer))) {
                return;
            }
            countCoverage("state " + transfer.state());
            if (transfer.reason() != null) {
                countCoverage("reason " + transfer.reason());
            }
            if (transfer.state() == TransferState.COMPLETED) {
                countCoverage("completed " + transfer.kind());
                if (transfer.capturedAmount() < transfer.amount()) {
                    countCoverage("partial capture");
                }
                if (transfer.kind() == TransferKind.REFUND && transfer.fee() > 0) {
                    countCoverage("refund with fee");
                }
            }
        }

        @Override
        public boolean isWatched(long sequence) {
            return true;
        }

        @Override
        public boolean isOwner() {
            return false;
        }

        @Override
        public void onApprovalTask(ApprovalTask task) {}

        @Override
        public void onRetryApplied(long requestId) {}

        @Override
        public void onCuts(long firstCutNumber, long lastCutNumber) {}
    }
}
