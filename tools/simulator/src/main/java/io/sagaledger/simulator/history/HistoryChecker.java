package io.sagaledger.simulator.history;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;

import io.sagaledger.model.Response;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.account.GetPositions;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.model.operation.fee.GetAccruedFees;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.runtime.Invariant;
import io.sagaledger.simulator.runtime.Scheduler;
import io.sagaledger.simulator.runtime.TraceEvent;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Checks the promises against what clients and the approval endpoint saw. It uses only the request interface. */
public final class HistoryChecker {
    private static final long COMMIT_TIMEOUT_NANOS = 8 * SECOND;
    private static final long AUDIT_INTERVAL_NANOS = 100 * MILLISECOND;

    private final SimulatedCluster cluster;
    private final RecordingClient client;

    public HistoryChecker(SimulatedCluster cluster, RecordingClient client) {
        this.cluster = cluster;
        this.client = client;
    }

    /** Runs the cluster until an audit at {@code node} shows no saga in flight. Fails after 30 s. */
    public void awaitAllOutcomes(SimulatedNode node) {
        Scheduler scheduler = cluster.getScheduler();
        long deadlineNanos = scheduler.getNowNanos() + SimulatedCluster.LIVENESS_TIMEOUT_NANOS;
        for (Response.Audit audit = readAudit(node); audit.inFlight() > 0; audit = readAudit(node)) {
            Invariant.P2_ONE_OUTCOME.checkCondition(
                    scheduler.getNowNanos() < deadlineNanos,
                    "sagas are in flight after 30 s with a majority: %s",
                    audit);
            scheduler.runFor(AUDIT_INTERVAL_NANOS);
        }
    }

    /** Checks a healed cluster whose clients have stopped. */
    public void checkHistory() {
        SimulatedNode node = cluster.getNodes().getFirst();
        List<Long> accounts = awaitFinalState(node);
        FinalLedger ledger = new FinalLedgerReader(cluster, client, accounts).readLedger();
        List<Response.Account> finalAccounts = client.executeAll(
                node,
                accounts.stream().map(account -> new GetAccount(account, true)).toList(),
                Response.Account.class);
        new LedgerChecker(ledger).checkLedger(finalAccounts, readAudit(node));

        client.executeAll(
                node,
                finalAccounts.stream()
                        .map(Response.Account::currency)
                        .distinct()
                        .map(GetAccruedFees::new)
                        .toList(),
                Response.AccruedFees.class);
        for (Response.GroupStatus group : client.executeAll(
                node, GroupChecker.createOutcomeReads(ledger.getTransfers()), Response.GroupStatus.class)) {
            cluster.getTrace()
                    .recordEvent(
                            group.reason() == null ? TraceEvent.GROUP_COMPLETED : TraceEvent.GROUP_COMPENSATED, group);
        }
        checkOperations(client.awaitAllResponses(), ledger);
        for (Response.Transfer transfer : ledger.getTransfers()) {
            boolean completed = transfer.state() == TransferState.COMPLETED;
            cluster.getTrace()
                    .recordEvent(completed ? TraceEvent.TRANSFER_COMPLETED : TraceEvent.TRANSFER_COMPENSATED, transfer);
        }
    }

    /** Checks a healed cluster that has lost entries, and whose clients have stopped. */
    public void checkLosses() {
        SimulatedNode node = cluster.getNodes().getFirst();
        List<GetAccount> reads = awaitFinalState(node).stream()
                .map(account -> new GetAccount(account, true))
                .toList();
        List<Long> survivingAccounts = client.executeAll(node, reads, Response.class).stream()
                .flatMap(response ->
                        response instanceof Response.Account account ? Stream.of(account.id()) : Stream.empty())
                .toList();
        Response.Audit audit = readAudit(node);
        FinalLedgerReader.SiteLedger ledger = new FinalLedgerReader(cluster, client, survivingAccounts).readAllSites();
        LossChecker.checkLosses(ledger, audit);
        RecallChecker.checkTotals(ledger.transfers());
        // Every group must end, unless its coordinator has lost it.
        client.executeAll(node, GroupChecker.createOutcomeReads(ledger.transfers()), Response.class);
        readPositions();
        client.awaitAllResponses().forEach(PositionChecker::checkZeroSum);
        new CapProbe(client, node).checkHeadrooms("recovered");
        var windows = new WindowChecker(cluster, client);
        windows.checkTotals(ledger.transfers());
        windows.checkRecoveryMarks();
        LossChecker.listRepeatedCredits(ledger, client.getCompletionMillisById())
                .forEach(id -> cluster.getTrace().recordEvent(TraceEvent.CREDIT_LOST, id));
        audit.losses()
                .transfers()
                .forEach(loss -> cluster.getTrace()
                        .recordEvent(loss.debitMissing() ? TraceEvent.DEBIT_LOST : TraceEvent.CREDIT_LOST, loss));
    }

