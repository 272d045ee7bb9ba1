package io.sagaledger.engine;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.Snapshot;
import io.sagaledger.consensus.Generations;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.handler.BranchCaptures;
import io.sagaledger.engine.handler.Caller;
import io.sagaledger.engine.handler.CapReservations;
import io.sagaledger.engine.handler.KeyLookup;
import io.sagaledger.engine.handler.OperationHandlers;
import io.sagaledger.engine.handler.SuspensionBarrier;
import io.sagaledger.engine.handler.TransferGroups;
import io.sagaledger.engine.history.HistoryAppender;
import io.sagaledger.engine.level1.Level1Migration;
import io.sagaledger.engine.message.CapMessage;
import io.sagaledger.engine.message.ClaimGrant;
import io.sagaledger.engine.message.Credit;
import io.sagaledger.engine.message.GroupMessage;
import io.sagaledger.engine.message.IssuanceClaim;
import io.sagaledger.engine.message.Message;
import io.sagaledger.engine.message.MessageCodec;
import io.sagaledger.engine.message.StepReply;
import io.sagaledger.engine.message.StepRequest;
import io.sagaledger.engine.reconciliation.CreditReceiver;
import io.sagaledger.engine.reconciliation.CreditRepeater;
import io.sagaledger.engine.reconciliation.DeferredAborts;
import io.sagaledger.engine.reconciliation.GroupReconciler;
import io.sagaledger.engine.reconciliation.LostClaims;
import io.sagaledger.engine.reconciliation.MissingLegs;
import io.sagaledger.engine.reconciliation.PaymentReconciler;
import io.sagaledger.engine.saga.SagaEngine;
import io.sagaledger.engine.saga.StepDefinition;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.engine.window.WindowCloser;
import io.sagaledger.model.Losses;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.SagaStatistics;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.account.GetAccounts;
import io.sagaledger.model.operation.transaction.ClaimTransaction;
import io.sagaledger.model.operation.transfer.ExecuteMessage;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.ArchivePolicy;
import io.sagaledger.replica.machine.ChannelReconciler;
import io.sagaledger.replica.machine.CutRequest;
import io.sagaledger.replica.machine.EndpointCall;
import io.sagaledger.replica.machine.HistoryWriter;
import io.sagaledger.replica.machine.KeyUsage;
import io.sagaledger.replica.machine.MachineMessage;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.NoticeVisitor;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.ReconciledGenerations;
import io.sagaledger.replica.machine.ReplicatedStateMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The state machine of a payment shard. It passes each input to the component that applies it. */
public final class PaymentMachine implements ReplicatedStateMachine {

    private static final long SHRINK_INTERVAL_MILLIS = 10_000;

    /** Frees the counters of a burst of refunds that no further refund follows. */
    private static final int MAX_EVICTIONS_PER_SHRINK = 4_096;

    private final MachineState state;
    private final MachineContext context;
    private final HistoryAppender history;
    private final SagaEngine engine;
    private final OperationHandlers handlers;
    private final TransferGroups groups;
    private final CapReservations capReservations;
    private final Prefetcher prefetcher;
    private final CreditReceiver creditReceiver;
    private final CreditRepeater creditRepeater;
    private final PaymentReconciler reconciler;
    private final WindowCloser windowCloser;

    public PaymentMachine(MachineState state, HistoryWriter historyWriter) {
        this.state = state;
        context = state.context;
        history = new HistoryAppender(context, historyWriter);
        engine = state.createEngine(history);
        handlers = new OperationHandlers(state, history, engine, new KeyLookup(state, history));
        groups = handlers.getTransferGroups();
        capReservations = new CapReservations(state, engine, groups);
        prefetcher = new Prefetcher(state);
        creditReceiver = new CreditReceiver(state, history);
        creditRepeater = new CreditRepeater(state, history);
        windowCloser = new WindowCloser(state, history);
        reconciler = new PaymentReconciler(
                state,
                engine,
                creditRepeater,
                new LostClaims(state, history),
                new GroupReconciler(state, groups::repeatMessages, groups::resumeGroups),
                capReservations,
                windowCloser);
    }

    @Override
    public void attachGenerations(ReconciledGenerations generations) {
        context.setGenerations(generations);
    }

