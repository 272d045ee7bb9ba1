package io.sagaledger.model.api;

/** Who may submit an operation. The shard checks it against its own settings when it executes the request. */
public enum Authorization {
    /** Any valid token. The operation's handler limits the records that the caller reaches. */
    ANY_CALLER,
    /** The participant that holds the request's account, or the operator. */
    ACCOUNT_OWNER,
    OPERATOR
}
