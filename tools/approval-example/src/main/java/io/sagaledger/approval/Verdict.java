package io.sagaledger.approval;

import java.util.Locale;

/** The endpoint's answer to an approval request. */
public enum Verdict {
    APPROVED,
    DECLINED,
    PENDING;

    private final String jsonValue = name().toLowerCase(Locale.ROOT);

    String getJsonValue() {
        return jsonValue;
    }
}
