package io.sagaledger.checker.history;

/** The API operations that a history records. */
public enum Operation {
    TRANSFER("POST", "/v1/transfers"),
    HOLD("POST", "/v1/holds"),
    TRANSFER_GROUP("POST", "/v1/transfer-groups"),
    GET_TRANSFER_GROUP("GET", "/v1/transfer-groups/{transfer}"),
    REFUND("POST", "/v1/transfers/{transfer}/refunds"),
    DEPOSIT("POST", "/v1/accounts/{account}/deposits"),
    WITHDRAWAL("POST", "/v1/accounts/{account}/withdrawals"),
    FEE_SWEEP("POST", "/v1/fees/{currency}/sweeps"),
    ACCEPT("POST", "/v1/transfers/{transfer}/accept"),
    REJECT("POST", "/v1/transfers/{transfer}/reject"),
    VOID("POST", "/v1/transfers/{transfer}/void"),
    VERDICT("POST", "/v1/transfers/{transfer}/verdict"),
    UPDATE_ACCOUNT("PATCH", "/v1/accounts/{account}"),
    /** The payee of a {@link CreditRace} has a participant that is named after it. */
    UPDATE_PARTICIPANT("PATCH", "/v1/participants/verify-{account}"),
    GET_TRANSFER("GET", "/v1/transfers/{transfer}"),
    FIND_TRANSFER("GET", "/v1/transfers"),
    GET_ACCOUNT("GET", "/v1/accounts/{account}"),
    GET_ACCOUNTS("GET", "/v1/accounts"),
    LIST_ENTRIES("GET", "/v1/accounts/{account}/entries"),
    LIST_EVENTS("GET", "/v1/events"),
    LIST_HOLDS("GET", "/v1/holds"),
    GET_ACCRUED_FEES("GET", "/v1/fees/{currency}/accrued"),
    GET_POSITIONS("GET", "/v1/positions"),
    AUDIT("GET", "/v1/audit");

    private final String method;
    private final String pathTemplate;

    Operation(String method, String pathTemplate) {
        this.method = method;
        this.pathTemplate = pathTemplate;
    }

    public String getMethod() {
        return method;
    }

    public String formatPath(Request request) {
        return pathTemplate
                .replace("{account}", Long.toString(request.account()))
                .replace("{transfer}", request.transferId())
                .replace("{currency}", request.currency());
    }

    /** Returns whether the operation changes an object, under an optional idempotency key. */
    public boolean isUpdate() {
        return this == UPDATE_ACCOUNT || this == UPDATE_PARTICIPANT;
    }

    /** Returns whether the operation creates a transfer under an idempotency key. */
    public boolean isCreation() {
        return switch (this) {
            case TRANSFER, HOLD, TRANSFER_GROUP, REFUND, DEPOSIT, WITHDRAWAL, FEE_SWEEP -> true;
            default -> false;
        };
    }
}
