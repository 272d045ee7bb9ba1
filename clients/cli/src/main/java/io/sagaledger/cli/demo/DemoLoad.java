package io.sagaledger.cli.demo;

import io.sagaledger.client.Account;
import io.sagaledger.client.NewAccount;
import io.sagaledger.client.NewTransfer;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.Transfer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;

/** Submits random transfers at all five sites, and checks the cluster against what it acknowledged. */
final class DemoLoad {
    static final int ACCOUNT_COUNT = 500;
    static final long OPENING_BALANCE = 100_000;
    static final String CURRENCY = "EUR";

    /** A request with its reply after the first commit, and the reply to a retry at another site. */
    private record Submission(
            NewTransfer request, CompletableFuture<Transfer> acknowledgement, CompletableFuture<Transfer> outcome) {}

    private final List<SagaledgerClient> clients;
    private final List<Submission> submissions = new ArrayList<>();

    /** Takes one client per site. */
    DemoLoad(List<SagaledgerClient> clients) {
        this.clients = clients;
    }

    void createAccounts() {
        listAccountIds().stream()
                .map(id -> clients.getFirst().createAccount(new NewAccount(id, CURRENCY, OPENING_BALANCE)))
                .toList()
                .forEach(CompletableFuture::join);
    }

    void submitTransfer() {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        long payer = 1 + random.nextLong(ACCOUNT_COUNT);
        long payee = 1 + (payer + random.nextLong(ACCOUNT_COUNT - 1)) % ACCOUNT_COUNT;
        var request =
                new NewTransfer(UUID.randomUUID().toString(), payer, payee, 1 + random.nextLong(OPENING_BALANCE / 4));
        SagaledgerClient client = clients.get(submissions.size() % clients.size());
        SagaledgerClient otherClient = clients.get((submissions.size() + 1) % clients.size());
        CompletableFuture<Transfer> acknowledgement = client.startTransfer(request);
        submissions.add(new Submission(
                request, acknowledgement, acknowledgement.thenCompose(_ -> otherClient.createTransfer(request))));
    }

    String formatProgress() {
        long acknowledged = submissions.stream()
                .filter(submission -> submission.acknowledgement().isDone())
                .count();
        long terminal = submissions.stream()
                .filter(submission -> submission.outcome().isDone())
                .count();
        return "submitted %5d   acknowledged %5d   terminal %5d   in progress %4d"
                .formatted(submissions.size(), acknowledged, terminal, submissions.size() - terminal);
    }

    List<Transfer> awaitOutcomes() {
        return submissions.stream()
                .map(submission -> submission.outcome().join())
                .toList();
    }

    /** Reads every acknowledged transfer by its id and compares it with the outcome of its key. */
    boolean checkAcknowledgedTransfers() {
        List<CompletableFuture<Transfer>> reads = submissions.stream()
                .map(submission -> clients.getLast()
                        .getTransfer(submission.acknowledgement().join().id()))
                .toList();
        return reads.stream().map(CompletableFuture::join).toList().equals(awaitOutcomes());
    }

    /** Compares every balance with the sum of the completed requests. */
    boolean checkBalances() {
        Map<Long, Long> changes = new HashMap<>();
        for (Submission submission : submissions) {
            if (submission.outcome().join().state() == Transfer.State.COMPLETED) {
                changes.merge(
                        submission.request().payer(), -submission.request().amount(), Long::sum);
                changes.merge(submission.request().payee(), submission.request().amount(), Long::sum);
            }
        }
        List<Account> accounts = clients.getLast().getAccounts(listAccountIds()).join();
        return accounts.size() == ACCOUNT_COUNT
                && accounts.stream()
                        .allMatch(account -> account.held() == 0
                                && account.balance() == OPENING_BALANCE + changes.getOrDefault(account.id(), 0L));
    }

    private static List<Long> listAccountIds() {
        return LongStream.rangeClosed(1, ACCOUNT_COUNT).boxed().toList();
    }
}
