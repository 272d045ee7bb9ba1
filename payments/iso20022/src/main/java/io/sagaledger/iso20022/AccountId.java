package io.sagaledger.iso20022;

/** An IBAN in upper case, or the value of {@code Othr/Id}. */
public record AccountId(Scheme scheme, String value) {
    /** The element that holds the value. */
    public enum Scheme {
        IBAN,
        OTHER
    }
}
