package io.sagaledger.simulator.workload;

import static java.util.Objects.requireNonNull;

import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.Delivery;
import io.sagaledger.model.IdRange;
import io.sagaledger.model.Limits;
import io.sagaledger.model.ParticipantControls;
import io.sagaledger.model.ParticipantStatus;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Quotas;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.settings.CreateToken;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.simulator.cluster.ApprovalEndpoint;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.history.RecordingClient;
import io.sagaledger.simulator.runtime.Randoms;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/** The participants, tokens and accounts of a random workload. Balances are low, so that debits compete. */
final class WorkloadFixture {
    static final String CURRENCY = "EUR";
    static final String PLAIN_PARTICIPANT = "plain";
    static final long MAX_AMOUNT = 60;

    private static final String APPROVING_PARTICIPANT = "approving";
    private static final String THIRD_PARTICIPANT = "third";
    static final List<String> PARTICIPANTS = List.of(PLAIN_PARTICIPANT, APPROVING_PARTICIPANT, THIRD_PARTICIPANT);
    private static final long MAX_OPENING_BALANCE = 300;
    private static final int MAX_SAGA_QUOTA = 6;
    private static final long FOREIGN_CURRENCY_ACCOUNT = 1000;
    private static final long UNKNOWN_ACCOUNT = 1001;
    private static final long CLOSED_ACCOUNT = 1002;
    private static final IdRange RESERVED_IDS = new IdRange(2000, 2999);
    private static final Settings.FeeSchedule INITIAL_FEES = new Settings.FeeSchedule(1, 250);
    private static final Limits LIMITS = new Limits(50, 400);

    private final SplittableRandom random;
    private final List<CreateAccount> creations = new ArrayList<>();
    private final List<Long> accounts;
    private final Map<String, List<Principal>> tokensByParticipant = new HashMap<>();

    WorkloadFixture(SplittableRandom random) {
        this.random = random;
        accounts = LongStream.rangeClosed(1, random.nextInt(3, 17)).boxed().toList();
        for (long account : accounts) {
            String participant = Randoms.chooseElement(random, PARTICIPANTS);
            creations.add(new CreateAccount(
                    account,
                    CURRENCY,
                    participant,
                    random.nextLong(MAX_AMOUNT, MAX_OPENING_BALANCE),
                    random.nextInt(8) == 0 ? LIMITS : Limits.NONE));
        }
        creations.add(new CreateAccount(FOREIGN_CURRENCY_ACCOUNT, "USD", THIRD_PARTICIPANT, 0, Limits.NONE));
        creations.add(new CreateAccount(CLOSED_ACCOUNT, CURRENCY, THIRD_PARTICIPANT, 0, Limits.NONE));
    }

    void createInCluster(RecordingClient client, SimulatedNode node) {
        Quotas quotas =
                random.nextBoolean() ? Quotas.NONE : new Quotas(Quotas.UNLIMITED, random.nextInt(1, MAX_SAGA_QUOTA));
        Patch<String> creditApprovalUrl = hasCreditApprovals() ? Patch.of(ApprovalEndpoint.URL) : Patch.ofAbsent();
        List<PutParticipant> participants = List.of(
                new PutParticipant(PLAIN_PARTICIPANT, Patch.ofAbsent(), "secret"),
                new PutParticipant(THIRD_PARTICIPANT, Patch.ofAbsent(), Patch.of(quotas), "secret", creditApprovalUrl),
                new PutParticipant(
                        APPROVING_PARTICIPANT,
                        Patch.of(ApprovalEndpoint.URL),
                        Patch.ofAbsent(),
                        "secret",
                        creditApprovalUrl));
        client.executeAll(node, participants, Response.SettingsExcerpt.class);
        for (String name : List.of(THIRD_PARTICIPANT, APPROVING_PARTICIPANT)) {
            if (random.nextBoolean()) {
                client.executeRequest(node, createSwitchToPull(name), Response.SettingsExcerpt.class);
            }
        }
        List<CreateToken> tokens = participants.stream()
                .map(participant -> new CreateToken(participant.name(), participant.name()))
                .toList();
        List<Response.SettingsExcerpt> results = client.executeAll(node, tokens, Response.SettingsExcerpt.class);
        for (int index = 0; index < tokens.size(); index++) {
            addToken(tokens.get(index), results.get(index).excerpt());
        }
        if (random.nextInt(4) != 0) {
            client.executeRequest(node, new PutFee(CURRENCY, INITIAL_FEES), Response.SettingsExcerpt.class);
        }
        client.executeAll(node, creations, Response.Account.class);
        client.executeRequest(
                node,
                createControlChange(THIRD_PARTICIPANT, new ParticipantControls.Change(null, List.of(RESERVED_IDS))),
                Response.SettingsExcerpt.class);
        client.executeRequest(
                node, new UpdateAccount(CLOSED_ACCOUNT, AccountStatus.CLOSED, null), Response.Account.class);
    }

