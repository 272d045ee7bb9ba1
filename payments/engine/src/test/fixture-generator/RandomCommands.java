package io.sagaledger.engine.replay;

import io.sagaledger.model.operation.transfer.FindTransfer;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.model.operation.group.GetTransferGroup;
import io.sagaledger.model.operation.group.RetryLeg;
import io.sagaledger.model.GroupMembership;
import io.sagaledger.model.TransferId;
import static io.sagaledger.engine.replay.RecordedCluster.SHARDING;

import java.util.ArrayList;
import java.util.Map;
import io.sagaledger.model.operation.transfer.VoidHold;
import io.sagaledger.model.operation.settings.UpdateParticipant;
import io.sagaledger.model.operation.settings.RotateSigningSecret;
import io.sagaledger.model.operation.settings.RetireSigningSecrets;
import io.sagaledger.model.operation.settings.RegisterCurrency;
import io.sagaledger.model.operation.settings.RevokeOperatorToken;
import io.sagaledger.model.operation.settings.CreateOperatorToken;
import io.sagaledger.model.operation.loss.EndLossBooking;
import io.sagaledger.model.operation.loss.BookLoss;
import io.sagaledger.model.operation.loss.BeginLossBooking;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.model.operation.audit.RecordAction;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.Request;
import io.sagaledger.model.ParticipantStatus;
import io.sagaledger.model.ParticipantControls;
import io.sagaledger.model.OperatorRole;
import io.sagaledger.model.OperatorAction;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Quotas;
import io.sagaledger.model.Response;
import io.sagaledger.model.Retention;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.account.Withdraw;
import io.sagaledger.model.operation.cluster.SetCapacity;
import io.sagaledger.model.operation.fee.SweepFees;
import io.sagaledger.model.operation.settings.CreateToken;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.settings.PutProperty;
import io.sagaledger.model.operation.settings.PutRetention;
import io.sagaledger.model.operation.settings.RevokeToken;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.RecordNoticeDelivered;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.model.operation.transfer.ReleaseHolds;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.ShardCapacity;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.function.Predicate;

/** Submits random writes and commands. The order in which it draws random numbers determines the archive. */
final class RandomCommands {
    static final long DAY_MILLIS = 86_400_000;
    static final int ACCOUNT_COUNT = 48;
    static final List<String> PARTICIPANTS = List.of("alpha", "beta", "gamma", "delta");

    private static final long MAX_AMOUNT = (1L << 53) - 1;
    private static final HexFormat HEX = HexFormat.of();

    private final RecordedCluster cluster;
    private final Random random;

    RandomCommands(RecordedCluster cluster, Random random) {
        this.cluster = cluster;
        this.random = random;
    }

