package io.sagaledger.engine.saga;

import io.sagaledger.engine.cap.CapAllowances;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.group.LegTracker;
import io.sagaledger.engine.history.HistoryAppender;
import io.sagaledger.engine.message.Stamp;
import io.sagaledger.engine.table.ClaimGrants;
import io.sagaledger.engine.table.CollectedFees;
import io.sagaledger.engine.table.CreditBarriers;
import io.sagaledger.engine.table.CreditWatermarks;
import io.sagaledger.engine.table.FeeFlows;
import io.sagaledger.engine.table.LossTable;
import io.sagaledger.engine.table.OutcomeNotices;
import io.sagaledger.engine.table.RefundCounters;
import io.sagaledger.ledger.Account;
import io.sagaledger.ledger.Ledger;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.settings.ReplicatedSettings;
import java.util.function.Predicate;

/** What a step may read and change besides its saga. It reaches no other saga, and nothing that admits or stores one. */
public record StepContext(
        MachineContext machine,
        Ledger ledger,
        HistoryAppender history,
        ReplicatedSettings settings,
        OutcomeNotices notices,
        Predicate<Saga> hasPayeeNoticeCapacity,
        RefundCounters refunds,
        CapAllowances capAllowances,
        ClaimGrants claimGrants,
        LegTracker legs,
        LossTable losses,
        CreditBarriers barriers,
        CreditWatermarks watermarks,
        CollectedFees collectedFees,
        FeeFlows sentFees,
        FeeFlows receivedFees) {
    public Account getAccount(long id) {
        return ledger.getAccount(id);
    }

    /** Returns the payer's account, which the steps of one command look up once. */
    public Account getPayer(Saga saga) {
        if (saga.payerAccount == null) {
            saga.payerAccount = getAccount(saga.getPayer());
        }
        return saga.payerAccount;
    }

    /** Appends the hold entry that {@code saga} lacks, if any. Precedes every wait, and every other change of the payer's account. */
    public void recordHold(Saga saga) {
        if (saga.hasUnrecordedHold) {
            saga.hasUnrecordedHold = false;
            history.appendEntry(getPayer(saga), AccountEntry.Type.HOLD, saga.getHeldAmount(), saga.getId());
        }
    }

    /** Returns the owner and log time of the entry that is being applied. */
    public Stamp getStamp() {
        return machine.getStamp();
    }
}