    @Override
    public void attachDisclosedOffset(LongSupplier offset) {
        context.setDisclosedOffset(offset);
    }

    @Override
    public void beginEntry(long timeMillis, int ownerSite, long epoch) {
        if (Generations.startsGeneration(context.getStamp().epoch(), epoch)) {
            state.losses.addGap(context.getTimeMillis(), timeMillis, state.ledger.getAccountCount());
            state.skipLostIdentifiers(epoch, timeMillis);
        }
        state.sagas.renewWorkingCopy();
        long previousShrinkPeriod = getShrinkPeriod(context.getTimeMillis());
        if (context.beginEntry(timeMillis, ownerSite, epoch)) {
            state.sagas.onNewEpoch();
            state.claimGrants.clearProposals();
        }
        state.barriers.removeExpiredFences();
        if (context.getRules().shrinksTables() && getShrinkPeriod(context.getTimeMillis()) != previousShrinkPeriod) {
            state.sagas.shrinkTables();
            state.losses.removeExpiredRepairs();
            state.claimGrants.removeExpiredGrants();
            state.refunds.evictIdleCounters(history, MAX_EVICTIONS_PER_SHRINK);
        }
    }

    /** Staggered by shard, because shrinking scans a table. */
    private long getShrinkPeriod(long timeMillis) {
        return (timeMillis
                        + context.getShard()
                                * SHRINK_INTERVAL_MILLIS
                                / context.getSharding().getGroupCount())
                / SHRINK_INTERVAL_MILLIS;
    }

    @Override
    public int getFeatureLevel() {
        return context.getFeatureLevel();
    }

    @Override
    public int getFinalizedFeatureLevel() {
        return getSettings().featureLevel();
    }

    @Override
    public void activateFeatureLevel(int level) {
        boolean leavesLevel1 = context.isLevel1();
        boolean hadWindows = context.getRules().hasWindows();
        boolean enforcedLevel1Freezes = context.getRules().enforcesLevel1Freezes();
        boolean orderedAccounts = context.getRules().ordersAccounts();
        boolean repairedLosses = context.getRules().repairsLosses();
        boolean hasUnskippedGeneration = !context.getRules().skipsLostIdentifiers()
                && Generations.startsGeneration(0, context.getStamp().epoch());
        context.setFeatureLevel(level);
        state.restartStateHash(history.getNextOffset());
        if (!hadWindows && context.getRules().hasWindows()) {
            windowCloser.openFirstWindow();
        }
        // A credit message of level 1 or 2 does not tell whether it is a refund's.
        state.sagas.getRefundFilter().markUnknownThrough(state.sagas.getLastSequence());
        if (leavesLevel1) {
            Level1Migration.migrateState(state, engine);
        }
        if (!orderedAccounts && context.getRules().ordersAccounts()) {
            state.ledger.sortAccounts();
        }
        if (hasUnskippedGeneration) {
            state.skipLostIdentifiers(context.getStamp().epoch(), context.getTimeMillis());
        }
        if (!repairedLosses && context.getRules().repairsLosses()) {
            state.losses.removeUnlistedAmounts().forEach(state::listMissingAmount);
        }
        if (!enforcedLevel1Freezes && context.getRules().enforcesLevel1Freezes()) {
            Level1Migration.endBlockedApprovals(state, engine);
        }
    }

    @Override
    public void prefetchCommands(List<? extends MachineRequest> requests, List<? extends MachineMessage> messages) {
        prefetcher.prefetchCommands(requests, messages);
    }

    @Override
    public @Nullable ApplyResult applyWrite(Principal principal, MachineRequest write, boolean respond) {
        var caller = new Caller(principal, respond);
        ApplyResult result = capReservations.finishWrite(caller, handlers.executeRequest(caller, (Request) write));
        finishCommand();
        return respond ? result : null;
    }

