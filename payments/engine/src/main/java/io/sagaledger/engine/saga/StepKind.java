package io.sagaledger.engine.saga;

/** What a step waits for. */
public enum StepKind {
    /** Nothing: it runs in the commit that reaches it. */
    LOCAL,
    /** The replies of other shards. Its action is a {@link RemoteAction}. */
    REMOTE,
    /** A verdict on the owner's call. Its action is an {@link EndpointAction}. */
    CALL_ENDPOINT,
    /** A client's decision. */
    AWAIT_DECISION,

    /** Allowance of a net debit cap, and before that the payee's participant if it is unknown. */
    AWAIT_ALLOWANCE,
    /** The claim of the saga's transaction id. */
    AWAIT_CLAIM
}
