package io.sagaledger.engine.step;

import io.sagaledger.codec.CodeTable;
import io.sagaledger.engine.saga.SagaDefinition;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferKind;
import java.util.List;
import java.util.stream.Stream;

/** The table of all saga definitions. */
public final class SagaDefinitions {
    /** A transfer whose payee is attested starts with this definition. A {@link #TRANSFER} changes to it if the payee's shard requires approval. */
    public static final SagaDefinition PAYEE_APPROVED_TRANSFER = new SagaDefinition(
            6,
            TransferKind.TRANSFER,
            true,
            Step.Name.CREDIT,
            CheckPayerStep.STEP,
            HoldFundsStep.STEP,
            ApproveStep.STEP,
            ApproveStep.PAYEE_STEP,
            CreditStep.STEP,
            SettleStep.STEP);

    private static final SagaDefinition PAYEE_APPROVED_REFUND = new SagaDefinition(
            7,
            TransferKind.REFUND,
            false,
            Step.Name.CREDIT,
            CheckRefundStep.STEP,
            HoldFundsStep.STEP,
            ApproveStep.STEP,
            ApproveStep.PAYEE_STEP,
            CreditStep.STEP,
            SettleStep.STEP);

    public static final SagaDefinition TRANSFER = new SagaDefinition(
            1,
            TransferKind.TRANSFER,
            true,
            Step.Name.CREDIT,
            CheckPayerStep.STEP,
            HoldFundsStep.STEP,
            ApproveStep.STEP,
            CreditStep.createConditionalStep(PAYEE_APPROVED_TRANSFER),
            SettleStep.STEP);

    public static final SagaDefinition HOLD = new SagaDefinition(
            2,
            TransferKind.HOLD,
            true,
            Step.Name.CREDIT,
            CheckPayerStep.STEP,
            HoldFundsStep.STEP,
            ApproveStep.STEP,
            ResolvePayeeStep.STEP,
            AcceptStep.STEP,
            CreditStep.STEP,
            SettleStep.STEP);

    public static final SagaDefinition REFUND = new SagaDefinition(
            3,
            TransferKind.REFUND,
            false,
            Step.Name.CREDIT,
            CheckRefundStep.STEP,
            HoldFundsStep.STEP,
            ApproveStep.STEP,
            CreditStep.createConditionalStep(PAYEE_APPROVED_REFUND),
            SettleStep.STEP);

    /** It always has {@code reserve_cap}, because a cap can be set while it waits. The request and the accept stand for both approvals. */
    public static final SagaDefinition RECALL = new SagaDefinition(
            20,
            TransferKind.RECALL,
            false,
            Step.Name.CREDIT,
            RecallStep.STEP,
            AcceptStep.STEP,
            CheckRecallStep.STEP,
            HoldFundsStep.STEP,
            ReserveCapStep.STEP,
            CreditStep.STEP,
            SettleStep.STEP);

    public static final SagaDefinition FEE_SWEEP = new SagaDefinition(
            4,
            TransferKind.FEE_SWEEP,
            false,
            Step.Name.COLLECT_FEES,
            CheckPayeeStep.STEP,
            CollectFeesStep.STEP,
            CreditFeesStep.STEP);

    /** Its deadline applies while it waits for the commit, and is that of its group. */
    public static final SagaDefinition FIRST_LEG = createLeg(10, Step.Name.CREDIT);

    /** It has no deadline once it has voted, because its coordinator may have committed. */
    public static final SagaDefinition LEG = createLeg(11, Step.Name.COMMIT);

    /** Separates the code of a definition from that of its copy with the step {@code reserve_cap}. */
    private static final int CAPPED_CODE_OFFSET = 32;

    private static final List<SagaDefinition> CAPPED = Stream.of(
                    TRANSFER, PAYEE_APPROVED_TRANSFER, HOLD, REFUND, FIRST_LEG, LEG)
            .map(definition ->
                    definition.withStep(definition.getCode() + CAPPED_CODE_OFFSET, Step.Name.HOLD, ReserveCapStep.STEP))
            .toList();

    /** Separates the code of a definition from that of its copy with the step {@code claim} before the credit. */
    private static final int UNCLAIMED_CODE_OFFSET = 128;

    private static final List<SagaDefinition> UNCLAIMED = Stream.concat(
                    Stream.of(TRANSFER, PAYEE_APPROVED_TRANSFER), CAPPED.stream())
            .filter(definition -> definition.getKind() == TransferKind.TRANSFER && !definition.isLeg())
            .map(definition -> definition.withStep(
                    definition.getCode() + UNCLAIMED_CODE_OFFSET,
                    definition
                            .getStep(definition.getStepIndex(Step.Name.CREDIT) - 1)
                            .name(),
                    ClaimStep.STEP))
            .toList();

    private static final List<SagaDefinition> UNCAPPED = List.of(
            TRANSFER,
            HOLD,
            REFUND,
            RECALL,
            FEE_SWEEP,
            FIRST_LEG,
            LEG,
            PAYEE_APPROVED_TRANSFER,
            PAYEE_APPROVED_REFUND,
            Level1Definitions.HOLD,
            Level1Definitions.MIGRATED_HOLD,
            Level1Definitions.REFUND);

    public static final List<SagaDefinition> ALL =
            Stream.of(UNCAPPED, CAPPED, UNCLAIMED).flatMap(List::stream).toList();

    public static final CodeTable<SagaDefinition> CODES = new CodeTable<>("saga definition", ALL);

    private SagaDefinitions() {}

    /** Returns the definition that replaces {@code uncapped} for a new saga whose payer's participant has a net debit cap. */
    public static SagaDefinition getCappedDefinition(SagaDefinition uncapped) {
        return CODES.get(uncapped.getCode() + CAPPED_CODE_OFFSET);
    }

    /** Returns the definition that replaces {@code claimed} until the saga has the claim of its transaction id. */
    public static SagaDefinition getUnclaimedDefinition(SagaDefinition claimed) {
        return CODES.get(claimed.getCode() + UNCLAIMED_CODE_OFFSET);
    }

    /** Reverses {@link #getUnclaimedDefinition}. The steps before the credit keep their indexes. */
    public static SagaDefinition getClaimedDefinition(SagaDefinition unclaimed) {
        return CODES.get(unclaimed.getCode() - UNCLAIMED_CODE_OFFSET);
    }

    private static SagaDefinition createLeg(int code, Step.Name pivot) {
        return new SagaDefinition(
                code,
                TransferKind.TRANSFER,
                true,
                pivot,
                CheckPayerStep.STEP,
                HoldFundsStep.STEP,
                ApproveStep.STEP,
                ResolveLegPayeeStep.STEP,
                ApproveStep.PAYEE_STEP,
                CommitStep.STEP,
                CreditLegStep.STEP,
                SettleStep.STEP);
    }
}