    private static PutParticipant createControlChange(String participant, ParticipantControls.Change change) {
        return new PutParticipant(participant, Patch.ofAbsent(), Patch.ofAbsent(), "secret", Patch.ofAbsent(), change);
    }

    private static PutParticipant createSwitchToPull(String participant) {
        return new PutParticipant(participant, Patch.ofAbsent(), "secret")
                .withDelivery(new Delivery.Change(true, null, null, null));
    }

    static PutParticipant createStatusChange(String participant, ParticipantStatus status) {
        return createControlChange(participant, new ParticipantControls.Change(status, null));
    }

    /** Returns the change with which the plain participant starts or stops approving credits. */
    static PutParticipant createCreditApprovalChange(boolean approves) {
        return new PutParticipant(
                PLAIN_PARTICIPANT,
                Patch.ofAbsent(),
                Patch.ofAbsent(),
                "secret",
                new Patch<>(true, approves ? ApprovalEndpoint.URL : null));
    }

    PutParticipant createRandomStatusChange() {
        return createStatusChange(
                Randoms.chooseElement(random, PARTICIPANTS),
                random.nextBoolean() ? ParticipantStatus.SUSPENDED : ParticipantStatus.ACTIVE);
    }

    /** Returns the creation of an account in another participant's range, or outside its own. */
    CreateAccount createRangeViolation() {
        boolean inRange = random.nextBoolean();
        return new CreateAccount(
                inRange ? RESERVED_IDS.to() : RESERVED_IDS.to() + 1,
                CURRENCY,
                inRange ? PLAIN_PARTICIPANT : THIRD_PARTICIPANT,
                0,
                Limits.NONE);
    }

    void addToken(CreateToken request, Settings settings) {
        tokensByParticipant
                .computeIfAbsent(request.participant(), _ -> new ArrayList<>())
                .add(requireNonNull(settings.tokens().get(request.tokenHash())));
    }

    private boolean hasCreditApprovals() {
        return accounts.size() % 4 != 0;
    }

    String getParticipant(long account) {
        return requireNonNull(creations.get(accounts.indexOf(account)).participant());
    }

    List<Long> listAccounts(String participant) {
        return accounts.stream()
                .filter(account -> getParticipant(account).equals(participant))
                .toList();
    }

    boolean containsAccount(long account) {
        return accounts.contains(account);
    }

    long chooseAccount() {
        return Randoms.chooseElement(random, accounts);
    }

    /** Returns another account, or rarely one whose shard refuses the credit. */
    long choosePayee(long payer) {
        if (random.nextInt(12) == 0) {
            return Randoms.chooseElement(random, List.of(FOREIGN_CURRENCY_ACCOUNT, UNKNOWN_ACCOUNT, CLOSED_ACCOUNT));
        }
        return chooseOtherAccount(payer);
    }

    long chooseOtherAccount(long account) {
        return 1 + (account + random.nextInt(accounts.size() - 1)) % accounts.size();
    }

    /** Returns all accounts or a random subset. */
    long[] chooseAccounts() {
        int count = random.nextBoolean() ? creations.size() : random.nextInt(1, creations.size());
        return Randoms.chooseElements(random, creations, count).stream()
                .mapToLong(CreateAccount::account)
                .toArray();
    }

    /** Returns a token of {@code participant}, which may be revoked. */
    Principal chooseToken(String participant) {
        return Randoms.chooseElement(random, requireNonNull(tokensByParticipant.get(participant)));
    }

    /** Returns the operator or a token of the account's participant. */
    Principal choosePrincipal(long account) {
        return random.nextBoolean() ? Principal.OPERATOR : chooseOwner(account);
    }

    /** Returns a token of the account's participant, or of any participant if the account does not exist. */
    Principal chooseOwner(long account) {
        return creations.stream()
                .filter(creation -> creation.account() == account)
                .findFirst()
                .map(creation -> chooseToken(requireNonNull(creation.participant())))
                .orElseGet(this::chooseAnyToken);
    }

    Principal chooseAnyToken() {
        return chooseToken(Randoms.chooseElement(random, PARTICIPANTS));
    }
}
