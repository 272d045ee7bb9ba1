package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.SHARDING;

import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The specification of transfers in one currency. It stores only sagas, and derives balances and limit usage from them. */
final class ReferenceModel {
    static final int ACCOUNT_COUNT = 6;
    static final long OPENING_BALANCE = 1_000;
    static final Limits LIMITS = new Limits(450, 1_500);

    static final class ModelSaga {
        final CreateTransfer terms;
        final ModelSaga original;
        final long startMillis;
        final Settings.FeeSchedule schedule;
        TransferState state;
        Reason reason;
        long capturedAmount;
        boolean credited;
        boolean resolving;

        ModelSaga(CreateTransfer terms, ModelSaga original, long startMillis, Settings.FeeSchedule schedule) {
            this.terms = terms;
            this.original = original;
            this.startMillis = startMillis;
            this.schedule = schedule;
        }

        long addFee(long amount) {
            return amount + schedule.fixed() + (amount * schedule.basisPoints() + 5_000) / 10_000;
        }

        long getDebitedAmount() {
            return state == TransferState.COMPLETED ? capturedAmount : terms.amount();
        }
    }

    final List<ModelSaga> sagas = new ArrayList<>();
    final Map<Long, AccountStatus> statuses = new HashMap<>();
    private final Map<Integer, ArrayDeque<Runnable>> outboxes = new HashMap<>();
    private long deliveryMillis;

    static boolean needsApproval(long account) {
        return account % 3 == 0;
    }

    long getBalance(long account) {
        return OPENING_BALANCE
                - listDebits(account)
                        .mapToLong(saga -> saga.addFee(saga.getDebitedAmount()))
                        .sum()
                + sagas.stream()
                        .filter(saga -> saga.credited && saga.terms.payee() == account)
                        .mapToLong(saga -> saga.capturedAmount)
                        .sum();
    }

    long getHeld(long account) {
        return listDebits(account)
                .filter(saga -> !saga.state.isTerminal())
                .mapToLong(saga -> saga.addFee(saga.terms.amount()))
                .sum();
    }

    void startSaga(ModelSaga saga) {
        Reason refusal = checkPayer(saga);
        sagas.add(saga);
        if (refusal != null) {
            finishSaga(saga, refusal);
        } else if (needsApproval(saga.terms.account())) {
            saga.state = TransferState.APPROVING;
            if (saga.terms.hold() || saga.original != null) {
                queryPayeeParticipant(saga);
            }
        } else {
            approveSaga(saga);
        }
    }

    /** No verdict counts until the answer, which precedes the request for approval. */
    private void queryPayeeParticipant(ModelSaga saga) {
        long payer = saga.terms.account();
        long payee = saga.terms.payee();
        saga.resolving = true;
        deliveryMillis = 0;
        sendMessage(
                payer,
                payee,
                () -> sendMessage(
                        payee,
                        payer,
                        () -> decideSaga(saga, TransferState.APPROVING, deliveryMillis, () -> saga.resolving = false)));
    }

    void decideSaga(ModelSaga saga, TransferState waitingState, long timeMillis, Runnable decision) {
        if (saga.state != waitingState) {
            return;
        }
        if (timeMillis >= saga.startMillis + saga.terms.timeoutMillis()) {
            finishSaga(saga, Reason.EXPIRED);
        } else {
            decision.run();
        }
    }

    void expireSagas(long timeMillis) {
        for (ModelSaga saga : sagas) {
            decideSaga(saga, TransferState.APPROVING, timeMillis, () -> {});
            decideSaga(saga, TransferState.HELD, timeMillis, () -> {});
        }
    }

    void approveSaga(ModelSaga saga) {
        if (saga.terms.hold()) {
            resolvePayee(saga);
        } else {
            captureAmount(saga, saga.terms.amount());
        }
    }

