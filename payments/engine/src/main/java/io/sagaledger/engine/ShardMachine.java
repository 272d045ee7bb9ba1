package io.sagaledger.engine;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.Snapshot;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.SagaStatistics;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryWriter;
import io.sagaledger.replica.machine.Principal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link SagaMachine} of a shard: authorizes each input and dispatches it to the component that applies it. */
final class ShardMachine implements SagaMachine {
    private final MachineState state;
    private final MachineContext context;
    private final Authorizer authorizer;
    private final AccountOperations accounts;
    private final SagaSteps steps;
    private final SagaStarter starter;
    private final SagaDecisions decisions;
    private final ShardQueries queries;
    private final Prefetcher prefetcher;

    ShardMachine(MachineState state, HistoryWriter historyWriter) {
        this.state = state;
        context = state.context;
        HistoryAppender history = new HistoryAppender(context, historyWriter);
        authorizer = new Authorizer(state.settings, state.ledger);
        accounts = new AccountOperations(state, history);
        steps = new SagaSteps(state, history);
        starter = new SagaStarter(state, steps);
        decisions = new SagaDecisions(state, steps);
        queries = new ShardQueries(state, history);
        prefetcher = new Prefetcher(state);
    }

    @Override
    public void beginEntry(long timeMillis, int ownerSite, long epoch) {
        if (context.beginEntry(timeMillis, ownerSite, epoch)) {
            state.sagas.onNewEpoch();
        }
    }

    @Override
    public void prefetchCommands(List<? extends Request> requests, List<ByteReader> messages) {
        prefetcher.prefetchCommands(requests, messages);
    }

    @Override
    public @Nullable Answer applyWrite(Principal principal, Request.Write write, boolean respond) {
        Response.Problem problem = authorizer.checkAccess(principal, write);
        Answer answer = problem == null ? dispatchWrite(principal, write, respond) : new Answer.Ready(problem);
        return respond ? answer : null;
    }

    @Override
    public void applyMessage(int sourceShard, ByteReader message) {
        switch (MessageCodec.readMessage(message)) {
            case Message.CreditRequest request -> context.sendMessage(sourceShard, steps.executeCredit(request));
            case Message.CreditReply reply -> steps.applyCreditReply(reply);
            case Message.SettingsChange(Request.SettingsWrite write) -> state.settings.applyChange(write);
            case Message.SettingsConfirmation(long version) -> state.settings.applyConfirmation(sourceShard, version);
            case Message.AllowanceRequest(IssuanceClaim claim, boolean withSurplus) ->
                state.getIssuancePool(claim.currency()).applyRequest(sourceShard, claim, withSurplus);
            case Message.AllowanceGrant(IssuanceClaim claim, long amount) -> state.allowance.applyGrant(claim, amount);
            case Message.AllowanceRecall(String currency) -> state.allowance.applyRecall(currency);
            case Message.AllowanceReturn returned ->
                state.getIssuancePool(returned.currency()).applyReturn(returned);
        }
    }

    @Override
    public void applyExpiry(long epoch, int maxCount) {
        if (!context.fenceDecision(epoch)) {
            decisions.expireOverdueSagas(maxCount);
        }
    }

    @Override
    public void applyCancelDelivered(long epoch, TransferId id) {
        if (!context.fenceDecision(epoch)) {
            state.cancelNotices.remove(id);
        }
    }

    @Override
    public Answer executeRead(Principal principal, Request.Read read) {
        Response.Problem problem = authorizer.checkAccess(principal, read);
        return problem == null ? queries.executeRead(read) : new Answer.Ready(problem);
    }

    @Override
    public Answer resolveRetry(Principal principal, Request.KeyedWrite write) {
        Response.Problem problem = authorizer.checkAccess(principal, write);
        return problem == null ? queries.resolveRetry(write) : new Answer.Ready(problem);
    }

    @Override
    public long hashKey(Request.KeyedWrite write) {
        return context.hashKey(write.account(), write.key());
    }

    @Override
    public boolean isKeyInFlight(long keyHash, Request.KeyedWrite write) {
        return state.sagas.findByKey(keyHash, write.account(), write.key()) != null;
    }

    @Override
    public boolean isKeyInHistory(HistoryReader history, long keyHash, Request.KeyedWrite write) {
        return TransferRecords.findSaga(
                        history, context.getShard(), keyHash, saga -> saga.hasKey(write.account(), write.key()))
                != null;
    }

    @Override
    public long getNextDeadlineMillis() {
        return state.sagas.getNextDeadlineMillis();
    }

    @Override
    public long getInFlightCount() {
        return state.sagas.getInFlightCount();
    }

    @Override
    public List<ApprovalTask> listApprovalTasks() {
        List<ApprovalTask> tasks = state.sagas.listApprovals();
        tasks.addAll(state.cancelNotices.listTasks());
        return tasks;
    }

    @Override
    public boolean isPending(ApprovalTask task) {
        if (task.cancel()) {
            return state.cancelNotices.contains(task.id());
        }
        Saga saga = state.sagas.findById(task.id());
        return saga != null && saga.state == TransferState.APPROVING;
    }

    @Override
    public Settings getSettings() {
        return state.settings.getSettings();
    }

    @Override
    public long getEnforcedSettingsVersion() {
        return state.settings.getEnforcedVersion();
    }

    @Override
    public Answer captureAudit(boolean deep) {
        return queries.captureAudit(deep);
    }

    @Override
    public @Nullable CreditedAmount decodeCreditedAmount(ByteReader message) {
        return MessageCodec.readMessage(message) instanceof Message.CreditReply reply && reply.refusal() == null
                ? new CreditedAmount(reply.payer(), reply.currency(), reply.amount())
                : null;
    }

    @Override
    public SagaStatistics getStatistics() {
        return state.sagas.getStatistics();
    }

    @Override
    public long getStateHash() {
        return context.getStateHash().getValue();
    }

    @Override
    public Snapshot takeSnapshot() {
        return state.takeSnapshot();
    }

    private @Nullable Answer dispatchWrite(Principal principal, Request.Write write, boolean respond) {
        return switch (write) {
            case Request.CreateTransfer _, Request.CreateRefund _
            when starter.isBacklogged(((Request.KeyedWrite) write).account()) ->
                new Answer.Ready(Problems.CANCEL_BACKLOG);
            case Request.CreateTransfer request -> {
                Saga saga = starter.startTransfer(request);
                yield respond ? new Answer.Ready(saga.toResponse()) : null;
            }
            case Request.CreateRefund request -> new Answer.Ready(starter.startRefund(request));
            case Request.AcceptHold request -> decisions.acceptHold(request);
            case Request.RejectHold request -> decisions.rejectHold(request);
            case Request.SubmitVerdict request -> decisions.applyVerdict(principal, request);
            case Request.RecordCancelDelivered request -> {
                applyCancelDelivered(request.epoch(), request.id());
                yield null;
            }
            case Request.CreateAccount request -> accounts.createAccount(principal, request);
            case Request.UpdateAccount request -> new Answer.Ready(accounts.updateAccount(principal, request));
            case Request.Deposit request -> accounts.applyDeposit(request);
            case Request.Withdraw request -> accounts.applyWithdrawal(request);
            case Request.SettingsWrite request -> new Answer.Ready(state.settings.applyWrite(request));
        };
    }
}
