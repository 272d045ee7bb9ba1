package io.sagaledger.gateway.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.sagaledger.gateway.RequestUsage;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Delivery;
import io.sagaledger.model.IdRange;
import io.sagaledger.model.ParticipantControls;
import io.sagaledger.model.PositionTable;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.View;
import java.io.IOException;
import java.time.Instant;
import java.util.Map;

/** Writes the controls of participants, and the reports on them. */
public final class ParticipantJson {
    private ParticipantJson() {}

    static void writeControls(JsonGenerator json, ParticipantControls controls) throws IOException {
        json.writeStringField("status", controls.status().getApiName());
        json.writeArrayFieldStart("account_id_ranges");
        for (IdRange range : controls.idRanges()) {
            json.writeStartObject();
            json.writeNumberField("from", range.from());
            json.writeNumberField("to", range.to());
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    static void writeDelivery(JsonGenerator json, Settings.Participant participant) throws IOException {
        json.writeStringField("delivery", Delivery.formatMode(participant.pullsMessages()));
        json.writeBooleanField("approves_debits", participant.approvesRole(ApprovalRole.PAYER));
        json.writeBooleanField("approves_credits", participant.approvesRole(ApprovalRole.PAYEE));
        json.writeNumberField("max_streams", participant.maxStreams());
        json.writeBooleanField("available", participant.delivery().available());
        json.writeStringField("bic", participant.delivery().bic());
        json.writeStringField(
                "message_format",
                Delivery.formatMessageFormat(participant.delivery().iso20022()));
    }

    static void writeAvailability(JsonGenerator json, View.Availability availability) throws IOException {
        json.writeStartObject();
        json.writeStringField("name", availability.name());
        json.writeBooleanField("available", availability.available());
        json.writeEndObject();
    }

    static void writePositions(JsonGenerator json, Response.Positions positions) throws IOException {
        json.writeStartObject();
        json.writeStringField(
                "time", Instant.ofEpochMilli(positions.timeMillis()).toString());
        json.writeArrayFieldStart("positions");
        for (PositionTable.Position position : positions.listPositions()) {
            json.writeStartObject();
            writePositionFields(json, position);
            json.writeEndObject();
        }
        json.writeEndArray();
        json.writeEndObject();
    }

    static void writePositionFields(JsonGenerator json, PositionTable.Position position) throws IOException {
        json.writeStringField("participant", position.participant());
        json.writeStringField("currency", position.currency());
        json.writeNumberField("sent", position.sent());
        json.writeNumberField("received", position.received());
        json.writeNumberField("fees", position.fees());
        json.writeNumberField("net", position.received().subtract(position.sent()));
    }

    public static void writeUsage(JsonGenerator json, Response.Usage usage, Map<Integer, RequestUsage> requestUsages)
            throws IOException {
        json.writeStartObject();
        json.writeArrayFieldStart("participants");
        for (Response.Usage.Counts counts : usage.listCounts()) {
            RequestUsage requests = requestUsages.getOrDefault(counts.participantId(), RequestUsage.NONE);
            json.writeStartObject();
            json.writeStringField("name", counts.name());
            json.writeNumberField("requests_per_s", Math.round(10 * requests.requestsPerSecond()) / 10.0);
            json.writeNumberField("requests", requests.requestCount());
            json.writeNumberField("refusals", requests.refusalCount());
            json.writeNumberField("accounts", counts.accounts());
            json.writeNumberField("open_sagas", counts.openSagas());
            json.writeNumberField("aliases", counts.aliases());
            json.writeEndObject();
        }
        json.writeEndArray();
        json.writeEndObject();
    }
}
