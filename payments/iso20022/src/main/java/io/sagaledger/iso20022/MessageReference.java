package io.sagaledger.iso20022;

/**
 * Identifies a message.
 *
 * @param definition such as {@code pacs.008.001.08}
 */
public record MessageReference(String id, String definition) {}
