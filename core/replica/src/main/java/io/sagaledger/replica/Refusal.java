package io.sagaledger.replica;

/** Why a forwarded write was not appended. */
enum Refusal {
    /** The receiver cannot append in the write's epoch now. The origin forwards the write again. */
    UNAVAILABLE,
    OVERLOADED
}
