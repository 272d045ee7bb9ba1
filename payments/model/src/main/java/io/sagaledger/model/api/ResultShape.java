package io.sagaledger.model.api;

/** What a route answers with, from which the gateway derives the memory to reserve before it starts the operation. */
public enum ResultShape {
    /** A transfer whose texts are those of the request. */
    NEW_TRANSFER,
    /** A transfer, or another single object, whose texts the request does not tell. */
    STORED_OBJECT,
    ACCOUNT,
    /** As many entries as the parameter {@code limit} allows. */
    ENTRY_PAGE,
    EXPORT_PAGE,
    /** An account for each of the parameter {@code ids}, or without it a page of accounts. */
    ACCOUNT_LIST,
    HOLD_PAGE,
    KEY_MATCH_PAGE,
    /** A transfer for each leg. */
    TRANSFER_GROUP,
    AUDIT_LOG_PAGE,
    /** A summary of the cluster or of its settings. */
    REPORT
}
