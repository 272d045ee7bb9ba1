package io.sagaledger.checker.history;

/** The site of the message stream on which an {@link ApprovalCall} arrived. */
public record StreamDelivery(long timeMicros, String site, String transferId) implements Event {}