    /** Runs until every request is answered and every saga has ended, and returns the accounts that were created. */
    public List<Long> awaitFinalState(SimulatedNode node) {
        List<Long> accounts = listAccounts(client.awaitAllResponses());
        // A write that was answered with OUTCOME_UNKNOWN may still take effect when its delayed frame arrives, or while
        // a
        // replica resubmits it.
        Scheduler scheduler = cluster.getScheduler();
        long lastEffectNanos = Math.max(
                cluster.getNetwork().getLastReorderedArrivalNanos(),
                client.getLastUnknownOutcomeNanos() + COMMIT_TIMEOUT_NANOS);
        scheduler.runFor(lastEffectNanos + SECOND - scheduler.getNowNanos());
        awaitAllOutcomes(node);
        return accounts;
    }

    private void checkOperations(List<Operation> operations, FinalLedger ledger) {
        var observations = new Observations(operations);
        var writes = new WriteIndex(operations, observations);
        var changes = new ChangeLog(operations);
        operations.forEach(new ResponseChecker(ledger)::checkResponse);
        ledger.getTransfers().forEach(new OutcomeChecker(writes)::checkOutcome);
        operations.stream()
                .filter(read -> read.getResponse() instanceof Response.Accounts cut
                        && !new GroupCut(ledger, cut.accounts())
                                .getRequiredPostings()
                                .isEmpty())
                .forEach(read -> cluster.getTrace().recordEvent(TraceEvent.GROUP_CROSSED_CUT, read));
        var versions = new Versions(ledger, operations, client.listNotices());
        var settings = new SettingsChecker(changes, writes);
        var readOrder = new ReadOrderChecker(ledger, versions, writes, settings);
        operations.forEach(readOrder::checkRead);
        ledger.getTransfers().forEach(readOrder::checkDecline);
        operations.forEach(new AccessChecker(ledger, observations, writes)::checkAccess);
        operations.forEach(settings::checkToken);
        ledger.getTransfers().forEach(settings::checkFee);
        var accountRules = new AccountRuleChecker(changes, observations, writes);
        operations.forEach(accountRules::checkOperation);
        ledger.getTransfers().forEach(accountRules::checkTransfer);
        var participants = new ParticipantChecker(changes, observations, writes);
        ledger.getTransfers().forEach(participants::checkSuspension);
        var credits = new CreditChecker(ledger, versions, writes, accountRules, participants);
        ledger.getTransfers().forEach(credits::checkCredit);
        credits.checkClosedAccounts(operations);
        new GroupChecker(ledger, writes, participants).checkGroups(operations);
        operations.forEach(participants::checkIdRanges);
        participants.checkAccountLists(
                operations, ledger.getAccounts(), cluster.getTopology().sharding());
        new FeeChecker(ledger, observations, writes).checkFees(operations);
        var positions = new PositionChecker(ledger, observations, writes, versions);
        operations.forEach(positions::checkPositions);
        positions.checkFinalPositions(readPositions());
        var capProbe = new CapProbe(client, cluster.getNodes().getFirst());
        new CapChecker(ledger, changes, observations, writes).checkCaps(operations, capProbe);
        capProbe.checkHeadrooms("healed");
        var windows = new WindowChecker(cluster, client);
        windows.checkTotals(ledger.getTransfers());
        windows.checkRecoveryMarks();
        windows.checkStamps(ledger, client.awaitAllResponses(), observations, writes);
        new TransactionChecker(cluster, ledger, observations, operations).checkTransactions(client.listLookups());
        new AliasChecker(operations, writes).checkAliases(ledger);
        new QuotaChecker(ledger, observations, writes).checkQuotas(operations);
        new RecallChecker(cluster, ledger).checkRecalls();
        new ApprovalChecker(cluster, ledger, writes, participants).checkApprovals();
    }

    private Response.Positions readPositions() {
        return client.executeRequest(cluster.getNodes().getFirst(), new GetPositions(null), Response.Positions.class);
    }

    private Response.Audit readAudit(SimulatedNode node) {
        return client.executeRequest(node, new GetAudit(true), Response.Audit.class);
    }

    private static List<Long> listAccounts(List<Operation> operations) {
        Set<Long> accounts = new TreeSet<>();
        for (Operation operation : operations) {
            if (operation.getRequest() instanceof CreateAccount creation && operation.isSuccessful()) {
                accounts.add(creation.account());
            }
        }
        return List.copyOf(accounts);
    }
}
