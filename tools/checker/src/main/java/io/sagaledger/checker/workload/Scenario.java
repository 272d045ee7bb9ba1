package io.sagaledger.checker.workload;

import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.Caller;
import io.sagaledger.checker.history.HistoryFile;
import io.sagaledger.checker.history.KeyForm;
import io.sagaledger.checker.history.Micros;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Request;
import io.sagaledger.checker.history.Setup;
import io.sagaledger.checker.history.Transfer;
import io.sagaledger.devcluster.ClusterFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** One client's short, seeded sequence of requests. */
final class Scenario {
    private static final int MAX_AMOUNT = 100;
    private static final int MAX_HOLD_TIMEOUT_MILLIS = 5_000;
    /** About one commit latency, so that either the decision or the deadline can win. */
    private static final int DEADLINE_RACE_MILLIS = 300;

    private static final int MAX_PAGE_SIZE = 20;
    private static final int MAX_LEG_COUNT = 4;
    private static final int MAX_LEG_AMOUNT = 20;
    private static final int CUTS_PER_GROUP = 4;
    private static final int POLLS_PER_TRANSFER = 4;

    record Leg(long payer, long payee, long amount) {}

    private final HttpApi api;
    private final HistoryFile history;
    private final RecordingClient client;
    private final Setup setup;
    private final Random random;
    private final SettlementReader settlements;

    Scenario(HttpApi api, HistoryFile history, RecordingClient client, Setup setup, long seed) {
        this.api = api;
        this.history = history;
        this.client = client;
        this.setup = setup;
        this.random = new Random(seed);
        settlements = new SettlementReader(api, history, client, random);
    }

    void sendRequests() throws IOException, InterruptedException {
        List<TaskGroup.Task> weighted = new ArrayList<>();
        weighted.addAll(Collections.nCopies(30, this::runTransfer));
        weighted.addAll(Collections.nCopies(6, this::observeTransfer));
        weighted.addAll(Collections.nCopies(25, () -> runHold(false)));
        weighted.addAll(Collections.nCopies(12, () -> runHold(true)));
        weighted.addAll(Collections.nCopies(6, () -> runGroup(createRandomLegs())));
        weighted.addAll(Collections.nCopies(6, this::runMirroredGroup));
        weighted.addAll(Collections.nCopies(6, this::sendKeyToAllSites));
        weighted.addAll(Collections.nCopies(8, this::changeIssuance));
        weighted.addAll(Collections.nCopies(15, () -> readAccount(chooseElement(setup.listAccounts()))));
        weighted.addAll(Collections.nCopies(5, this::readCut));
        weighted.addAll(Collections.nCopies(4, this::readAudit));
        weighted.addAll(Collections.nCopies(5, this::sendForbiddenRequests));
        weighted.addAll(Collections.nCopies(3, this::freezeApprovingPayer));
        weighted.addAll(Collections.nCopies(2, this::changeLimit));
        weighted.addAll(Collections.nCopies(3, this::sweepFees));
        weighted.addAll(Collections.nCopies(3, this::readAccruedFees));
        weighted.addAll(Collections.nCopies(3, this::readPositions));
        weighted.addAll(Collections.nCopies(3, () -> listHolds(chooseElement(setup.listAccounts()))));
        chooseElement(weighted).run();
    }

    private void runTransfer() throws InterruptedException {
        Request request = createSagaRequest(Operation.TRANSFER);
        for (Transfer transfer : submitCreation(sampleChance(25) ? request.withQuery("wait", "accepted") : request)) {
            if (sampleChance(40)) {
                readAsPayee(transfer);
            }
            readEffects(transfer);
            if (transfer.hasCompleted() && sampleChance(20)) {
                // Two refunds often exceed captured_amount together.
                sendConcurrently(List.of(createRefund(transfer), createRefund(transfer)));
                readEffects(transfer);
            } else if (transfer.hasCompleted() && sampleChance(10)) {
                for (Transfer refund : submitCreation(createRefund(transfer))) {
                    if (refund.hasCompleted()) {
                        sendOnce(createRefund(refund));
                    }
                }
            }
        }
    }

