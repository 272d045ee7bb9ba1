package io.sagaledger.simulator.datapath;

import io.sagaledger.codec.RecordQueue;
import io.sagaledger.model.AccountResponseRow;
import io.sagaledger.model.AliasHash;
import io.sagaledger.model.AliasType;
import io.sagaledger.model.Limits;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.PartyAliases;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransactionIdState;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferResponseRow;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.api.RequestFormat;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.alias.CreateAlias;
import io.sagaledger.model.operation.settings.CreateToken;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindTransfer;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.routing.ClientSink;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Submits rows to a {@link WorkerCluster} as gateways do, and checks each response. A tenth of the sagas are holds, which are accepted at
 * once. Each saga adds a confirmed read, of its key or of its payer.
 */
final class RowLoad implements ClientSink {
    private static final int PARTICIPANT_COUNT = 8;
    private static final int MAX_OPEN_CREATION_COUNT = 20_000;
    private static final int MAX_DRAIN_CYCLE_COUNT = 10_000;
    private static final long AMOUNT = 1_000;

    /** What a request expects. Its ordinal is the request id. */
    private enum Expectation {
        COMPLETED,
        HELD,
        READ
    }

    long completedCount;

    /** By account, if payments name their payees by alias. */
    private AliasHash[] aliases;

    private final WorkerCluster cluster;
    private final int accountCount;
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Principal> principals = new ArrayList<>();
    private final List<RecordQueue> requestsByWorker = new ArrayList<>();
    private final List<Runnable> submittersByWorker = new ArrayList<>();
    private final RecordQueue responses = new RecordQueue();
    private final ResponseRow response = new ResponseRow();
    private final RequestRow request = new RequestRow();
    private long openCount;

    /** Whether the key of each transfer is a transaction id. */
    boolean sendsTransactionIds;

    RowLoad(WorkerCluster cluster, int accountCount) {
        this.cluster = cluster;
        this.accountCount = accountCount;
        for (WorkerCluster.Worker worker : cluster.workers) {
            int client = worker.host.addClient(this);
            var requests = new RecordQueue();
            requestsByWorker.add(requests);
            submittersByWorker.add(() -> {
                while (!requests.isEmpty()) {
                    long requestId = requests.removeValue();
                    requests.removeRecord(request);
                    worker.host.submitRow(request, client, requestId);
                }
            });
        }
        createAccounts();
    }

    private void createAccounts() {
        executeAll(List.of(new PutFee("EUR", new Settings.FeeSchedule(2, 25))));
        for (int index = 0; index < PARTICIPANT_COUNT; index++) {
            String name = "bank" + index;
            executeAll(List.of(new PutParticipant(name, Patch.ofAbsent(), "secret")));
            var created = (Response.SettingsExcerpt)
                    executeAll(List.of(new CreateToken(name, name))).getFirst();
            principals.add(created.excerpt().tokens().values().iterator().next());
        }
        List<Request> creations = new ArrayList<>();
        for (long account = 1; account <= accountCount; account++) {
            creations.add(new CreateAccount(
                    account,
                    "EUR",
                    "bank" + account % PARTICIPANT_COUNT,
                    1_000_000_000,
                    new Limits(1_000_000, 1_000_000_000)));
            if (creations.size() == MAX_OPEN_CREATION_COUNT || account == accountCount) {
                executeAll(creations);
                creations.clear();
            }
        }
    }

    /** Gives each account an alias, by which it is paid from now on. */
    void createAliases() {
        aliases = new AliasHash[accountCount + 1];
        List<Request> creations = new ArrayList<>();
        for (int account = 1; account <= accountCount; account++) {
            aliases[account] = AliasHash.of(AliasType.IBAN, random.nextLong(), random.nextLong());
            creations.add(new CreateAlias(
                    aliases[account],
                    account,
                    principals.get(account % PARTICIPANT_COUNT).participantId()));
            if (creations.size() == MAX_OPEN_CREATION_COUNT || account == accountCount) {
                executeAll(creations);
                creations.clear();
            }
        }
    }

