package io.sagaledger.cli.rules;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.devcluster.ClusterFile;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/** The operator or a participant, with one interface. Fields are JSON without braces, with bare names and single quotes. */
record ApiUser(ClusterFile cluster, ApiInterface api, String name, String token) {
    static final ObjectMapper MAPPER = JsonMapper.builder()
            .enable(JsonReadFeature.ALLOW_SINGLE_QUOTES, JsonReadFeature.ALLOW_UNQUOTED_FIELD_NAMES)
            .build();

    private static final AtomicLong LAST_ACCOUNT_ID = new AtomicLong();

    static ApiUser createOperator(ClusterFile cluster, ApiInterface api) {
        return new ApiUser(cluster, api, "operator", cluster.getOperatorToken());
    }

    static long allocateAccountId() {
        return LAST_ACCOUNT_ID.incrementAndGet();
    }

    static void assertFields(JsonNode actual, String expectedFields) throws Exception {
        MAPPER.readTree("{" + expectedFields + "}")
                .forEachEntry((name, expected) -> assertThat(actual.path(name))
                        .as("%s of %s", name, actual)
                        .isEqualTo(expected));
    }

    ApiUser withInterface(ApiInterface otherApi) {
        return new ApiUser(cluster, otherApi, name, token);
    }

    /** Returns the result or the problem. */
    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
    JsonNode execute(String op, String fieldsFormat, Object... arguments) throws Exception {
        var line = (ObjectNode) MAPPER.readTree("{" + fieldsFormat.formatted(arguments) + "}");
        return api.executeLine(cluster, token, line.put("op", op));
    }

    ApiUser createParticipant() throws Exception {
        String participant = UUID.randomUUID().toString();
        try (var client = new SagaledgerClient(cluster.createClientConfig())) {
            client.putParticipant(participant).join();
            return new ApiUser(
                    cluster,
                    api,
                    participant,
                    client.createToken(participant).join().token());
        }
    }

    /** Creates an account of this participant with the operator's token. */
    long createAccount(String currency, long openingBalance) throws Exception {
        long id = allocateAccountId();
        JsonNode account = createOperator(cluster, ApiInterface.HTTP)
                .execute(
                        "create_account",
                        "id: %d, currency: '%s', participant: '%s', opening_balance: %d",
                        id,
                        currency,
                        name,
                        openingBalance);
        assertFields(account, "status: 'open'");
        return id;
    }

    JsonNode getAccount(long id) throws Exception {
        return execute("get_account", "id: %d", id);
    }

    JsonNode getTransfer(JsonNode transfer) throws Exception {
        return execute("get_transfer", "id: %s", transfer.required("id"));
    }

    JsonNode createTransfer(long payer, long payee, long amount) throws Exception {
        return execute(
                "create_transfer",
                "key: '%s', payer: %d, payee: %d, amount: %d",
                UUID.randomUUID(),
                payer,
                payee,
                amount);
    }

    JsonNode createHold(long payer, long payee, long amount) throws Exception {
        return execute(
                "create_hold",
                "key: '%s', payer: %d, payee: %d, amount: %d, timeout_ms: 7776000000",
                UUID.randomUUID(),
                payer,
                payee,
                amount);
    }

    JsonNode createRefund(JsonNode original, long amount) throws Exception {
        return execute(
                "create_refund", "id: %s, key: '%s', amount: %d", original.required("id"), UUID.randomUUID(), amount);
    }
}
