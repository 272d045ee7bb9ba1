package io.sagaledger.checker.workload;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.sagaledger.checker.history.Caller;
import io.sagaledger.checker.history.Entry;
import io.sagaledger.checker.history.Json;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Result;
import io.sagaledger.checker.history.Transfer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts response bodies to results. */
final class ResultParser {
    private ResultParser() {}

    static Result parseResponse(Operation operation, int status, String text) throws JsonProcessingException {
        if (status != 200) {
            JsonNode problem = Json.MAPPER.readTree(text);
            return Result.ofError(problem.path("code").asText() + ": "
                    + problem.path("detail").asText());
        }
        return switch (operation) {
            case LIST_EVENTS -> parseEvents(text);
            case GET_ACCOUNT, UPDATE_ACCOUNT ->
                Result.ofAccounts(List.of(Json.MAPPER.readValue(text, Result.Account.class)));
            case GET_ACCOUNTS ->
                Result.ofAccounts(Json.MAPPER.readValue(text, AccountList.class).accounts());
            case AUDIT ->
                Result.ofAudit(Json.MAPPER.readValue(text, Audit.class).currencies());
            case GET_ACCRUED_FEES ->
                Result.ofAccruedFees(
                        Json.MAPPER.readValue(text, AccruedFees.class).amount());
            case UPDATE_PARTICIPANT -> Result.ofError("");
            case GET_POSITIONS -> parsePositions(text);
            case TRANSFER_GROUP, GET_TRANSFER_GROUP ->
                Result.ofGroup(
                        Json.MAPPER.readValue(text, Result.Group.class),
                        Json.MAPPER.readValue(text, LegList.class).legs());
            case LIST_HOLDS -> {
                HoldPage page = Json.MAPPER.readValue(text, HoldPage.class);
                yield Result.ofTransfers(page.holds(), Objects.requireNonNullElse(page.nextCursor(), ""));
            }
            case LIST_ENTRIES -> {
                EntryPage page = Json.MAPPER.readValue(text, EntryPage.class);
                yield Result.ofEntries(page.entries(), Objects.requireNonNullElse(page.nextCursor(), ""));
            }
            default -> Result.ofTransfers(List.of(Json.MAPPER.readValue(text, Transfer.class)), "");
        };
    }

    /** Keeps the positions of the banks of any run, whose names end with their {@link Caller}. Each run has its own currencies. */
    private static Result parsePositions(String text) throws JsonProcessingException {
        List<Result.Position> positions = new ArrayList<>();
        for (JsonNode position : Json.MAPPER.readTree(text).path("positions")) {
            for (Caller bank : Caller.values()) {
                if (position.path("participant").asText().endsWith("-" + bank)) {
                    positions.add(new Result.Position(
                            bank,
                            position.path("currency").asText(),
                            position.path("sent").asLong(),
                            position.path("received").asLong(),
                            position.path("fees").asLong()));
                }
            }
        }
        return Result.ofPositions(positions);
    }

    /** Keeps only the transfers that the last cursor covers, because the next request delivers the others again. */
    private static Result parseEvents(String text) throws JsonProcessingException {
        List<Transfer> transfers = new ArrayList<>();
        int coveredCount = 0;
        String cursor = "";
        String error = "";
        for (String line : text.lines().toList()) {
            JsonNode event = Json.MAPPER.readTree(line);
            if (event.has("transfer")) {
                transfers.add(Json.MAPPER.treeToValue(event.get("transfer"), Transfer.class));
            } else if (event.has("cursor")) {
                cursor = event.get("cursor").asText();
                coveredCount = transfers.size();
            } else {
                error = line;
            }
        }
        return Result.ofTransfers(transfers.subList(0, coveredCount), cursor).withError(error);
    }

    record LegList(List<Transfer> legs) {}

    record AccountList(List<Result.Account> accounts) {}

    record Audit(Map<String, Result.Totals> currencies) {}

    record AccruedFees(long amount) {}

    record HoldPage(List<Transfer> holds, @Nullable String nextCursor) {}

    record EntryPage(List<Entry> entries, @Nullable String nextCursor) {}
}
