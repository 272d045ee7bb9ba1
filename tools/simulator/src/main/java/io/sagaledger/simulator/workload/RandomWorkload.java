package io.sagaledger.simulator.workload;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;

import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.GroupMembership;
import io.sagaledger.model.ParticipantStatus;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.account.GetPositions;
import io.sagaledger.model.operation.account.ListAccounts;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.account.Withdraw;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.model.operation.fee.GetAccruedFees;
import io.sagaledger.model.operation.fee.SweepFees;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.model.operation.group.GetTransferGroup;
import io.sagaledger.model.operation.settings.CreateToken;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateRecall;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.model.operation.transfer.ListHolds;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.model.operation.transfer.VoidHold;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.history.Operation;
import io.sagaledger.simulator.history.RecordingClient;
import io.sagaledger.simulator.runtime.Randoms;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;

/** Clients at all sites. They send random requests at a fixed rate, retry, and react to what they are told. */
public final class RandomWorkload {
    private static final long MIN_INTERVAL_NANOS = 15 * MILLISECOND;
    private static final long MAX_INTERVAL_NANOS = 200 * MILLISECOND;
    private static final long MAX_RETRY_DELAY_NANOS = SECOND;
    private static final long MAX_VERDICT_DELAY_NANOS = 3 * SECOND;
    private static final long DECISION_SPREAD_NANOS = 200 * MILLISECOND;

    private static final int CUTS_PER_GROUP = 4;
    private static final long MIN_RACE_INTERVAL_NANOS = 700 * MILLISECOND;
    private static final long MAX_RACE_INTERVAL_NANOS = 10 * SECOND;

    private final SimulatedCluster cluster;
    private final RecordingClient recorder;
    private final WorkloadClient client;
    private final SettlementObservers observers;
    private final SplittableRandom random;
    private final WorkloadFixture fixture;
    private final RequestGenerator generator;
    private final AliasWorkload aliases;
    private final RecallWorkload recalls;
    private final long intervalNanos;
    private final Map<Map.Entry<TransferId, ApprovalRole>, Boolean> lastVerdicts = new HashMap<>();
    private final Set<TransferId> scheduledHolds = new HashSet<>();
    private int completedCount;

