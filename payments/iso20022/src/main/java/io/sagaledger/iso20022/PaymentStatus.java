package io.sagaledger.iso20022;

import org.jspecify.annotations.Nullable;

/** The values of {@code TxSts}, grouped by their meaning to the platform. */
public enum PaymentStatus {
    PENDING("PDNG"),
    ACCEPTED("ACCP"),
    SETTLED("ACSC"),
    REJECTED("RJCT");

    private final String code;

    PaymentStatus(String code) {
        this.code = code;
    }

    public String getCode() {
        return code;
    }

    /** Returns null for an unknown {@code code}. {@code ACTC} confirms only the syntax, so it is no acceptance. */
    public static @Nullable PaymentStatus findByCode(String code) {
        return switch (code) {
            case "PDNG", "RCVD", "ACTC" -> PENDING;
            case "ACCP", "ACSP", "ACFC", "ACWC", "ACWP" -> ACCEPTED;
            case "ACSC", "ACCC" -> SETTLED;
            case "RJCT" -> REJECTED;
            default -> null;
        };
    }
}
