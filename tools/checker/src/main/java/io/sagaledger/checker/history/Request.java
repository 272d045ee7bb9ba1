package io.sagaledger.checker.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * An API request. A component that the operation does not use is 0 or empty.
 *
 * @param account the account in the path, or the one that scopes {@code key}
 * @param authorized false if the API's rules forbid this request to {@code caller}
 */
public record Request(
        Operation operation,
        Caller caller,
        boolean authorized,
        long account,
        String key,
        KeyForm keyForm,
        String currency,
        String transferId,
        Map<String, String> query,
        ObjectNode body) {
    /** Creates a request of the operator. */
    public static Request create(Operation operation) {
        return create(operation, 0).withCaller(Caller.OPERATOR);
    }

    /** Creates a request of the participant that owns {@code account}. */
    public static Request create(Operation operation, long account) {
        return new Request(
                operation,
                Caller.getOwner(account),
                true,
                account,
                "",
                KeyForm.BARE_HEADER,
                "",
                "",
                Map.of(),
                Json.MAPPER.createObjectNode());
    }

    public static Request createLookup(ScopedKey key) {
        return create(Operation.FIND_TRANSFER, key.account())
                .withKey(key.key())
                .withQuery("payer", key.account())
                .withQuery("key", key.key());
    }

    public static Request createCut(List<Long> accounts) {
        return create(Operation.GET_ACCOUNTS)
                .withQuery("ids", accounts.stream().map(String::valueOf).collect(Collectors.joining(",")));
    }

    public Request withCaller(Caller newCaller) {
        return new Request(operation, newCaller, true, account, key, keyForm, currency, transferId, query, body);
    }

    public Request withUnauthorizedCaller(Caller newCaller) {
        return new Request(operation, newCaller, false, account, key, keyForm, currency, transferId, query, body);
    }

    public Request withKey(String newKey) {
        return new Request(operation, caller, authorized, account, newKey, keyForm, currency, transferId, query, body);
    }

    public Request withKeyForm(KeyForm form) {
        return new Request(operation, caller, authorized, account, key, form, currency, transferId, query, body);
    }

    public Request withCurrency(String code) {
        return new Request(operation, caller, authorized, account, key, keyForm, code, transferId, query, body);
    }

    public Request withTransferId(String id) {
        return new Request(operation, caller, authorized, account, key, keyForm, currency, id, query, body);
    }

    public Request withQuery(String name, Object value) {
        Map<String, String> newQuery = new HashMap<>(query);
        newQuery.put(name, value.toString());
        return new Request(
                operation, caller, authorized, account, key, keyForm, currency, transferId, Map.copyOf(newQuery), body);
    }

    public Request withField(String name, Object value) {
        ObjectNode newBody = body.deepCopy().set(name, Json.MAPPER.valueToTree(value));
        return new Request(operation, caller, authorized, account, key, keyForm, currency, transferId, query, newBody);
    }

    /** Returns a numeric field of the body, or 0 if it is absent. */
    public long getNumber(String name) {
        return body.path(name).asLong();
    }

    public long getAcceptedAmount(Transfer hold) {
        return body.path("amount").asLong(hold.amount());
    }

    /** Returns false if a header would trim or unquote the key. */
    public boolean hasPortableKey() {
        return key.equals(key.strip()) && !key.startsWith("\"");
    }

    public boolean isFreeze() {
        return body.path("status").asText().equals("frozen");
    }

    public ScopedKey toScopedKey() {
        return new ScopedKey(account, key);
    }

    /** Returns the key of each transfer that a creation asks for. */
    public List<ScopedKey> listCreatedKeys() {
        JsonNode legs = body.path("legs");
        return legs.isEmpty()
                ? List.of(toScopedKey())
                : IntStream.range(0, legs.size())
                        .mapToObj(index ->
                                ScopedKey.ofLeg(legs.path(index).path("payer").asLong(), key, index))
                        .toList();
    }

    public boolean allowsStaleResult() {
        return operation == Operation.LIST_EVENTS || "local".equals(query.get("consistency"));
    }
}
