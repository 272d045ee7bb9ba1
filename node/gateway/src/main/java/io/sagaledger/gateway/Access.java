package io.sagaledger.gateway;

/** Who may call a route. */
public enum Access {
    /** Needs no token. */
    PUBLIC,
    /** Needs the token of a participant or of the operator. */
    AUTHENTICATED,
    OPERATOR
}
