package io.sagaledger.bench.library;

import io.sagaledger.client.Account;
import io.sagaledger.client.NewAccount;
import io.sagaledger.client.NewTransfer;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.Transfer;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The accounts of one {@code bench-client} run, and the balances that its results imply. Thread-safe. */
final class ClientAccounts {
    private static final long OPENING_BALANCE = 1_000_000_000;
    private static final int MAX_AMOUNT = 100;

    private final long firstId;
    private final AtomicLongArray balanceChanges;

    ClientAccounts(long firstId, int accountCount) {
        this.firstId = firstId;
        this.balanceChanges = new AtomicLongArray(accountCount);
    }

    /** Uses the currency code that ISO 4217 reserves for tests. */
    void createAccounts(SagaledgerClient operator, String participant) {
        callForEachAccount(id -> operator.createAccount(new NewAccount(id, "XTS", participant, OPENING_BALANCE, null)));
    }

    NewTransfer planTransfer() {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        int accountCount = balanceChanges.length();
        int payer = random.nextInt(accountCount);
        int payee = (payer + random.nextInt(1, accountCount)) % accountCount;
        String key = new UUID(random.nextLong(), random.nextLong()).toString();
        return new NewTransfer(key, firstId + payer, firstId + payee, 1 + random.nextInt(MAX_AMOUNT));
    }

    /** Returns whether {@code result} is the completed {@code request}, and books it. */
    boolean recordResult(NewTransfer request, Transfer result) {
        balanceChanges.addAndGet((int) (request.payer() - firstId), -request.amount() - result.fee());
        balanceChanges.addAndGet((int) (request.payee() - firstId), request.amount());
        return result.state() == Transfer.State.COMPLETED
                && request.key().equals(result.key())
                && request.payer() == result.payer()
                && request.payee() == result.payee()
                && request.amount() == result.capturedAmount();
    }

    long countWrongBalances(SagaledgerClient client) {
        List<Account> accounts = callForEachAccount(client::getAccount);
        return IntStream.range(0, accounts.size())
                .filter(index -> accounts.get(index).balance() != OPENING_BALANCE + balanceChanges.get(index))
                .count();
    }

    private List<Account> callForEachAccount(LongFunction<CompletableFuture<Account>> call) {
        List<CompletableFuture<Account>> futures = LongStream.range(firstId, firstId + balanceChanges.length())
                .mapToObj(call)
                .toList();
        return futures.stream().map(CompletableFuture::join).toList();
    }
}