    private List<MachineResponse> executeAll(List<Request> requests) {
        List<MachineResponse> results = new ArrayList<>();
        for (Request operation : requests) {
            openCount++;
            cluster.workers
                    .get(random.nextInt(cluster.workers.size()))
                    .host
                    .submitRequest(Principal.OPERATOR, operation, result -> {
                        if (result.isProblem()) {
                            throw new AssertionError(operation + " got " + result);
                        }
                        results.add(result);
                        openCount--;
                    });
        }
        drain();
        return results;
    }

    /** Runs one cycle in which {@code sagaCount} sagas arrive. */
    void runCycle(int sagaCount) {
        for (int index = 0; index < sagaCount; index++) {
            long payer = random.nextLong(1, accountCount + 1L);
            long payee = 1 + (payer + random.nextLong(accountCount - 1L)) % accountCount;
            boolean hold = random.nextInt(10) == 0;
            var key = new PackedKey(random.nextLong(), random.nextLong(), null);
            submitRow(payer, createRequest(payer, key, payee, hold), hold ? Expectation.HELD : Expectation.COMPLETED);
        }
        for (int index = 0; index < submittersByWorker.size(); index++) {
            cluster.workers.get(index).inbox.add(submittersByWorker.get(index));
        }
        cluster.runCycle();
        while (!responses.isEmpty()) {
            Expectation expectation = Expectation.values()[(int) responses.removeValue()];
            responses.removeRecord(response);
            checkResponse(expectation);
        }
    }

    private CreateTransfer createRequest(long payer, PackedKey key, long payee, boolean hold) {
        var transfer = new CreateTransfer(payer, key, aliases == null ? payee : 0, AMOUNT, 10_000, null, hold, true);
        TransferAttributes attributes = TransferAttributes.NONE
                .withAliases(aliases == null ? PartyAliases.NONE : new PartyAliases(null, aliases[(int) payee]))
                .withTransactionIdState(
                        sendsTransactionIds && !hold ? TransactionIdState.PRESENT : TransactionIdState.NONE);
        return attributes.isEmpty() ? transfer : transfer.withOptions(null, attributes);
    }

    /** Runs cycles until every request has its response. */
    void drain() {
        for (int cycle = 0; openCount > 0; cycle++) {
            if (cycle == MAX_DRAIN_CYCLE_COUNT) {
                throw new AssertionError("openCount=%d requests have no response".formatted(openCount));
            }
            runCycle(0);
        }
    }

    private void checkResponse(Expectation expectation) {
        openCount--;
        if (expectation == Expectation.READ && response.getTypeCode() == AccountResponseRow.TYPE_CODE) {
            return;
        }
        var transfer = new TransferResponseRow(response);
        if (transfer.state() != (expectation == Expectation.HELD ? TransferState.HELD : TransferState.COMPLETED)
                || transfer.amount() != AMOUNT) {
            throw new AssertionError("expected %s, but got %s".formatted(expectation, transfer.toResponse()));
        }
        if (expectation == Expectation.HELD) {
            submitRow(transfer.payee(), new AcceptHold(transfer.id(), 0), Expectation.COMPLETED);
        } else if (expectation == Expectation.COMPLETED) {
            completedCount++;
            long payer = transfer.payer();
            submitRow(
                    payer,
                    random.nextBoolean()
                            ? new FindTransfer(payer, transfer.packedKey(), true, true)
                            : new GetAccount(payer, true),
                    Expectation.READ);
        }
    }

    private void submitRow(long callerAccount, Request operation, Expectation expectation) {
        openCount++;
        request.setBody(operation, RequestFormat.INSTANCE);
        request.setEnvelope(
                principals.get((int) (callerAccount % PARTICIPANT_COUNT)),
                operation,
                operation.getShard(cluster.topology.sharding()));
        RecordQueue requests = requestsByWorker.get(random.nextInt(requestsByWorker.size()));
        requests.addValue(expectation.ordinal());
        requests.addRecord(request);
    }

    @Override
    public void sendRow(long requestId, ResponseRow row) {
        responses.addValue(requestId);
        responses.addRecord(row);
    }

    /** A transfer that has left the memory is read as an object. */
    @Override
    public void sendResponse(long requestId, MachineRequest operation, MachineResponse result) {
        if (!(result instanceof Response.Transfer transfer)) {
            throw new AssertionError(operation + " got " + result);
        }
        var row = new ResponseRow();
        TransferResponseRow.setTransfer(row, transfer);
        sendRow(requestId, row);
    }
}
