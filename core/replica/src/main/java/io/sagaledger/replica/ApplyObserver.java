package io.sagaledger.replica;

import io.sagaledger.engine.Answer;
import io.sagaledger.engine.SagaEffects;
import io.sagaledger.model.Request;
import org.jspecify.annotations.Nullable;

/** Receives the effects of applying a log entry. */
interface ApplyObserver extends SagaEffects {
    /** Reports a write; {@code answer} is present in the site that forwarded it. */
    void onWriteApplied(long requestId, Request.Write write, @Nullable Answer answer);

    /** Reports that the key of a write that this site forwarded is in use. */
    void onRetryApplied(long requestId);

    /** Reports that the state is exactly that of every cut from {@code firstCutNumber} to {@code lastCutNumber}. */
    void onCuts(long firstCutNumber, long lastCutNumber);
}
