package io.sagaledger.engine.saga;

import io.sagaledger.engine.history.HistoryAppender;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.engine.state.Stamp;
import io.sagaledger.ledger.Account;

/** What a step may read and change besides its saga. */
public record StepContext(MachineState state, HistoryAppender history) {
    public Account getAccount(long id) {
        return state.ledger.getAccount(id);
    }

    /** Returns the owner and log time of the entry that is being applied. */
    public Stamp getStamp() {
        return state.context.getStamp();
    }
}
