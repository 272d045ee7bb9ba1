package io.sagaledger.engine.handler;

import io.sagaledger.model.Request;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.KeyUsage;
import io.sagaledger.replica.machine.Principal;
import java.util.function.LongPredicate;

/** One kind of idempotency keys. Each method takes only the writes for which {@link OperationHandlers#getKeyScope} returns this scope. */
public sealed interface KeyScope
        permits KeyLookup, MessageExecutions, FencedWrites, RecallLookup, TransactionClaims, MessageOutcomes {
    long hashKey(Request write);

    KeyUsage checkKey(long keyHash, Request write, LongPredicate mightContain);

    /** Returns the request that the caller of {@code write} must be authorized for. */
    Request unwrapRequest(Request write);

    /** Answers an authorized write whose key was in use. */
    ApplyResult resolveRetry(Principal principal, Request write);
}