    /** Polls one route that can reveal the settlement of a transfer in flight, and reads the payee directly after each answer. */
    private void observeTransfer() throws InterruptedException {
        List<Long> accounts =
                new ArrayList<>(setup.selectOrdinaryAccounts(setup.closedGroup().listAccounts()));
        accounts.removeIf(account -> Caller.getOwner(account) != Caller.PLAIN_BANK);
        Collections.shuffle(accounts, random);
        long payer = accounts.getFirst();
        long payee = accounts.getLast();
        Request transfer = createKeyedRequest(Operation.TRANSFER, payer, MAX_LEG_AMOUNT)
                .withField("payer", payer)
                .withField("payee", payee);
        String consistency = random.nextBoolean() ? "local" : "confirmed";
        Request poll = chooseElement(List.of(
                transfer.withQuery("wait", "accepted"),
                Request.createLookup(transfer.toScopedKey()).withQuery("consistency", consistency),
                Request.create(Operation.GET_ACCOUNT, payer).withQuery("consistency", consistency),
                Request.create(Operation.LIST_ENTRIES, payer)
                        .withQuery("limit", 1)
                        .withQuery("consistency", consistency),
                Request.createCut(setup.listAccounts())));
        try (TaskGroup tasks = new TaskGroup(history)) {
            tasks.startTask(() -> sendOnce(transfer));
            for (int count = 0; count < POLLS_PER_TRANSFER; count++) {
                tasks.startTask(() -> {
                    Thread.sleep(random.nextInt(DEADLINE_RACE_MILLIS));
                    sendOnce(poll);
                    sendOnce(Request.create(Operation.GET_ACCOUNT, payee));
                });
            }
        }
    }

    private void runHold(boolean voidable) throws InterruptedException {
        Request request = createSagaRequest(Operation.HOLD).withField("voidable", voidable);
        long startMicros = Micros.readClock();
        for (Transfer hold : submitCreation(request)) {
            if (sampleChance(30)) {
                readAsPayee(hold);
            }
            if (hold.state().equals("held")) {
                if (sampleChance(25)) {
                    listHolds(random.nextBoolean() ? hold.payer() : hold.payee());
                }
                if (sampleChance(40)) {
                    long elapsedMillis = TimeUnit.MICROSECONDS.toMillis(Micros.readClock() - startMicros);
                    Thread.sleep(Math.max(
                            0,
                            request.getNumber("timeout_ms")
                                    - elapsedMillis
                                    + random.nextInt(-DEADLINE_RACE_MILLIS, DEADLINE_RACE_MILLIS)));
                }
                Request accept = Request.create(Operation.ACCEPT, hold.payee()).withTransferId(hold.id());
                Request capture = accept.withField("amount", 1 + random.nextLong(hold.amount()));
                Request reject = Request.create(Operation.REJECT, hold.payee()).withTransferId(hold.id());
                Request release = Request.create(Operation.VOID, hold.payer()).withTransferId(hold.id());
                sendConcurrently(Stream.of(
                                accept,
                                capture,
                                random.nextBoolean() ? reject : reject.withField("reason_code", "AC04"),
                                release)
                        .filter(decision -> decision.operation() == Operation.VOID
                                ? voidable || sampleChance(10)
                                : random.nextBoolean())
                        .toList());
            }
            readEffects(hold);
        }
    }

    private List<Leg> createRandomLegs() {
        return Stream.generate(() -> createSagaRequest(Operation.TRANSFER))
                .limit(random.nextInt(2, MAX_LEG_COUNT + 1))
                .map(transfer ->
                        new Leg(transfer.account(), transfer.getNumber("payee"), 1 + random.nextLong(MAX_LEG_AMOUNT)))
                .toList();
    }

    /** Moves one amount to or from every mirrored account, and meanwhile reads pairs of them, often without the coordinator's shard. */
    private void runMirroredGroup() throws InterruptedException {
        long other =
                chooseElement(setup.selectOrdinaryAccounts(setup.closedGroup().listAccounts()));
        long amount = 1 + random.nextLong(MAX_LEG_AMOUNT);
        // The mirrored accounts pay more often, because an approval fails more of those groups.
        boolean split = sampleChance(40);
        List<Long> mirrored = new ArrayList<>(setup.listMirroredAccounts());
        Collections.shuffle(mirrored, random);
        List<Leg> legs = mirrored.stream()
                .map(account -> split ? new Leg(other, account, amount) : new Leg(account, other, amount))
                .toList();
        try (TaskGroup tasks = new TaskGroup(history)) {
            tasks.startTask(() -> runGroup(legs));
            for (int count = 0; count < CUTS_PER_GROUP; count++) {
                Thread.sleep(random.nextInt(DEADLINE_RACE_MILLIS));
                Collections.shuffle(mirrored, random);
                Request cut = Request.createCut(mirrored.subList(0, 2));
                tasks.startTask(() -> sendOnce(cut));
            }
        }
    }

