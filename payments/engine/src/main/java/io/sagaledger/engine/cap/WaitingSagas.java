package io.sagaledger.engine.cap;

import io.sagaledger.model.TransferId;

/** Ends the wait of a saga for allowance. */
public interface WaitingSagas {
    enum Outcome {
        RESERVED,
        DECLINED,
        /** The cap was removed. */
        UNCAPPED
    }

    void resumeSaga(TransferId id, Outcome outcome);
}
