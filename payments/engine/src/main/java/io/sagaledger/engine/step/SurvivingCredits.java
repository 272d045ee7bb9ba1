package io.sagaledger.engine.step;

import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.message.Stamp;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.StepContext;
import io.sagaledger.engine.table.Loss;
import io.sagaledger.engine.table.LossTable;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Losses;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferKind;
import org.jspecify.annotations.Nullable;

/** Keeps a saga from crediting its payee again after the payer's shard has forgotten the first credit. */
public final class SurvivingCredits {
    private static final long LEVEL_2_MAX_RETRY_AGE_MILLIS = 86_400_000;

    private SurvivingCredits() {}

    /** Returns whether {@code saga} is, or retries, the one whose credit survives in {@code loss}. */
    public static boolean matchesSaga(Loss loss, Saga saga, MachineContext context) {
        Losses.Transfer transfer = loss.transfer();
        return transfer.debitMissing()
                && transfer.payee() == saga.getPayee()
                && transfer.currency().equals(saga.getCurrency())
                && ((saga.getKind() == TransferKind.HOLD || saga.getPayableAmount() == 0)
                        ? transfer.amount() <= saga.getAmount()
                        : transfer.amount() == saga.getPayableAmount())
                && (context.getRules().repairsLosses()
                        || transfer.id().equals(saga.getId())
                        || context.getTimeMillis() - transfer.timeMillis() < LEVEL_2_MAX_RETRY_AGE_MILLIS);
    }

    /** Records a surviving credit as the credit step of {@code saga}, and returns whether there is one. */
    public static boolean tryReuseCredit(Saga saga, StepContext context) {
        LossTable losses = context.losses();
        Loss loss = findLoss(saga, Loss.State.OPEN, losses, context.machine());
        if (loss == null || losses.isReconciling(loss)) {
            return false;
        }
        reuseCredit(saga, loss, losses, context.machine());
        // The shard may have lost that it asked the payee's endpoint. A notice with a retry's id would look like a
        // second credit.
        if (loss.transfer().id().equals(saga.getId())
                && saga.getKind() != TransferKind.HOLD
                && saga.getKind() != TransferKind.RECALL
                && !saga.isApprovalRequested(ApprovalRole.PAYEE)
                && context.settings().hasApprovalEndpoint(ApprovalRole.PAYEE, saga.getPayeeParticipantId())) {
            context.notices().sendNotice(ApprovalRole.PAYEE, saga);
        }
        return true;
    }

    public static @Nullable Loss findLoss(Saga saga, Loss.State lossState, LossTable losses, MachineContext context) {
        for (Loss loss : losses.listByKeyHash(saga.getKeyHash())) {
            if (loss.state() == lossState && matchesSaga(loss, saga, context)) {
                return loss;
            }
        }
        return null;
    }

    public static void reuseCredit(Saga saga, Loss loss, LossTable losses, MachineContext context) {
        Losses.Transfer credit = loss.transfer();
        if (context.getRules().repairsLosses() && !credit.id().equals(saga.getId())) {
            losses.putLoss(loss.withState(Loss.State.RETRIED, saga.getSequence()));
        } else {
            losses.removeLoss(loss);
        }
        saga.setCapturedAmount(credit.amount());
        saga.setPayeeParticipantId(credit.payeeParticipantId());
        Stamp stamp = context.getStamp();
        saga.setStep(Step.Name.CREDIT, new Stamp(stamp.site(), stamp.epoch(), credit.timeMillis()));
    }
}