    void submitRandomCommand() {
        int choice = random.nextInt(175);
        long account = selectAccount();
        RecordedShard shard = cluster.shards.get(SHARDING.getShard(account));
        if (choice >= 173) {
            submitOvertakenUpdate(account);
        } else if (choice >= 163) {
            retryGroup();
        } else if (choice >= 143) {
            createGroup();
        } else if (choice >= 130) {
            submitVerdict();
        } else if (choice >= 127) {
            changeLevel3Settings();
        } else if (choice >= 125) {
            bookLoss(shard);
        } else if (choice < 20) {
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
            cluster.submitWrite(Principal.OPERATOR, new Deposit(account, createKey(), generateAmount(account)));
        } else if (choice < 75) {
            cluster.submitWrite(Principal.OPERATOR, new Withdraw(account, createKey(), generateAmount(account)));
        } else if (choice < 78) {
            long largeAccount = 8L * (1 + random.nextInt(ACCOUNT_COUNT / 8));
            long amount = generateAmount(largeAccount);
            cluster.submitWrite(Principal.OPERATOR, random.nextInt(3) == 0
                    ? new Withdraw(largeAccount, createKey(), amount)
                    : new Deposit(largeAccount, createKey(), amount));
        } else if (choice < 83) {
            updateAccount(account);
        } else if (choice < 84) {
            createAccount(account);
        } else if (choice < 86) {
            changeSettings();
        } else if (choice < 87) {
            shard.builder.addRetry(random.nextInt(5), ++cluster.requestCount);
            shard.coverage.add("command RETRY");
        } else if (choice < 88) {
            shard.builder.addCut(++cluster.cutNumber);
            shard.coverage.add("command CUT");
        } else if (choice < 92) {
            shard.builder.addTimers(shard.selectEpoch(), 1 + random.nextInt(6));
            shard.coverage.add("command TIMERS");
        } else if (choice < 95) {
            shard.listNotices().stream().limit(2)
                    .forEach(task -> cluster.submitWrite(Principal.OPERATOR, 
                            new RecordNoticeDelivered(shard.index, task.id().sequence(), task.role(), shard.selectEpoch())));
        } else if (choice < 97) {
            cluster.submitWrite(Principal.OPERATOR, new SweepFees(account, createKey(), random.nextInt(4) == 0 ? "EUR" : getCurrency(account)));
        } else if (choice < 99) {
            cluster.submitWrite(Principal.OPERATOR, new SetCapacity(shard.index, generateCapacity(shard)));
        } else if (choice < 100 && random.nextInt(3) == 0) {
            cluster.submitWrite(Principal.OPERATOR, new ReleaseHolds(shard.index, PARTICIPANTS.get(random.nextInt(4)), random.nextInt(2) * 20));
        } else if (choice < 104) {
            cluster.submitWrite(selectPrincipal(account), new CreateAccount(1_000 + cluster.requestCount, "EUR", null, 0, generateLimits()));
        } else if (choice < 112 && !cluster.lostSubmissions.isEmpty()) {
            RecordedCluster.Submission submission = cluster.lostSubmissions.removeFirst();
            cluster.submitWrite(submission.principal(), submission.write());
        } else if (!cluster.resubmissions.isEmpty()) {
            RecordedCluster.Submission submission = cluster.resubmissions.removeLast();
            cluster.submitWrite(submission.principal(), submission.write());
        }
    }

