package io.sagaledger.gateway.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.sagaledger.model.PositionTable;
import io.sagaledger.model.Response;
import io.sagaledger.model.SettlementWindow;
import java.io.IOException;
import java.time.Instant;
import java.util.Locale;

/** Writes settlement windows. */
final class WindowJson {
    private WindowJson() {}

    static void writeWindow(JsonGenerator json, Response.Window response) throws IOException {
        json.writeStartObject();
        writeFields(json, response.window());
        if (response.totals() != null) {
            json.writeArrayFieldStart("positions");
            for (PositionTable.CountedPosition counted : response.listPositions()) {
                json.writeStartObject();
                ParticipantJson.writePositionFields(json, counted.position());
                json.writeNumberField("sent_count", counted.sentCount());
                json.writeNumberField("received_count", counted.receivedCount());
                json.writeEndObject();
            }
            json.writeEndArray();
        } else if (response.window().getState() == SettlementWindow.State.CLOSED) {
            json.writeBooleanField("truncated", true);
        }
        json.writeEndObject();
    }

    static void writePage(JsonGenerator json, Response.WindowPage page) throws IOException {
        json.writeStartObject();
        json.writeArrayFieldStart("windows");
        for (SettlementWindow window : page.windows()) {
            json.writeStartObject();
            writeFields(json, window);
            json.writeEndObject();
        }
        json.writeEndArray();
        json.writeStringField("next_cursor", page.nextCursor() == 0 ? null : Long.toString(page.nextCursor()));
        json.writeEndObject();
    }

    private static void writeFields(JsonGenerator json, SettlementWindow window) throws IOException {
        json.writeNumberField("id", window.id());
        json.writeStringField("state", window.getState().name().toLowerCase(Locale.ROOT));
        writeTime(json, "opened_at", window.openedMillis());
        writeTime(json, "cutoff_at", window.cutoffMillis());
        writeTime(json, "closed_at", window.closedMillis());
        json.writeBooleanField("recovered", window.recovered());
    }

    private static void writeTime(JsonGenerator json, String name, long timeMillis) throws IOException {
        json.writeStringField(
                name, timeMillis == 0 ? null : Instant.ofEpochMilli(timeMillis).toString());
    }
}