    @Override
    public void applyMessage(int sourceShard, MachineMessage message) {
        state.peerLead.recordMessage((Message) message);
        switch ((Message) message) {
            case Credit credit -> creditReceiver.applyCredit(sourceShard, credit);
            case ClaimGrant grant -> handlers.getClaimHolders().applyGrant(grant);
            case StepRequest request -> engine.applyRequest(sourceShard, request);
            case StepReply reply -> engine.applyReply(sourceShard, reply);
            case Message.ForCap cap -> capReservations.applyMessage(sourceShard, (CapMessage) cap);
            case Message.ForGroup group -> groups.applyMessage(sourceShard, (GroupMessage) group);
            case Message.SettingsChange(Request.SettingsWrite write) -> {
                new SuspensionBarrier(state).onSettingsChange(write);
                state.settings.applyChange(write);
                state.caps.onSettingsChange(write, getSettings());
            }
            case Message.SettingsSnapshot(Settings snapshot) -> replaceSettings(snapshot);
            case Message.SettingsVersionJump(long version, int featureLevel) ->
                replaceSettings(getSettings().withVersion(version).withFeatureLevel(featureLevel));
            case Message.SettingsConfirmation(long version) -> state.settings.applyConfirmation(sourceShard, version);
            case Message.Barrier barrier -> state.barriers.applyBarrier(sourceShard, barrier);
            case Message.BarrierReply reply -> new SuspensionBarrier(state).applyBarrierReply(sourceShard, reply);
            case Message.RefusedCredit(Losses.Transfer credit) -> creditReceiver.applyRefusal(credit);
            case Message.MissingCredits(long firstMillis) -> state.watermarks.recordRepair(firstMillis);
            case Message.RepeatCredit(Losses.Transfer credit) -> creditRepeater.applyRequest(credit);
            case Message.RepeatResult result -> creditRepeater.applyResult(result);
            case Message.QuotaRequest request -> state.quotaPools.applyRequest(sourceShard, request);
            case Message.QuotaGrant grant -> state.quotaAllowances.applyGrant(grant);
            case Message.QuotaRecall recall -> state.quotaAllowances.applyRecall(recall);
            case Message.QuotaActivity activity -> state.quotaPools.applyActivity(activity);
            case Message.QuotaReturn returned -> state.quotaPools.applyReturn(sourceShard, returned);
            case Message.AllowanceRequest(IssuanceClaim claim, boolean withSurplus) ->
                state.getIssuancePool(claim.currency()).applyRequest(sourceShard, claim, withSurplus);
            case Message.AllowanceGrant(IssuanceClaim claim, long amount) -> state.allowance.applyGrant(claim, amount);
            case Message.AllowanceRecall(String currency) -> state.allowance.applyRecall(currency);
            case Message.AllowanceReturn returned ->
                state.getIssuancePool(returned.currency()).applyReturn(returned);
            case Message.WindowProgress progress -> windowCloser.applyProgress(sourceShard, progress);
            case Message.MissingLeg report -> new MissingLegs(state).applyReport(report);
            case Message.RecountRequest(String currency) ->
                state.getIssuancePool(currency).startRecount();
            case Message.Recount recount ->
                state.allowance.applyRecount(recount, state.ledger.getIssuedAmount(recount.currency()));
            case Message.RecountReply reply ->
                state.getIssuancePool(reply.currency()).applyRecountReply(reply);
        }
        finishCommand();
    }

    private void replaceSettings(Settings snapshot) {
        new SuspensionBarrier(state).onSettingsSnapshot(snapshot);
        state.settings.applySnapshot(snapshot);
        state.allowance.onSettingsSnapshot();
        state.caps.onSettingsSnapshot(getSettings());
    }

    @Override
    public void onMessageProposed(ByteReader message) {
        ClaimGrant grant = MessageCodec.readIfClaimGrant(message);
        if (grant != null) {
            handlers.getClaimHolders().onGrantProposed(grant);
        }
    }

    private void finishCommand() {
        groups.applyLocalMessages();
        capReservations.finishCommand();
        windowCloser.continueClose();
    }

    @Override
    public ChannelReconciler getChannelReconciler() {
        return reconciler;
    }

    @Override
    public void applyTimers(long epoch, int maxCount) {
        if (!context.fenceDecision(epoch)) {
            engine.expireOverdueSagas(maxCount, new DeferredAborts(state)::isAwaitingPeers);
            finishCommand();
        }
    }

    @Override
    public long getNextTimerMillis() {
        return state.sagas.getNextDeadlineMillis();
    }

