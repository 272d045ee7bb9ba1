package io.sagaledger.engine.step;

import io.sagaledger.engine.saga.Compensation;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.StepContext;
import io.sagaledger.engine.saga.StepDefinition;
import io.sagaledger.engine.saga.StepResult;
import io.sagaledger.ledger.Account;
import io.sagaledger.ledger.Money;
import io.sagaledger.model.Step;

/** Closes the payer's hold: releases what was not captured, and moves the fee on the rest to the shard's fee account. */
public final class SettleStep {
    public static final StepDefinition STEP =
            StepDefinition.ofLocal(Step.Name.SETTLE, SettleStep::settleHold, Compensation.NONE);

    private SettleStep() {}

    private static StepResult settleHold(Saga saga, StepContext context) {
        if (saga.capturedAmount < saga.amount) {
            long chargedFee = Money.calculateFee(saga.feeSchedule, saga.capturedAmount);
            HoldFundsStep.releaseFunds(saga, context, saga.amount - saga.capturedAmount, saga.fee - chargedFee);
            saga.fee = chargedFee;
        }
        Account payer = context.getAccount(saga.payer);
        payer.settleHold(saga.capturedAmount, saga.fee);
        saga.settledPayer = payer;
        return StepResult.Progress.DONE;
    }
}
