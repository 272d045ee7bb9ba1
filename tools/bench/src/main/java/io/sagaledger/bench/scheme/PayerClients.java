package io.sagaledger.bench.scheme;

import com.carrotsearch.hppc.LongArrayDeque;
import io.sagaledger.bench.client.FailoverClient;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The clients of the banks that send from one worker, and their latest payments. Confined to that worker's event loop. */
final class PayerClients {
    static final long NO_SEQUENCE = -1;

    private static final int MAX_FINISHED_PAYMENTS = 1 << 12;

    private final Function<Bank, FailoverClient> clientFactory;
    private final @Nullable FailoverClient[] clients;

    /** By bank, the sequences of the answered payments that no read has used yet. */
    private final LongArrayDeque[] finishedSequences;

    PayerClients(int bankCount, Function<Bank, FailoverClient> clientFactory) {
        this.clientFactory = clientFactory;
        clients = new FailoverClient[bankCount];
        finishedSequences =
                Stream.generate(LongArrayDeque::new).limit(bankCount).toArray(LongArrayDeque[]::new);
    }

    FailoverClient getClient(Bank bank) {
        FailoverClient client = clients[bank.index()];
        if (client == null) {
            client = clientFactory.apply(bank);
            clients[bank.index()] = client;
        }
        return client;
    }

    void addFinishedPayment(PaymentReference reference) {
        LongArrayDeque sequences = finishedSequences[reference.payerBankIndex()];
        if (sequences.size() == MAX_FINISHED_PAYMENTS) {
            sequences.removeFirst();
        }
        sequences.addLast(reference.sequence());
    }

    /** Returns {@link #NO_SEQUENCE} if every payment of the bank has been read. */
    long removeLatestPayment(Bank bank) {
        LongArrayDeque sequences = finishedSequences[bank.index()];
        return sequences.isEmpty() ? NO_SEQUENCE : sequences.removeLast();
    }
}