    private void resolvePayee(ModelSaga saga) {
        long payer = saga.terms.account();
        long payee = saga.terms.payee();
        saga.state = TransferState.APPROVING;
        saga.resolving = true;
        // A step within one shard runs in the commit that has just checked the deadline.
        deliveryMillis = 0;
        sendMessage(payer, payee, () -> {
            Reason refusal = checkPayee(payee);
            Runnable onReply =
                    refusal == null ? () -> saga.state = TransferState.HELD : () -> finishSaga(saga, refusal);
            sendMessage(payee, payer, () -> decideSaga(saga, TransferState.APPROVING, deliveryMillis, onReply));
        });
    }

    /** Applies the operator's change. */
    void setStatus(long account, AccountStatus status) {
        statuses.put(account, status);
        if (status != AccountStatus.OPEN) {
            listDebits(account)
                    .filter(saga -> saga.state == TransferState.APPROVING)
                    .forEach(saga -> finishSaga(
                            saga, status == AccountStatus.FROZEN ? Reason.PAYER_FROZEN : Reason.PAYER_CLOSED));
        }
    }

    void captureAmount(ModelSaga saga, long amount) {
        long payer = saga.terms.account();
        long payee = saga.terms.payee();
        saga.state = TransferState.CREDITING;
        saga.capturedAmount = amount;
        sendMessage(payer, payee, () -> {
            Reason refusal = checkPayee(payee);
            saga.credited = refusal == null;
            sendMessage(payee, payer, () -> finishSaga(saga, refusal));
        });
    }

    void finishSaga(ModelSaga saga, Reason reason) {
        saga.state = reason == null ? TransferState.COMPLETED : TransferState.COMPENSATED;
        saga.reason = reason;
    }

    void deliverMessage(int sourceShard, long timeMillis) {
        deliveryMillis = timeMillis;
        outboxes.get(sourceShard).remove().run();
    }

    private void sendMessage(long sourceAccount, long destinationAccount, Runnable delivery) {
        int sourceShard = SHARDING.getShard(sourceAccount);
        if (sourceShard == SHARDING.getShard(destinationAccount)) {
            delivery.run();
        } else {
            outboxes.computeIfAbsent(sourceShard, _ -> new ArrayDeque<>()).add(delivery);
        }
    }

    private Reason checkPayee(long payee) {
        if (payee > ACCOUNT_COUNT) {
            return Reason.PAYEE_NOT_FOUND;
        }
        return statuses.get(payee) == AccountStatus.CLOSED ? Reason.PAYEE_CLOSED : null;
    }

    private Reason checkPayer(ModelSaga saga) {
        long payer = saga.terms.account();
        long amount = saga.terms.amount();
        if (saga.original != null
                && amount + sumDebits(payer, other -> saga.original.equals(other.original))
                        > saga.original.capturedAmount) {
            return Reason.REFUND_EXCEEDS_CAPTURED;
        }
        AccountStatus status = statuses.getOrDefault(payer, AccountStatus.OPEN);
        // The test submits refunds as the operator.
        if (status == AccountStatus.CLOSED || (status == AccountStatus.FROZEN && saga.original == null)) {
            return status == AccountStatus.FROZEN ? Reason.PAYER_FROZEN : Reason.PAYER_CLOSED;
        }
        if (saga.addFee(amount) > getBalance(payer)) {
            return Reason.INSUFFICIENT_FUNDS;
        }
        if (saga.original != null) {
            return null;
        }
        long dailyUsage = sumDebits(
                payer,
                other -> other.original == null
                        && Duration.ofMillis(other.startMillis).toDays()
                                == Duration.ofMillis(saga.startMillis).toDays());
        return amount > LIMITS.perTransfer() || dailyUsage + amount > LIMITS.daily() ? Reason.LIMIT_EXCEEDED : null;
    }

    private long sumDebits(long account, Predicate<ModelSaga> filter) {
        return listDebits(account)
                .filter(filter)
                .mapToLong(ModelSaga::getDebitedAmount)
                .sum();
    }

    private Stream<ModelSaga> listDebits(long account) {
        return sagas.stream()
                .filter(saga -> saga.terms.account() == account && saga.state != TransferState.COMPENSATED);
    }
}
