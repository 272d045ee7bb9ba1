package io.sagaledger.gateway.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.replica.machine.Principal;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Writes the results of audits and of settings operations. */
public final class OperatorJson {
    private OperatorJson() {}

    public static void writeAudit(JsonGenerator json, Response.Audit audit) throws IOException {
        json.writeStartObject();
        json.writeObjectFieldStart("currencies");
        for (var currency : new TreeMap<>(audit.currencies()).entrySet()) {
            json.writeObjectFieldStart(currency.getKey());
            json.writeNumberField("issued", currency.getValue().issued());
            json.writeNumberField("balances", currency.getValue().balances());
            json.writeNumberField("open_holds", currency.getValue().openHolds());
            json.writeEndObject();
        }
        json.writeEndObject();
        json.writeNumberField("in_flight", audit.inFlight());
        json.writeEndObject();
    }

    public static void writeParticipant(JsonGenerator json, Settings.Participant participant) throws IOException {
        json.writeStartObject();
        json.writeStringField("name", participant.name());
        json.writeStringField("approval_url", participant.approvalUrl());
        json.writeStringField("signing_secret", participant.signingSecret());
        json.writeEndObject();
    }

    public static void writeParticipants(JsonGenerator json, Settings settings) throws IOException {
        Map<Integer, List<Principal>> tokens = groupTokensByParticipant(settings);
        json.writeStartObject();
        json.writeArrayFieldStart("participants");
        for (Settings.Participant participant : new TreeMap<>(settings.participants()).values()) {
            json.writeStartObject();
            json.writeStringField("name", participant.name());
            json.writeStringField("approval_url", participant.approvalUrl());
            writeTokenIds(json, "token_ids", tokens.getOrDefault(participant.id(), List.of()));
            json.writeEndObject();
        }
        json.writeEndArray();
        json.writeEndObject();
    }

    public static void writeToken(JsonGenerator json, int tokenId, String token) throws IOException {
        json.writeStartObject();
        json.writeNumberField("id", tokenId);
        json.writeStringField("token", token);
        json.writeEndObject();
    }

    /** Revocation is idempotent, so a mistyped id can succeed. The remaining ids show what is still valid. */
    public static void writeRevocation(JsonGenerator json, Request.RevokeToken request, Settings settings)
            throws IOException {
        Settings.Participant participant =
                Objects.requireNonNull(settings.participants().get(request.participant()));
        json.writeStartObject();
        json.writeNumberField("id", request.tokenId());
        writeTokenIds(
                json,
                "remaining_token_ids",
                groupTokensByParticipant(settings).getOrDefault(participant.id(), List.of()));
        json.writeEndObject();
    }

    private static Map<Integer, List<Principal>> groupTokensByParticipant(Settings settings) {
        return settings.tokens().values().stream()
                .sorted(Comparator.comparingInt(Principal::tokenId))
                .collect(Collectors.groupingBy(Principal::participantId));
    }

    private static void writeTokenIds(JsonGenerator json, String fieldName, List<Principal> tokens) throws IOException {
        json.writeArrayFieldStart(fieldName);
        for (Principal token : tokens) {
            json.writeNumber(token.tokenId());
        }
        json.writeEndArray();
    }

    public static void writeFee(JsonGenerator json, String currency, Settings.FeeSchedule schedule) throws IOException {
        json.writeStartObject();
        json.writeStringField("currency", currency);
        json.writeNumberField("fixed", schedule.fixed());
        json.writeNumberField("basis_points", schedule.basisPoints());
        json.writeEndObject();
    }

    public static void writeFees(JsonGenerator json, Settings settings) throws IOException {
        json.writeStartObject();
        json.writeArrayFieldStart("fees");
        for (var fee : new TreeMap<>(settings.fees()).entrySet()) {
            writeFee(json, fee.getKey(), fee.getValue());
        }
        json.writeEndArray();
        json.writeEndObject();
    }
}
