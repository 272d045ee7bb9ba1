package io.sagaledger.devcluster;

/** The direction from one node to another, by node id. */
public record Link(String from, String to) {}
