package io.sagaledger.gateway.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.sagaledger.model.ExposureTable;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settlement;
import io.sagaledger.model.View;
import java.io.IOException;
import java.time.Instant;

/** Writes net debit caps, exposures and settlements. */
final class CapJson {
    private CapJson() {}

    static void writeCap(JsonGenerator json, View.Cap cap) throws IOException {
        startCap(json, cap);
        json.writeEndObject();
    }

    private static void startCap(JsonGenerator json, View.Cap cap) throws IOException {
        json.writeStartObject();
        json.writeStringField("participant", cap.participant());
        json.writeStringField("currency", cap.currency());
        json.writeObjectField("amount", cap.amount());
    }

    static void writeExposure(JsonGenerator json, ExposureTable.Exposure exposure) throws IOException {
        startCap(json, new View.Cap(exposure.participant(), exposure.currency(), exposure.capAmount()));
        json.writeNumberField("exposure", exposure.getAmount());
        json.writeObjectField("headroom", exposure.getHeadroom());
        json.writeNumberField("reserved", exposure.reserved());
        json.writeNumberField("settled", exposure.settled());
        json.writeEndObject();
    }

    static void writeExposures(JsonGenerator json, Response.Exposures exposures) throws IOException {
        json.writeStartObject();
        json.writeArrayFieldStart("caps");
        for (ExposureTable.Exposure exposure : exposures.listExposures()) {
            writeExposure(json, exposure);
        }
        json.writeEndArray();
        json.writeEndObject();
    }

    static void writeSettlement(JsonGenerator json, String participant, Settlement settlement) throws IOException {
        json.writeStartObject();
        json.writeStringField("participant", participant);
        json.writeStringField("key", settlement.key());
        json.writeStringField("currency", settlement.currency());
        json.writeObjectField("window", settlement.window() == Settlement.NO_WINDOW ? null : settlement.window());
        json.writeNumberField("amount", settlement.amount());
        json.writeStringField(
                "time", Instant.ofEpochMilli(settlement.timeMillis()).toString());
        json.writeEndObject();
    }

    static void writeSettlements(JsonGenerator json, Response.SettlementPage page) throws IOException {
        json.writeStartObject();
        json.writeArrayFieldStart("settlements");
        for (Settlement settlement : page.settlements()) {
            writeSettlement(json, page.participant(), settlement);
        }
        json.writeEndArray();
        json.writeStringField("next_cursor", page.nextCursor() == 0 ? null : Long.toString(page.nextCursor()));
        json.writeEndObject();
    }
}