    private void runGroup(List<Leg> legs) throws InterruptedException {
        long firstPayer = legs.getFirst().payer();
        boolean hasOneBank = legs.stream().allMatch(leg -> Caller.getOwner(leg.payer()) == Caller.getOwner(firstPayer));
        Request request = Request.create(Operation.TRANSFER_GROUP, firstPayer)
                .withKey(createKey())
                .withKeyForm(chooseElement(List.of(KeyForm.values())))
                .withField("legs", legs);
        if (!hasOneBank) {
            sendOnce(request.withUnauthorizedCaller(request.caller()));
            request = request.withCaller(Caller.OPERATOR);
        }
        List<Transfer> transfers = submitCreation(sampleChance(25) ? request.withQuery("wait", "accepted") : request);
        if (transfers.isEmpty()) {
            return;
        }
        Transfer leg = chooseElement(transfers);
        Request read = Request.create(Operation.GET_TRANSFER_GROUP).withTransferId(String.valueOf(leg.groupId()));
        readAsPayee(leg);
        sendOnce(
                sampleChance(75)
                        ? read.withCaller(request.caller())
                        : read.withUnauthorizedCaller(Caller.getNonOwner(firstPayer)));
        if (leg.hasCompleted()
                && Collections.disjoint(setup.listMirroredAccounts(), List.of(leg.payer(), leg.payee()))) {
            sendOnce(createRefund(leg));
        }
    }

    private void sendKeyToAllSites() {
        Request request = createSagaRequest(sampleChance(75) ? Operation.TRANSFER : Operation.HOLD);
        try (TaskGroup tasks = new TaskGroup(history)) {
            for (String site : setup.sites()) {
                Request variant = sampleChance(15)
                        ? chooseElement(List.of(
                                request.withField("amount", request.getNumber("amount") + 1), addMetadata(request)))
                        : request;
                ClusterFile.Node node = api.chooseNode(random, site);
                KeyForm form = chooseElement(List.of(KeyForm.values()));
                tasks.startTask(() -> client.sendOnce(variant.withKeyForm(form), node));
            }
            if (sampleChance(25)) {
                Request ambiguous =
                        request.withKey(random.nextBoolean() ? request.key() + ' ' : '"' + request.key() + '"');
                tasks.startTask(() -> sendOnce(ambiguous.withKeyForm(KeyForm.BATCH_LINE)));
            }
        }
    }

    private void changeIssuance() throws InterruptedException {
        // Deposits are more frequent, to replace the money that fees remove.
        submitCreation(createIssuance(sampleChance(55) ? Operation.DEPOSIT : Operation.WITHDRAWAL));
        if (sampleChance(25)) {
            readAudit();
        }
    }

    /** Sends a stranger's verdict and then a freeze while a saga is approving. Only the operator's freeze may end it. */
    private void freezeApprovingPayer() throws InterruptedException {
        boolean byOperator = sampleChance(65);
        long payer = setup.selectFreezableAccount(byOperator);
        Request update = Request.create(Operation.UPDATE_ACCOUNT, payer)
                .withCaller(byOperator ? Caller.OPERATOR : Caller.APPROVING_BANK);
        Request creation = createSagaRequest(random.nextBoolean() ? Operation.TRANSFER : Operation.HOLD, payer);
        for (Transfer saga :
                sendOnce(creation.withQuery("wait", "accepted")).result().transfers()) {
            Request verdict = Request.create(Operation.VERDICT)
                    .withUnauthorizedCaller(Caller.PLAIN_BANK)
                    .withTransferId(saga.id())
                    .withField("approved", true)
                    .withField("epoch", saga.steps().getFirst().epoch());
            Request freeze = addOptionalKey(update.withField("status", "frozen"));
            sendConcurrently(List.of(verdict, freeze));
            sendOnce(Request.create(Operation.GET_TRANSFER, payer).withTransferId(saga.id()));
            if (!byOperator) {
                // The bank's freeze must outlast this.
                sendOnce(addOptionalKey(update.withCaller(Caller.OPERATOR).withField("status", "open")));
            }
            sendWithRetries(addOptionalKey(update.withField("status", "open")));
            if (!freeze.key().isEmpty() && sampleChance(50)) {
                sendWithRetries(freeze);
                // The repetition applies if every earlier attempt failed.
                sendWithRetries(update.withField("status", "open"));
            }
        }
    }

