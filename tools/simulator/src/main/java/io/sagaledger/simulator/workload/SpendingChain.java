package io.sagaledger.simulator.workload;

import io.sagaledger.model.Limits;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.simulator.history.Operation;
import io.sagaledger.simulator.history.RecordingClient;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Passes one amount around a ring of otherwise empty accounts. Each spends it, at any site, as soon as a response shows its arrival. */
final class SpendingChain {
    private static final long FIRST_ACCOUNT = 5000;
    private static final int ACCOUNT_COUNT = 4;
    private static final int TRANSFERS_PER_BURST = 3;
    private static final long AMOUNT = 10;
    private static final long TIMEOUT_MILLIS = 2_000;

    private final RecordingClient recorder;
    private final WorkloadClient client;
    private int payerIndex;
    private int keyCount;
    private @Nullable Operation attempt;

    SpendingChain(RecordingClient recorder, WorkloadClient client) {
        this.recorder = recorder;
        this.client = client;
    }

    void createAccounts() {
        recorder.executeAll(
                client.chooseNode(),
                IntStream.range(0, ACCOUNT_COUNT)
                        .mapToObj(index -> new CreateAccount(
                                getAccount(index),
                                "CHF",
                                WorkloadFixture.PLAIN_PARTICIPANT,
                                index == 0 ? AMOUNT : 0,
                                Limits.NONE))
                        .toList(),
                Response.Account.class);
    }

    /** Repeats the last transfer if it has no result. */
    void startBurst() {
        if (attempt == null || attempt.isDone()) {
            submitTransfer(TRANSFERS_PER_BURST);
        }
    }

    private void submitTransfer(int remainingCount) {
        var request = new CreateTransfer(
                getAccount(payerIndex),
                "chain-" + keyCount,
                getAccount(payerIndex + 1),
                AMOUNT,
                TIMEOUT_MILLIS,
                null,
                false,
                true);
        attempt = recorder.submitRequest(client.chooseNode(), Principal.OPERATOR, request, operation -> {
            if (operation.equals(attempt) && operation.hasResult()) {
                keyCount++;
                // After a forced recovery, another account may have the amount.
                if (operation.getResponse() instanceof Response.Transfer transfer
                        && (transfer.reason() == null || transfer.reason() == Reason.INSUFFICIENT_FUNDS)) {
                    payerIndex++;
                }
                if (remainingCount > 1 && client.isRunning()) {
                    submitTransfer(remainingCount - 1);
                }
            }
        });
    }

    private static long getAccount(int index) {
        return FIRST_ACCOUNT + index % ACCOUNT_COUNT;
    }
}
