package io.sagaledger.checker.check;

/** Checks one promise against a history. */
interface Check {
    String getName();

    void checkHistory(History history, Violations violations);
}