    private Request addOptionalKey(Request update) {
        return random.nextBoolean() ? update.withKey(createKey()) : update;
    }

    private void changeLimit() throws InterruptedException {
        long account = setup.selectLimitedAccount();
        Request update = addOptionalKey(Request.create(Operation.UPDATE_ACCOUNT, account));
        Request loosening = update.withUnauthorizedCaller(Caller.getOwner(account));
        sendOnce(chooseElement(List.of(
                update.withField("limits", Map.of("per_transfer", Setup.PARTICIPANT_LIMIT)),
                update.withField("limits", Map.of("per_transfer", Setup.OPERATOR_LIMIT)),
                update.withCaller(Caller.OPERATOR).withField("limits", Map.of("per_transfer", Setup.OPERATOR_LIMIT)),
                loosening.withField("limits", Map.of("per_transfer", Setup.OPERATOR_LIMIT + 1)),
                loosening.withField("limits", Map.of()))));
    }

    private void sweepFees() throws InterruptedException {
        long account = chooseElement(setup.openGroup().listAccounts());
        Request sweep = Request.create(Operation.FEE_SWEEP, account)
                .withCaller(Caller.OPERATOR)
                .withKey(createKey())
                .withCurrency(setup.openGroup().currency())
                .withField("account", account);
        try (TaskGroup tasks = new TaskGroup(history)) {
            tasks.startTask(() -> submitCreation(sweep));
            Thread.sleep(random.nextInt(DEADLINE_RACE_MILLIS));
            tasks.startTask(this::readAudit);
            tasks.startTask(this::readAccruedFees);
        }
    }

    private void readPositions() throws InterruptedException {
        sendOnce(Request.create(Operation.GET_POSITIONS)
                .withCaller(chooseElement(List.of(Caller.OPERATOR, Caller.PLAIN_BANK, Caller.APPROVING_BANK))));
    }

    private void readAccruedFees() throws InterruptedException {
        sendOnce(Request.create(Operation.GET_ACCRUED_FEES)
                .withCurrency(setup.openGroup().currency()));
    }

    private void listHolds(long account) throws InterruptedException {
        Request request =
                Request.create(Operation.LIST_HOLDS, account).withQuery("limit", 1 + random.nextInt(MAX_PAGE_SIZE));
        // Another participant may name the account too, and gets only the holds to which it is a party.
        Request filtered = request.withQuery("account", account);
        sendOnce(chooseElement(List.of(request, filtered, filtered.withCaller(Caller.getNonOwner(account)))));
    }

    /** The payee's participant can find a credit in its entries before the payer's shard has learned of it. */
    private void readAsPayee(Transfer transfer) throws InterruptedException {
        if (transfer.state().equals("crediting") && setup.listAccounts().contains(transfer.payee())) {
            sendOnce(Request.create(Operation.LIST_ENTRIES, transfer.payee())
                    .withQuery("limit", MAX_PAGE_SIZE)
                    .withQuery("consistency", "local"));
        }
        sendOnce(Request.create(Operation.GET_TRANSFER, transfer.payee()).withTransferId(transfer.id()));
    }

    private void sendForbiddenRequests() throws InterruptedException {
        Request debit = createSagaRequest(Operation.TRANSFER);
        Caller nonOwner = Caller.getNonOwner(debit.account());
        List<Request> requests = List.of(
                debit,
                createIssuance(Operation.DEPOSIT),
                Request.create(Operation.AUDIT),
                Request.create(Operation.GET_ACCRUED_FEES)
                        .withCurrency(setup.openGroup().currency()),
                Request.create(Operation.GET_ACCOUNT, debit.account()),
                Request.create(Operation.LIST_ENTRIES, debit.account()));
        sendOnce(chooseElement(requests).withUnauthorizedCaller(random.nextBoolean() ? nonOwner : Caller.REVOKED));
        for (Transfer hold : submitCreation(createSagaRequest(Operation.HOLD))) {
            Request request = chooseElement(List.of(
                    Request.createLookup(hold.toScopedKey()),
                    createRefund(hold),
                    Request.create(Operation.ACCEPT, hold.payee()).withTransferId(hold.id()),
                    Request.create(Operation.REJECT, hold.payee()).withTransferId(hold.id())));
            sendOnce(request.withUnauthorizedCaller(Caller.getNonOwner(request.account())));
            if (Caller.getOwner(hold.payer()) == Caller.getOwner(hold.payee())) {
                sendOnce(Request.create(Operation.GET_TRANSFER)
                        .withTransferId(hold.id())
                        .withUnauthorizedCaller(Caller.getNonOwner(hold.payer())));
            }
        }
    }

