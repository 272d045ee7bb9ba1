package io.sagaledger.model;

/** An executed saga step, with the site index and epoch of the owner that logged it. */
public record Step(Name name, int site, long epoch, long timeMillis) {
    public enum Name {
        HOLD,
        CHECK,
        APPROVE,
        ACCEPT,
        CREDIT,
        SETTLE,
        RELEASE
    }
}
