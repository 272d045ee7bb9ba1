package io.sagaledger.engine.replay;

import static io.sagaledger.engine.replay.RecordedCluster.SHARDING;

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
import io.sagaledger.model.operation.transfer.RecordCancelDelivered;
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
        int choice = random.nextInt(125);
        long account = selectAccount();
        RecordedShard shard = cluster.shards.get(SHARDING.getShard(account));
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
            shard.listCancelNotices().stream().limit(2)
                    .forEach(task -> cluster.submitWrite(Principal.OPERATOR, new RecordCancelDelivered(task.id(), shard.selectEpoch())));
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
        cluster.submitWrite(random.nextBoolean() ? Principal.OPERATOR : selectPrincipal(account), new UpdateAccount(account, status, limits));
    }

    void createTransfer(boolean hold) {
        long payer = selectAccount();
        long payee = getCurrency(payer).equals("XAU") ? 8L * (1 + random.nextInt(6)) : selectAccount();
        long timeoutMillis = hold && random.nextInt(3) == 0 ? 90 * DAY_MILLIS : 500 + random.nextInt(10_000);
        String reference = random.nextInt(4) == 0 ? "Rechnung \u2116" + cluster.requestCount : null;
        if (payer != payee) {
            cluster.submitWrite(selectPrincipal(payer), new CreateTransfer(
                    payer, createKey(), payee, generateAmount(payer), timeoutMillis, reference, hold, random.nextBoolean()));
        }
    }

    private void decideHold() {
        boolean anyState = random.nextInt(8) == 0;
        selectTransfer(transfer -> anyState || transfer.state() == TransferState.HELD).ifPresent(hold -> cluster.submitWrite(
                selectPrincipal(hold.payee()),
                switch (random.nextInt(4)) {
                    case 0 -> new RejectHold(hold.id());
                    case 1 -> new AcceptHold(hold.id(), 0);
                    default -> new AcceptHold(hold.id(), 1 + random.nextLong(hold.amount() * 11 / 10 + 1));
                }));
    }

    private void submitVerdict() {
        selectTransfer(transfer -> transfer.state() == TransferState.APPROVING).ifPresent(transfer -> cluster.submitWrite(
                selectPrincipal(transfer.payer()),
                new SubmitVerdict(transfer.id(), random.nextInt(5) > 0, cluster.shards.get(transfer.id().shard()).selectEpoch())));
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
                    24 + random.nextInt(48), 0, random.nextBoolean() ? Patch.ofAbsent() : Patch.of(2_400), Retention.DEFAULT));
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

    private Optional<Response.Transfer> selectTransfer(Predicate<Response.Transfer> filter) {
        List<Response.Transfer> matches = cluster.transfers.values().stream().filter(filter).toList();
        return matches.isEmpty() ? Optional.empty() : Optional.of(matches.get(random.nextInt(matches.size())));
    }

    /** Returns mostly a token of the account's participant, and rarely one of another participant or a revoked one. */
    private Principal selectPrincipal(long account) {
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

    private String createKey() {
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
