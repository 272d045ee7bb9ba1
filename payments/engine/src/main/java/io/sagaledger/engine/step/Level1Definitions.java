package io.sagaledger.engine.step;

import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.engine.message.StepReply;
import io.sagaledger.engine.saga.Compensation;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.SagaDefinition;
import io.sagaledger.engine.saga.StepContext;
import io.sagaledger.engine.saga.StepDefinition;
import io.sagaledger.engine.saga.StepKind;
import io.sagaledger.engine.saga.StepResult;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;

/** The definitions of the sagas that a log of level 1 starts. Its transfers have the present definition. */
public final class Level1Definitions {
    /** Its payee is not resolved before the credit. */
    public static final SagaDefinition HOLD = new SagaDefinition(
            101,
            TransferKind.HOLD,
            true,
            Step.Name.CREDIT,
            CheckPayerStep.STEP,
            HoldFundsStep.STEP,
            ApproveStep.STEP,
            AcceptStep.STEP,
            CreditStep.STEP,
            SettleStep.STEP);

    /** A hold that was already held at the upgrade, and stays so while it learns who may decide it. */
    public static final SagaDefinition MIGRATED_HOLD = new SagaDefinition(
            102,
            TransferKind.HOLD,
            true,
            Step.Name.CREDIT,
            CheckPayerStep.STEP,
            HoldFundsStep.STEP,
            ApproveStep.STEP,
            new StepDefinition(
                    Step.Name.RESOLVE_PAYEE,
                    StepKind.REMOTE,
                    TransferState.HELD,
                    new FindPayeeStep(),
                    Compensation.NONE),
            AcceptStep.STEP,
            CreditStep.STEP,
            SettleStep.STEP);

    /** Costs a fee, uses limits, and fails on a frozen account even for the operator. */
    public static final SagaDefinition REFUND = new SagaDefinition(
            103,
            TransferKind.REFUND,
            true,
            Step.Name.CREDIT,
            new CheckRefundStep(false).toDefinition(),
            HoldFundsStep.STEP,
            ApproveStep.STEP,
            CreditStep.STEP,
            SettleStep.STEP);

    private Level1Definitions() {}

    public static SagaDefinition getDefinition(TransferKind kind) {
        return switch (kind) {
            case TRANSFER -> SagaDefinitions.TRANSFER;
            case HOLD -> HOLD;
            case REFUND -> REFUND;
            default -> throw new MalformedDataException("level 1 has no saga of kind=" + kind);
        };
    }

    /** Ends only a hold without a payee, which whoever creates that id could capture. The credit still makes the other checks. */
    private static final class FindPayeeStep extends ResolvePayeeStep {
        @Override
        public StepResult applyReply(Saga saga, int sourceShard, StepReply reply, StepContext context) {
            saga.setPayeeParticipantId(reply.getPayeeParticipantId());
            return reply.getRefusal() == Reason.PAYEE_NOT_FOUND
                    ? new StepResult.Refused(Reason.PAYEE_NOT_FOUND, false)
                    : StepResult.Progress.SKIPPED;
        }
    }
}