    /** Reads directly after an acknowledgement, when a replica is most likely to be behind. */
    private void readEffects(Transfer transfer) throws InterruptedException {
        switch (random.nextInt(7)) {
            case 0 ->
                sendOnce(
                        Request.create(Operation.GET_TRANSFER, transfer.payer()).withTransferId(transfer.id()));
            case 1 -> sendOnce(Request.createLookup(transfer.toScopedKey()));
            case 2 -> readAccount(transfer.payer());
            case 3 -> readAccount(transfer.hasCompleted() ? transfer.payee() : transfer.payer());
            case 4, 5 -> settlements.readEffects(transfer);
            default -> readCut();
        }
    }

    private void readAccount(long account) throws InterruptedException {
        Request request = sampleChance(70)
                ? Request.create(Operation.GET_ACCOUNT, account)
                : Request.create(Operation.LIST_ENTRIES, account).withQuery("limit", 1 + random.nextInt(MAX_PAGE_SIZE));
        sendOnce(sampleChance(15) ? request.withQuery("consistency", "local") : request);
    }

    private void readCut() throws InterruptedException {
        sendOnce(Request.createCut(setup.listAccounts()));
    }

    private void readAudit() throws InterruptedException {
        sendOnce(Request.create(Operation.AUDIT).withQuery("deep", sampleChance(20)));
    }

    /** Returns the transfer, if any. Some requests are never retried, which shows whether a refusal had an effect. */
    private List<Transfer> submitCreation(Request request) throws InterruptedException {
        Call call = sampleChance(30) ? sendOnce(request) : sendWithRetries(request);
        return (call.hasSucceeded() && sampleChance(15)
                        ? sendWithRetries(request.withKeyForm(KeyForm.QUOTED_HEADER))
                        : call)
                .result()
                .transfers();
    }

    private Request createSagaRequest(Operation operation) {
        return createSagaRequest(operation, chooseElement(setup.selectOrdinaryAccounts(setup.listAccounts())));
    }

    private Request createSagaRequest(Operation operation, long payer) {
        List<Long> payees = new ArrayList<>(setup.selectOrdinaryAccounts(
                sampleChance(5) ? setup.listAccounts() : setup.getGroup(payer).listAccounts()));
        payees.remove(payer);
        List<Long> invalidPayees = List.of(setup.selectMissingPayee(), setup.selectClosedPayee());
        Request request = createKeyedRequest(operation, payer, MAX_AMOUNT)
                .withField("payer", payer)
                .withField("payee", chooseElement(sampleChance(6) ? invalidPayees : payees));
        if (sampleChance(30)) {
            request = addMetadata(request);
        }
        return operation == Operation.HOLD || sampleChance(15)
                ? request.withField("timeout_ms", 1 + random.nextInt(MAX_HOLD_TIMEOUT_MILLIS))
                : request;
    }

    private Request addMetadata(Request request) {
        return request.withField("metadata", Map.of(createKey(), "", "note", "é\"".repeat(random.nextInt(600))));
    }

    private Request createRefund(Transfer original) {
        return createKeyedRequest(Operation.REFUND, original.payee(), original.amount())
                .withTransferId(original.id());
    }

    private Request createIssuance(Operation operation) {
        return createKeyedRequest(operation, chooseElement(setup.openGroup().listAccounts()), MAX_AMOUNT)
                .withCaller(Caller.OPERATOR);
    }

    private Request createKeyedRequest(Operation operation, long account, long maxAmount) {
        return Request.create(operation, account)
                .withKey(createKey())
                .withField("amount", 1 + random.nextLong(maxAmount));
    }

    private String createKey() {
        return Long.toHexString(random.nextLong());
    }

    private void sendConcurrently(List<Request> requests) {
        try (TaskGroup tasks = new TaskGroup(history)) {
            requests.forEach(request -> tasks.startTask(() -> sendWithRetries(request)));
        }
    }

    private Call sendOnce(Request request) throws InterruptedException {
        return client.sendOnce(request, api.chooseNode(random));
    }

    private Call sendWithRetries(Request request) throws InterruptedException {
        return client.sendWithRetries(request, () -> api.chooseNode(random));
    }

    private boolean sampleChance(int percent) {
        return random.nextInt(100) < percent;
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
