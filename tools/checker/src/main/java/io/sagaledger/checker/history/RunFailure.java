package io.sagaledger.checker.history;

/** A failure outside the API, such as a node that exited by itself. */
public record RunFailure(String message) implements Event {}
