package io.sagaledger.cli.rules;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.client.Account;
import io.sagaledger.client.ApiJson;
import io.sagaledger.client.ApprovalType;
import io.sagaledger.client.ClientConfig;
import io.sagaledger.client.HoldFilter;
import io.sagaledger.client.NewAccount;
import io.sagaledger.client.NewTransfer;
import io.sagaledger.client.RetentionUpdate;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.SagaledgerException;
import io.sagaledger.devcluster.ClusterFile;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Calls the Java client's method for a batch line. */
final class JavaClientAdapter {
    private JavaClientAdapter() {}

    static JsonNode callMethod(ClusterFile cluster, String token, ObjectNode line) throws IOException {
        var config = new ClientConfig(
                cluster.getNodes().stream().map(ClusterFile.Node::url).toList(), token);
        try (var client = new SagaledgerClient(config)) {
            return ApiUser.MAPPER.readTree(
                    ApiJson.format(submitLine(client, line).join()));
        } catch (CompletionException exception) {
            var failure = (SagaledgerException) exception.getCause();
            return ApiUser.MAPPER
                    .createObjectNode()
                    .put("status", failure.getStatus())
                    .put("code", failure.getCode())
                    .put("field", failure.getField());
        }
    }

    private static CompletableFuture<?> submitLine(SagaledgerClient client, JsonNode line) throws IOException {
        long account = line.path("id").asLong();
        String id = line.path("id").asText();
        String key = line.path("key").asText();
        long amount = line.path("amount").asLong();
        String currency = line.path("currency").asText();
        String name = line.path("name").asText();
        return switch (line.get("op").asText()) {
            case "create_account" -> client.createAccount(new NewAccount(account, currency, 0));
            case "get_account" -> client.getAccount(account);
            case "list_entries" -> client.listEntries(account, 100, null);
            case "update_account" ->
                line.has("status")
                        ? client.setAccountStatus(account, parseValue(line.get("status"), Account.Status.class))
                        : client.setAccountLimits(account, parseValue(line.get("limits"), Account.Limits.class));
            case "create_transfer" -> client.createTransfer(parseValue(line, NewTransfer.class));
            case "create_hold" -> client.createHold(parseValue(line, NewTransfer.class));
            case "accept_transfer" -> amount == 0 ? client.acceptHold(id) : client.acceptHold(id, amount);
            case "reject_transfer" ->
                client.rejectHold(id, line.path("reason_code").textValue());
            case "void_transfer" -> client.voidHold(id);
            case "submit_verdict" ->
                client.submitVerdict(
                        id,
                        ApprovalType.valueOf(line.path("type").asText("approve").toUpperCase(Locale.ROOT)),
                        line.get("approved").asBoolean(),
                        line.get("epoch").asLong(),
                        line.path("reason_code").textValue());
            case "create_refund" ->
                client.createRefund(
                        id,
                        key,
                        amount,
                        line.path("reason_code").textValue(),
                        line.has("timeout_ms") ? line.get("timeout_ms").asLong() : null);
            case "get_transfer" ->
                line.has("id")
                        ? client.getTransfer(id)
                        : client.getTransferByKey(line.get("payer").asLong(), key);
            case "list_holds" ->
                client.listHolds(
                        parseValue(line, HoldFilter.class),
                        line.path("limit").asInt(100),
                        line.path("cursor").textValue());
            case "get_accrued_fees" -> client.getAccruedFees(currency);
            case "sweep_fees" -> client.sweepFees(currency, line.get("account").asLong(), key);
            case "put_participant" ->
                line.has("approval_url")
                        ? client.putParticipant(name, line.get("approval_url").textValue())
                        : line.has("credit_approval_url")
                                ? client.setCreditApprovalUrl(
                                        name, line.get("credit_approval_url").textValue())
                                : client.putParticipant(name);
            case "get_retention" -> client.getRetention();
            case "put_retention" -> client.putRetention(createRetentionUpdate(line));
            default -> throw new IllegalArgumentException("no method for line=" + line);
        };
    }

    private static RetentionUpdate createRetentionUpdate(JsonNode line) {
        var update = new RetentionUpdate();
        if (line.has("archive_url")) {
            update = update.withArchiveUrl(line.get("archive_url").textValue());
        }
        if (line.has("key_hours")) {
            update = update.withKeyHours(line.get("key_hours").asInt());
        }
        if (line.has("local_history_hours")) {
            update =
                    update.withLocalHistoryHours(line.get("local_history_hours").asInt());
        }
        return line.has("history_days")
                ? update.withHistoryDays((Integer) line.get("history_days").numberValue())
                : update;
    }

    private static <T> T parseValue(JsonNode value, Class<T> type) throws IOException {
        return ApiJson.parse(ApiJson.serialize(value), type);
    }
}
