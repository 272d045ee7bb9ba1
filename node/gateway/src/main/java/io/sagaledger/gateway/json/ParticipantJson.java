package io.sagaledger.gateway.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.sagaledger.model.PositionTable;
import io.sagaledger.model.Response;
import java.io.IOException;
import java.time.Instant;

/** Writes the reports on participants. */
final class ParticipantJson {
    private ParticipantJson() {}

    static void writePositions(JsonGenerator json, Response.Positions positions) throws IOException {
        json.writeStartObject();
        json.writeStringField(
                "time", Instant.ofEpochMilli(positions.timeMillis()).toString());
        json.writeArrayFieldStart("positions");
        for (PositionTable.Position position : positions.listPositions()) {
            json.writeStartObject();
            json.writeStringField("participant", position.participant());
            json.writeStringField("currency", position.currency());
            json.writeNumberField("sent", position.sent());
            json.writeNumberField("received", position.received());
            json.writeNumberField("fees", position.fees());
            json.writeNumberField("net", position.received().subtract(position.sent()));
            json.writeEndObject();
        }
        json.writeEndArray();
        json.writeEndObject();
    }
}