    /** Returns mostly no limit, and otherwise one that is close to the current usage of {@code shard}. */
    private ShardCapacity generateCapacity(RecordedShard shard) {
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
    static String getCurrency(long account) {
        return account % 8 == 0 ? "XAU" : account % 13 == 0 ? "USD" : "EUR";
    }

    long generateAmount(long account) {
        return getCurrency(account).equals("XAU") ? 1 + random.nextLong(MAX_AMOUNT / 3) : 1 + random.nextInt(3_000);
    }

    /** The last two ids are never created. */
    long selectAccount() {
        return 1 + random.nextInt(ACCOUNT_COUNT + 2);
    }

    private Limits generateLimits() {
        return random.nextInt(3) > 0 ? Limits.NONE : new Limits(random.nextInt(2) * 2_500L, random.nextInt(2) * 9_000L);
    }

    void createAccount(long account) {
        if (account <= ACCOUNT_COUNT) {
            String participant = account % 5 == 4 ? null : PARTICIPANTS.get((int) (account % 5));
            long openingBalance = account % 7 == 0 ? 0 : getCurrency(account).equals("XAU") ? MAX_AMOUNT / 16 : 60_000;
            cluster.submitWrite(Principal.OPERATOR,
                    new CreateAccount(account, getCurrency(account), participant, openingBalance, generateLimits()));
        }
    }

    private void updateAccount(long account) {
        int choice = random.nextInt(10);
        AccountStatus status = choice == 0 ? AccountStatus.CLOSED : choice < 3 ? AccountStatus.FROZEN : choice < 9 ? AccountStatus.OPEN : null;
        Limits limits = status == null || random.nextInt(4) == 0 ? generateLimits() : null;
        long expectedVersion = random.nextInt(6) == 0 ? 1 + random.nextInt(3) : UpdateAccount.ANY_VERSION;
        submitFenced(random.nextBoolean() ? Principal.OPERATOR : selectPrincipal(account), new UpdateAccount(account, status, limits, expectedVersion));
    }

    void submitFenced(Principal principal, Request.Fenceable write) {
        long deadlineMillis = cluster.timeMillis + (random.nextInt(10) == 0 ? 0 : FencedWrite.TIMEOUT_MILLIS);
        cluster.submitWrite(principal, random.nextInt(3) == 0 ? write : new FencedWrite(write, deadlineMillis, random.nextBoolean() ? createKey() : null));
    }

    /** The second update reached its node first, and waited there. */
    private void submitOvertakenUpdate(long account) {
        for (long waitMillis : List.of(0L, 2_000L)) {
            var update = new UpdateAccount(account, waitMillis == 0 ? AccountStatus.OPEN : AccountStatus.FROZEN, null, UpdateAccount.ANY_VERSION);
            cluster.submitWrite(Principal.OPERATOR, new FencedWrite(update, cluster.timeMillis + FencedWrite.TIMEOUT_MILLIS, null, waitMillis));
        }
    }

    /** Repeats a creation as the gateway does: it also retries each leg of an ended group that has no record. */
    private void retryGroup() {
        RecordedCluster.Submission submission = cluster.groupsToRetry.poll();
        if (submission == null) {
            return;
        }
        var request = (CreateTransferGroup) submission.write();
        cluster.submitWrite(submission.principal(), request);
        if (cluster.executeRead(new FindTransfer(request.account(), request.key(), true)) instanceof Response.Transfer firstLeg
                && firstLeg.attributes().group() != null
                && cluster.executeRead(new GetTransferGroup(firstLeg.attributes().group().groupId(), false, true)) instanceof Response.GroupStatus status
                && status.state().isTerminal()) {
            for (int index = 0; index < status.legIds().size(); index++) {
                TransferId id = status.legIds().get(index);
                if (id != null && !(cluster.executeRead(new GetTransfer(id, true, false)) instanceof Response.Transfer)) {
                    cluster.submitWrite(submission.principal(), new RetryLeg(id, request.legs().get(index),
                            new GroupMembership(status.id(), index, request.hashLegs()), request.key(), request.reference(), request.metadata()));
                }
            }
        }
    }

    private void createGroup() {
        long firstPayer = selectAccount();
        boolean hasOneParticipant = random.nextBoolean();
        List<GroupLeg> legs = new ArrayList<>();
        for (int legCount = 2 + random.nextInt(3), attempt = 0; legs.size() < legCount && attempt < 100; attempt++) {
            Response.Account payer = cluster.accounts.get(hasOneParticipant ? (firstPayer + 5L * random.nextInt(10)) % 50 : selectAccount());
            long payee = selectAccount();
            if (payer != null && payer.id() != payee && (payer.currency().equals(getCurrency(payee)) || random.nextInt(20) == 0)) {
                legs.add(new GroupLeg(legs.size(), payer.id(), payee, 1 + random.nextInt(2_000), payer.currency(), payer.participantId()));
            }
        }
        if (legs.size() >= CreateTransferGroup.MIN_LEG_COUNT) {
            cluster.submitWrite(hasOneParticipant ? selectPrincipal(legs.getFirst().payer()) : Principal.OPERATOR,
                    new CreateTransferGroup(createKey(), legs, 500 + random.nextInt(10_000), null, generateMetadata()));
        }
    }

    private Metadata generateMetadata() {
        return random.nextInt(4) == 0 ? Metadata.of(Map.of("cart", "c" + cluster.requestCount)) : Metadata.EMPTY;
    }

    private void bookLoss(RecordedShard shard) {
        cluster.bookings.forEach((id, booking) -> {
            cluster.submitWrite(Principal.OPERATOR, new BookLoss(booking.account(), booking.key(), booking.missingAmount()));
            cluster.submitWrite(Principal.OPERATOR, new EndLossBooking(id, booking.key(), random.nextInt(4) > 0));
        });
        cluster.bookings.clear();
        shard.listLosses().stream().limit(1).forEach(loss ->
                cluster.submitWrite(Principal.OPERATOR, new BeginLossBooking(loss.id(), loss.payee(), loss.currency())));
    }

    private void changeLevel3Settings() {
        String name = PARTICIPANTS.get(random.nextInt(PARTICIPANTS.size()));
        switch (random.nextInt(10)) {
            case 0 -> submitFenced(Principal.OPERATOR, new RotateSigningSecret(name, "secret-" + cluster.requestCount));
            case 1 -> submitFenced(Principal.OPERATOR, new RetireSigningSecrets(name));
            case 2 -> submitFenced(Principal.OPERATOR, new RegisterCurrency("PTS", random.nextBoolean()));
            case 3 -> {
                cluster.submitWrite(Principal.OPERATOR, new CreateOperatorToken("auditor", OperatorRole.VIEWER, createTokenHash()));
                int tokenId = Settings.toId(cluster.shards.getLast().getSettings().version() + 1);
                cluster.submitWrite(Principal.OPERATOR, new RevokeOperatorToken("auditor", tokenId + random.nextInt(2)));
            }
            case 4 -> cluster.submitWrite(Principal.OPERATOR, new RecordAction(0, new OperatorAction("drain_node", "s1n1")));
            default -> {
                ParticipantStatus status = random.nextInt(4) == 0 ? ParticipantStatus.SUSPENDED : ParticipantStatus.ACTIVE;
                submitFenced(Principal.OPERATOR, new UpdateParticipant(new PutParticipant(name, Patch.ofAbsent(), Patch.ofAbsent(), "unused",
                        Patch.of(random.nextBoolean() ? "https://" + name + ".example/credit" : null), new ParticipantControls.Change(status, null))));
            }
        }
    }

    void createTransfer(boolean hold) {
        long payer = selectAccount();
        long payee = getCurrency(payer).equals("XAU") ? 8L * (1 + random.nextInt(6)) : selectAccount();
        long timeoutMillis = hold && random.nextInt(3) == 0 ? 90 * DAY_MILLIS : 500 + random.nextInt(10_000);
        String reference = random.nextInt(4) == 0 ? "Rechnung \u2116" + cluster.requestCount : null;
        if (payer != payee) {
            cluster.submitWrite(selectPrincipal(payer), new CreateTransfer(
                    payer, createKey(), payee, generateAmount(payer), timeoutMillis, reference, hold, random.nextBoolean())
                    .withOptions(null, TransferAttributes.of(generateMetadata(), hold && random.nextBoolean())));
        }
    }

    private void decideHold() {
        if (random.nextInt(5) == 0) {
            selectTransfer(transfer -> transfer.state() == TransferState.HELD)
                    .ifPresent(hold -> cluster.submitWrite(selectPrincipal(hold.payer()), new VoidHold(hold.id())));
            return;
        }
        boolean anyState = random.nextInt(8) == 0;
        selectTransfer(transfer -> anyState || transfer.state() == TransferState.HELD).ifPresent(hold -> cluster.submitWrite(
                selectPrincipal(hold.payee()),
                switch (random.nextInt(4)) {
                    case 0 -> new RejectHold(hold.id(), random.nextBoolean() ? "AM04" : null);
                    case 1 -> new AcceptHold(hold.id(), 0);
                    default -> new AcceptHold(hold.id(), 1 + random.nextLong(hold.amount() * 11 / 10 + 1));
                }));
    }

    private void submitVerdict() {
        selectTransfer(transfer -> transfer.state() == TransferState.APPROVING).ifPresent(transfer -> {
            ApprovalRole role = transfer.creditApprovalRequested() ? ApprovalRole.PAYEE : ApprovalRole.PAYER;
            boolean approved = random.nextInt(5) > 0;
            cluster.submitWrite(selectPrincipal(role == ApprovalRole.PAYEE ? transfer.payee() : transfer.payer()), new SubmitVerdict(
                    transfer.id(), role, approved, cluster.shards.get(transfer.id().shard()).selectEpoch(), approved ? null : "AC04"));
        });
    }

    /** Prefers few originals, so that several refunds share one counter. */
    private void createRefund() {
        selectTransfer(transfer -> transfer.state() == TransferState.COMPLETED
                        && transfer.payer() != 0 && transfer.payee() != 0
                        && transfer.id().sequence() % 4 == 0)
                .ifPresent(original -> cluster.submitWrite(
                        random.nextInt(5) == 0 ? Principal.OPERATOR : selectPrincipal(original.payee()),
                        new CreateRefund(original.payee(), createKey(), original.payer(), 1 + random.nextLong(original.capturedAmount()),
                                original.id(), original.capturedAmount(), original.steps().getLast().timeMillis())));
    }

    private void changeSettings() {
        String name = PARTICIPANTS.get(random.nextInt(PARTICIPANTS.size()));
        Settings settings = cluster.shards.getLast().getSettings();
        switch (random.nextInt(10)) {
            case 0 -> putParticipant(name, name.equals("gamma") || random.nextInt(3) == 0);
            case 1 -> cluster.submitWrite(Principal.OPERATOR, new CreateToken(name, createTokenHash()));
            case 2 -> settings.tokens().values().stream()
                    .filter(token -> token.participantId() == settings.participants().get(name).id())
                    .findFirst()
                    .ifPresent(token -> {
                        cluster.submitWrite(Principal.OPERATOR, new RevokeToken(name, token.tokenId()));
                        cluster.submitWrite(Principal.OPERATOR, new CreateToken(name, createTokenHash()));
                    });
            case 3 -> cluster.submitWrite(Principal.OPERATOR, new PutFee(
                    getCurrency(selectAccount()), new Settings.FeeSchedule(random.nextInt(5), random.nextInt(300))));
            case 4 -> cluster.submitWrite(Principal.OPERATOR, new PutRetention(
                    24 + random.nextInt(48), 0, random.nextBoolean() ? Patch.ofAbsent() : Patch.of(2_400), Patch.ofAbsent(), Retention.DEFAULT));
            case 5, 6, 7, 8 -> cluster.submitWrite(Principal.OPERATOR, new PutParticipant(name, Patch.ofAbsent(),
                    Patch.of(random.nextBoolean() ? null : new Quotas(10 + random.nextInt(40), 5 + random.nextInt(80))), "unused"));
            default -> cluster.submitWrite(Principal.OPERATOR, new PutProperty(
                    "example", random.nextInt(4) == 0 ? "stale" : settings.properties().get("example"), "value-" + cluster.requestCount));
        }
    }

    void putParticipant(String name, boolean withEndpoint) {
        cluster.submitWrite(Principal.OPERATOR, new PutParticipant(
                name, Patch.of(withEndpoint ? "https://" + name + ".example/approve" : null), Patch.ofAbsent(), "secret-" + cluster.requestCount));
    }

    Optional<Response.Transfer> selectTransfer(Predicate<Response.Transfer> filter) {
        List<Response.Transfer> matches = cluster.transfers.values().stream().filter(filter).toList();
        return matches.isEmpty() ? Optional.empty() : Optional.of(matches.get(random.nextInt(matches.size())));
    }

    /** Returns mostly a token of the account's participant, and rarely one of another participant or a revoked one. */
    Principal selectPrincipal(long account) {
        if (random.nextInt(40) == 0) {
            return new Principal(1 + random.nextInt(4), 2 * (1 + random.nextInt(4)));
        }
        int participantId = cluster.accounts.containsKey(account) ? cluster.accounts.get(account).participantId() : 0;
        return cluster.shards.getLast().getSettings().tokens().values().stream()
                .filter(token -> token.participantId() == participantId)
                .findFirst()
                .orElse(Principal.OPERATOR);
    }

    String createTokenHash() {
        byte[] hash = new byte[32];
        random.nextBytes(hash);
        return HEX.formatHex(hash);
    }

    String createKey() {
        return switch (random.nextInt(24)) {
            case 0, 1, 6, 7 -> new UUID(random.nextLong(), random.nextLong()).toString();
            case 2 -> new UUID(random.nextLong(), random.nextLong()).toString().toUpperCase(Locale.ROOT);
            case 3 -> "\"order-" + cluster.requestCount + "\"";
            case 4 -> "order-" + cluster.requestCount + " ";
            case 5 -> "\u00fcberweisung-\ud83d\udcb6-" + cluster.requestCount;
            default -> "order-" + cluster.requestCount;
        };
    }
}
