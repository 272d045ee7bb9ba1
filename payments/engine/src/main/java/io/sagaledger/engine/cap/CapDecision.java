package io.sagaledger.engine.cap;

/** A pool's answer to a debit or a settlement. */
public enum CapDecision {
    GRANTED,
    DECLINED,

    /** The shards have yet to return their allowances or to answer a recount. */
    UNDECIDED
}
