package io.sagaledger.gateway.operation;

import io.sagaledger.gateway.Access;
import io.sagaledger.gateway.json.Field;
import io.sagaledger.gateway.json.Fields;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The request-response operations of the API: route, access, parameters and body fields. A parameter is in the path if
 * the route names it, in the {@code Idempotency-Key} header if it is the key of a POST, and otherwise in the query. A
 * batch line holds parameters and body fields in one object, and names the operation in lowercase.
 */
public enum Operation {
    CREATE_TRANSFER(
            "POST /v1/transfers",
            Access.AUTHENTICATED,
            Field.toMask(Field.KEY, Field.WAIT),
            Field.toMask(Field.PAYER, Field.PAYEE, Field.AMOUNT, Field.TIMEOUT_MS, Field.REFERENCE)),
    GET_ACCOUNT(
            "GET /v1/accounts/{id}", Access.AUTHENTICATED, Field.toMask(Field.ID, Field.CONSISTENCY), Field.toMask()),
    GET_TRANSFER(
            "GET /v1/transfers/{id}", Access.AUTHENTICATED, Field.toMask(Field.ID, Field.CONSISTENCY), Field.toMask()),
    /** In a batch, {@code get_transfer} without an id. */
    FIND_TRANSFER(
            "GET /v1/transfers",
            Access.AUTHENTICATED,
            Field.toMask(Field.PAYER, Field.KEY, Field.CONSISTENCY),
            Field.toMask()),
    CREATE_HOLD(
            "POST /v1/holds",
            Access.AUTHENTICATED,
            Field.toMask(Field.KEY, Field.WAIT),
            Field.toMask(Field.PAYER, Field.PAYEE, Field.AMOUNT, Field.TIMEOUT_MS, Field.REFERENCE)),
    ACCEPT_TRANSFER(
            "POST /v1/transfers/{id}/accept", Access.AUTHENTICATED, Field.toMask(Field.ID), Field.toMask(Field.AMOUNT)),
    REJECT_TRANSFER("POST /v1/transfers/{id}/reject", Access.AUTHENTICATED, Field.toMask(Field.ID), Field.toMask()),
    SUBMIT_VERDICT(
            "POST /v1/transfers/{id}/verdict",
            Access.AUTHENTICATED,
            Field.toMask(Field.ID),
            Field.toMask(Field.APPROVED, Field.EPOCH)),
    CREATE_REFUND(
            "POST /v1/transfers/{id}/refunds",
            Access.AUTHENTICATED,
            Field.toMask(Field.ID, Field.KEY),
            Field.toMask(Field.AMOUNT)),
    CREATE_ACCOUNT(
            "POST /v1/accounts",
            Access.AUTHENTICATED,
            Field.toMask(),
            Field.toMask(
                    Field.ID,
                    Field.CURRENCY,
                    Field.PARTICIPANT,
                    Field.OPENING_BALANCE,
                    Field.LIMITS,
                    Field.PER_TRANSFER,
                    Field.DAILY)),
    UPDATE_ACCOUNT(
            "PATCH /v1/accounts/{id}",
            Access.AUTHENTICATED,
            Field.toMask(Field.ID),
            Field.toMask(Field.STATUS, Field.LIMITS, Field.PER_TRANSFER, Field.DAILY)),
    DEPOSIT(
            "POST /v1/accounts/{id}/deposits",
            Access.OPERATOR,
            Field.toMask(Field.ID, Field.KEY),
            Field.toMask(Field.AMOUNT)),
    WITHDRAW(
            "POST /v1/accounts/{id}/withdrawals",
            Access.OPERATOR,
            Field.toMask(Field.ID, Field.KEY),
            Field.toMask(Field.AMOUNT)),
    LIST_ENTRIES(
            "GET /v1/accounts/{id}/entries",
            Access.AUTHENTICATED,
            Field.toMask(Field.ID, Field.LIMIT, Field.CURSOR, Field.CONSISTENCY),
            Field.toMask()),
    GET_ACCOUNTS("GET /v1/accounts", Access.AUTHENTICATED, Field.toMask(Field.IDS, Field.CONSISTENCY), Field.toMask()),
    GET_STATUS("GET /v1/status", Access.AUTHENTICATED, Field.toMask(), Field.toMask()),
    GET_AUDIT("GET /v1/audit", Access.OPERATOR, Field.toMask(Field.DEEP), Field.toMask()),
    LIST_PARTICIPANTS("GET /v1/participants", Access.OPERATOR, Field.toMask(Field.CONSISTENCY), Field.toMask()),
    PUT_PARTICIPANT(
            "PUT /v1/participants/{name}", Access.OPERATOR, Field.toMask(Field.NAME), Field.toMask(Field.APPROVAL_URL)),
    CREATE_TOKEN("POST /v1/participants/{name}/tokens", Access.OPERATOR, Field.toMask(Field.NAME), Field.toMask()),
    REVOKE_TOKEN(
            "DELETE /v1/participants/{name}/tokens/{id}",
            Access.OPERATOR,
            Field.toMask(Field.NAME, Field.ID),
            Field.toMask()),
    LIST_FEES("GET /v1/fees", Access.AUTHENTICATED, Field.toMask(Field.CONSISTENCY), Field.toMask()),
    PUT_FEE(
            "PUT /v1/fees/{currency}",
            Access.OPERATOR,
            Field.toMask(Field.CURRENCY),
            Field.toMask(Field.FIXED, Field.BASIS_POINTS));

    public static final int MAX_KEY_LENGTH = 255;

    private static final Map<String, Operation> BY_BATCH_NAME = EnumSet.range(CREATE_TRANSFER, LIST_ENTRIES).stream()
            .filter(operation -> operation != FIND_TRANSFER)
            .collect(Collectors.toMap(Operation::getName, operation -> operation));

    private final String route;
    private final Access access;
    private final long parameterMask;
    private final long bodyMask;

    Operation(String route, Access access, long parameterMask, long bodyMask) {
        this.route = route;
        this.access = access;
        this.parameterMask = parameterMask;
        this.bodyMask = bodyMask;
    }

    /** Returns the operation of a batch line, and checks that the line has no field of another operation. */
    public static Operation resolveBatchLine(Fields fields) {
        Operation operation = BY_BATCH_NAME.get(fields.getString(Field.OP));
        if (operation == null) {
            throw Fields.createViolation(Field.OP, "must be one of " + new TreeSet<>(BY_BATCH_NAME.keySet()));
        }
        if (operation == GET_TRANSFER && !fields.hasValue(Field.ID)) {
            operation = FIND_TRANSFER;
        }
        fields.checkAllowed(Field.OP.getBit() | operation.parameterMask | operation.bodyMask);
        return operation;
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public String getMethod() {
        return route.substring(0, route.indexOf(' '));
    }

    public String getPathPattern() {
        return route.substring(route.indexOf(' ') + 1);
    }

    public Access getAccess() {
        return access;
    }

    public long getParameterMask() {
        return parameterMask;
    }

    public long getBodyMask() {
        return bodyMask;
    }
}
