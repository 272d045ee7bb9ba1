package io.sagaledger.engine.step;

import io.sagaledger.engine.context.LevelRules;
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
        if (saga.getCapturedAmount() < saga.getHeldAmountWithoutFee()) {
            long chargedFee = Money.calculateFee(saga.getFeeSchedule(), saga.getCapturedAmount());
            HoldFundsStep.releaseFunds(
                    saga,
                    context,
                    saga.getHeldAmountWithoutFee() - saga.getCapturedAmount(),
                    saga.getFee() - chargedFee);
            saga.setFee(chargedFee);
        }
        Account payer = context.getPayer(saga);
        payer.settleHold(saga.getCapturedAmount(), saga.getFee());
        saga.settledPayer = payer;
        LevelRules rules = context.machine().getRules();
        if (rules.countsPositions() && !rules.hasWindows()) {
            saga.addToPositions(context.ledger().getSealedPositions());
        }
        return StepResult.Progress.DONE;
    }
}