    @Override
    public ApplyResult executeRead(Principal principal, MachineRequest read) {
        return handlers.executeRequest(new Caller(principal, true), (Request) read);
    }

    @Override
    public ApplyResult captureCut(Principal principal, CutRequest query) {
        return new BranchCaptures(state).addBranches(principal, query, executeRead(principal, query));
    }

    @Override
    public UnaryOperator<MachineResponse> captureCutSupplement(CutRequest query) {
        return new BranchCaptures(state).captureUndecidedBranches((GetAccounts) query);
    }

    @Override
    public long hashKey(MachineRequest write) {
        return handlers.getKeyScope((Request) write).hashKey((Request) write);
    }

    @Override
    public long prefetchKeys(long[] keyHashes) {
        return state.sagas.prefetchKeys(keyHashes, keyHashes.length);
    }

    @Override
    public KeyUsage checkKey(long keyHash, MachineRequest write, LongPredicate mightContain) {
        return handlers.getKeyScope((Request) write).checkKey(keyHash, (Request) write, mightContain);
    }

    @Override
    public ApplyResult resolveRetry(Principal principal, MachineRequest write) {
        return handlers.resolveRetry(principal, (Request) write);
    }

    @Override
    public Response.@Nullable Problem checkCapacity(Principal principal, MachineRequest write, int unappliedCount) {
        return handlers.checkCapacity(principal, (Request) write, unappliedCount);
    }

    @Override
    public int getDestinationShard(MachineRequest write) {
        if (write instanceof ExecuteMessage message && message.write() != null) {
            return getDestinationShard(message.write());
        }
        if (write instanceof ClaimTransaction claim && !claim.hasStartedTransfer()) {
            return context.getSharding().getShard(claim.account());
        }
        return write instanceof Request.Payment payment && payment.payee() != 0
                ? context.getSharding().getShard(payment.payee())
                : -1;
    }

    /** Returns all requests and notices for an inspection. An owner reads its notices in pages instead. */
    public List<EndpointCall> listEndpointCalls() {
        List<EndpointCall> calls = new ArrayList<>(listEndpointRequests());
        calls.addAll(state.notices.listTasks());
        return calls;
    }

    @Override
    public List<ApprovalTask> listEndpointRequests() {
        return engine.listEndpointCalls();
    }

    @Override
    public void forEachNotice(NoticeVisitor visitor) {
        state.notices.forEachNotice(visitor);
    }

    @Override
    public @Nullable ApprovalTask findNotice(long noticeId) {
        return state.notices.findTask(noticeId);
    }

    @Override
    public boolean isPending(EndpointCall call) {
        ApprovalTask task = (ApprovalTask) call;
        if (task.isNotice()) {
            return state.notices.containsNotice(task.role(), task.getNoticeNumber());
        }
        StepDefinition step = state.sagas.findCurrentStep(task.id());
        return step != null && step.name() == task.role().getStep();
    }

    @Override
    public long estimateInFlightBytes() {
        return state.capacity.getAllocatedSagaBytes();
    }

    @Override
    public long estimateTableBytes() {
        return state.capacity.estimateTableBytes();
    }

    @Override
    public Settings getSettings() {
        return state.settings.getSettings();
    }

    @Override
    public SagaStatistics getStatistics() {
        return state.sagas.getStatistics(state.windowRegistry, state.aliases, state.claimGrants);
    }

    @Override
    public long getKeyCutoffMillis() {
        return state.getClaimCutoffMillis();
    }

    @Override
    public long getHistoryCutoffMillis() {
        return Math.min(
                state.getRetention().getHistoryCutoffMillis(context.getTimeMillis()),
                state.groups.findFirstKeyedMillis(state.getKeyCutoffMillis()));
    }

    @Override
    public ArchivePolicy getArchivePolicy() {
        return new ArchivePolicy(
                state.getRetention().archiveUrl(),
                TimeUnit.HOURS.toMillis(state.getRetention().localHistoryHours()));
    }

    @Override
    public long getStateHash() {
        return context.getStateHash().getValue();
    }

    @Override
    public Snapshot takeSnapshot() {
        return state.takeSnapshot();
    }
}