    public RandomWorkload(SimulatedCluster cluster, RecordingClient recorder, SplittableRandom random) {
        this.cluster = cluster;
        this.recorder = recorder;
        this.random = random;
        client = new WorkloadClient(cluster, recorder, random.split(), this::onResponse);
        observers = new SettlementObservers(cluster, client, random.split());
        fixture = new WorkloadFixture(random.split());
        generator = new RequestGenerator(
                random.split(), fixture, cluster.getTopology().sharding().shardCount());
        recalls = new RecallWorkload(client, fixture, generator, random.split());
        intervalNanos = Randoms.generateLogUniform(random, MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
        aliases = new AliasWorkload(cluster, recorder, random.split());
    }

    /** Creates the participants and accounts, and starts the clients. */
    public void startClients() {
        fixture.createInCluster(recorder, client.chooseNode());
        var chain = new SpendingChain(recorder, client);
        chain.createAccounts();
        new CapWorkload(client, random.split()).putCapsAndStart(recorder);
        cluster.getApprovalEndpoint().setPolicy(this::decideApproval);
        cluster.getApprovalEndpoint()
                .addCreditListener(notice -> observers.readEffects(notice.id(), notice.payer(), notice.payee()));
        new TransactionWorkload(cluster, recorder, client, fixture, random.split()).startRounds();
        aliases.createAccountsAndStart();
        setRunning(true);
        client.repeatTask(intervalNanos, this::submitNextRequest);
        client.repeatTask(SECOND, chain::startBurst);
        client.repeatTask(
                2 * SECOND,
                new WindowWorkload(client, cluster.getTopology().sharding().shardCount())::startClose);
    }

    /** The races stall channels, so they count as faults. */
    public void startRaces() {
        client.repeatTask(
                Randoms.generateLogUniform(random, MIN_RACE_INTERVAL_NANOS, MAX_RACE_INTERVAL_NANOS),
                new CreditRaces(cluster, client, fixture, generator, observers, random.split())::startRace);
    }

    /** Suspends or resumes new requests, retries and decisions. */
    public void setRunning(boolean running) {
        client.setRunning(running);
        aliases.setRunning(running);
    }

    public AliasWorkload getAliases() {
        return aliases;
    }

    /** Returns how many writes were answered with a completed transfer between two accounts. */
    public int getCompletedCount() {
        return completedCount;
    }

    private void submitNextRequest() {
        Request request = generator.createRequest();
        if (request instanceof CreateTransfer transfer
                && !transfer.hold()
                && fixture.containsAccount(transfer.payee())
                && random.nextInt(3) == 0) {
            observers.observeTransfer(transfer);
        }
        if (request instanceof SweepFees sweep) {
            // These cuts are likely to find fees in a channel.
            scheduleRequest(random.nextLong(DECISION_SPREAD_NANOS), new GetAudit(random.nextBoolean()));
            scheduleRequest(random.nextLong(DECISION_SPREAD_NANOS), new GetAccruedFees(sweep.currency()));
        }
        if (request instanceof CreateTransferGroup group) {
            for (int count = 0; count < CUTS_PER_GROUP; count++) {
                scheduleRequest(
                        Randoms.generateLogUniform(random, 10 * MILLISECOND, 2 * SECOND),
                        generator.createGroupCut(group));
            }
        }
        if (request instanceof Request.KeyedWrite && random.nextInt(8) == 0) {
            client.listSiteNodes().forEach(node -> submitRequest(node, request));
        } else {
            submitRequest(client.chooseNode(), request);
        }
    }

    private void scheduleRequest(long delayNanos, Request request) {
        client.scheduleRequest(delayNanos, choosePrincipal(request), request, _ -> {});
    }

    private void submitRequest(SimulatedNode node, Request request) {
        client.submitRequest(node, choosePrincipal(request), request, _ -> {});
    }

    private Principal choosePrincipal(Request request) {
        return switch (request) {
            case Deposit _, Withdraw _, SweepFees _ -> Principal.OPERATOR;
            case CreateRecall recall -> fixture.choosePrincipal(recall.payee());
            case Request.ForAccount forAccount -> fixture.choosePrincipal(forAccount.account());
            case GetTransfer _, GetTransferGroup _, GetPositions _, ListHolds _, ListAccounts _ ->
                random.nextInt(3) == 0 ? Principal.OPERATOR : fixture.chooseAnyToken();
            default -> Principal.OPERATOR;
        };
    }

    private void onResponse(Operation operation) {
        Request request = operation.getRequest();
        if (request instanceof UpdateAccount update && update.status() != null) {
            // Every restriction is lifted soon, so that the workload keeps completing transfers. Only the principal
            // that set it can lift it.
            if (update.status() != AccountStatus.OPEN
                    || !(operation.getResponse() instanceof Response.Account account
                            && account.status() == AccountStatus.OPEN)) {
                scheduleRequest(random.nextLong(SECOND), new UpdateAccount(update.account(), AccountStatus.OPEN, null));
            }
        } else if (request instanceof PutParticipant change
                && change.creditApprovalUrl().present()) {
            if (change.creditApprovalUrl().value() != null || !operation.hasResult()) {
                scheduleRequest(random.nextLong(SECOND), WorkloadFixture.createCreditApprovalChange(false));
            }
        } else if (request instanceof PutParticipant change) {
            if (change.controls().status() != ParticipantStatus.ACTIVE || !operation.hasResult()) {
                scheduleRequest(
                        random.nextLong(SECOND),
                        WorkloadFixture.createStatusChange(change.name(), ParticipantStatus.ACTIVE));
            }
        } else if (!operation.hasResult()) {
            if (operation.isWrite() && !(request instanceof Request.SettingsWrite) && random.nextBoolean()) {
                scheduleRequest(random.nextLong(MAX_RETRY_DELAY_NANOS), request);
            }
        } else if (operation.isWrite() && operation.getResponse() instanceof Response.Transfer transfer) {
            onTransferWritten(transfer);
        } else if (operation.getResponse() instanceof Response.GroupStatus group) {
            client.scheduleRequest(
                    0,
                    Principal.OPERATOR,
                    new GetTransfer(Randoms.chooseElement(random, group.legIds()), true),
                    read -> {
                        if (read.getResponse() instanceof Response.Transfer leg
                                && leg.state() == TransferState.COMPLETED
                                && random.nextInt(4) == 0) {
                            scheduleRequest(0, generator.createRefund(leg));
                        }
                    });
        } else if (request instanceof CreateToken token
                && operation.getResponse() instanceof Response.SettingsExcerpt(Settings settings)) {
            fixture.addToken(token, settings);
        }
    }

    private void onTransferWritten(Response.Transfer transfer) {
        GroupMembership group = transfer.attributes().group();
        if (group != null) {
            scheduleRequest(0, new GetTransferGroup(group.groupId(), random.nextBoolean(), true));
        }
        if (transfer.payer() != 0 && transfer.payee() != 0) {
            scheduleProbe(transfer);
        }
        if (random.nextInt(3) == 0) {
            scheduleRequest(0, generator.createDependentRead(transfer));
        }
        if (transfer.kind() == TransferKind.HOLD
                && !transfer.state().isTerminal()
                && scheduledHolds.add(transfer.id())) {
            scheduleDecisions(transfer);
        }
        if (transfer.state() == TransferState.COMPLETED
                && (transfer.kind() == TransferKind.TRANSFER || transfer.kind() == TransferKind.HOLD)) {
            completedCount++;
            observers.readEffects(transfer.id(), transfer.payer(), transfer.payee());
            if (random.nextInt(8) == 0) {
                scheduleRequest(0, generator.createRefund(transfer));
                scheduleRequest(random.nextLong(DECISION_SPREAD_NANOS), generator.createRefund(transfer));
            }
            if (random.nextInt(5) == 0) {
                recalls.recallPayment(transfer);
            }
        }
    }

    /** Sends some sagas the request that is most likely to get a wrong answer in their present state. */
    private void scheduleProbe(Response.Transfer transfer) {
        Request read = new GetTransfer(transfer.id(), true);
        long delayNanos = random.nextLong(DECISION_SPREAD_NANOS);
        if (transfer.state() == TransferState.APPROVING && random.nextInt(4) == 0) {
            var restriction = new UpdateAccount(transfer.payer(), generator.chooseRestrictedStatus(), null);
            client.scheduleRequest(
                    0,
                    fixture.choosePrincipal(transfer.payer()),
                    restriction,
                    _ -> client.scheduleRequest(0, Principal.OPERATOR, read, _ -> {}));
        } else if (transfer.state() == TransferState.CREDITING && fixture.containsAccount(transfer.payee())) {
            // The payee's participant can see the credit before the payer's shard has learned of it.
            Principal payee = fixture.chooseOwner(transfer.payee());
            client.scheduleRequest(
                    delayNanos / 2,
                    payee,
                    new GetAccount(transfer.payee(), false),
                    _ -> client.scheduleRequest(0, payee, read, _ -> {}));
        } else if (transfer.state() == TransferState.HELD && random.nextBoolean()) {
            scheduleRequest(0, generator.createHoldQuery(transfer.id().shard(), transfer.payee()));
        } else if (random.nextInt(6) == 0) {
            client.scheduleRequest(
                    delayNanos,
                    fixture.chooseOwner(transfer.payee()),
                    random.nextInt(4) == 0 ? new RejectHold(transfer.id()) : read,
                    _ -> {});
        }
    }

    /** Submits a decision as the operator or for {@code account}, and sometimes as any participant. */
    private void scheduleDecision(long delayNanos, long account, Request decision) {
        Principal principal = random.nextInt(5) == 0 ? fixture.chooseAnyToken() : fixture.choosePrincipal(account);
        client.scheduleRequest(delayNanos, principal, decision, _ -> {});
    }

    /** Lets two accepts, a reject, a void and, for half of the holds, the deadline compete. */
    private void scheduleDecisions(Response.Transfer hold) {
        long untilDeadlineNanos =
                (hold.deadlineMillis() - cluster.getScheduler().getWallMillis()) * MILLISECOND;
        long delayNanos = random.nextBoolean() ? 0 : untilDeadlineNanos - DECISION_SPREAD_NANOS;
        for (int acceptCount = random.nextInt(4) == 0 ? 0 : random.nextInt(1, 3); acceptCount > 0; acceptCount--) {
            scheduleDecision(
                    delayNanos + random.nextLong(DECISION_SPREAD_NANOS),
                    hold.payee(),
                    new AcceptHold(hold.id(), random.nextBoolean() ? 0 : 1 + random.nextLong(hold.amount())));
        }
        if (random.nextBoolean()) {
            scheduleDecision(
                    delayNanos + random.nextLong(DECISION_SPREAD_NANOS),
                    hold.payee(),
                    new RejectHold(hold.id(), random.nextBoolean() ? null : "AC0" + random.nextInt(10)));
        }
        if (random.nextInt(hold.attributes().voidable() ? 2 : 8) == 0) {
            scheduleDecision(
                    delayNanos + random.nextLong(DECISION_SPREAD_NANOS), hold.payer(), new VoidHold(hold.id()));
        }
    }

    /** Gives each new owner the opposite of the previous verdict, at once or through a late request. */
    private ApprovalBatch.Verdict decideApproval(ApprovalBatch.Line line) {
        TransferId id = line.task().id();
        ApprovalRole role = line.task().role();
        // A group needs every verdict of its legs in time, so those are less often negative or late.
        int rarityFactor = Objects.requireNonNull(line.task().description())
                                .details()
                                .attributes()
                                .group()
                        == null
                ? 1
                : 4;
        boolean approved = lastVerdicts.merge(
                Map.entry(id, role), random.nextInt(4 * rarityFactor) != 0, (previous, _) -> !previous);
        if (random.nextInt(2 * rarityFactor) != 0) {
            return approved ? ApprovalBatch.Verdict.APPROVED : ApprovalBatch.Verdict.DECLINED;
        }
        scheduleDecision(
                random.nextLong(MAX_VERDICT_DELAY_NANOS),
                role == ApprovalRole.PAYER ? line.task().payer() : line.task().payee(),
                new SubmitVerdict(id, role, approved, line.epoch(), null));
        return ApprovalBatch.Verdict.PENDING;
    }
}
