package io.sagaledger.gateway.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.sagaledger.model.AuditLogRecord;
import io.sagaledger.model.View;
import java.io.IOException;
import java.time.Instant;

/** Writes a page of the audit log. */
final class AuditLogJson {
    private AuditLogJson() {}

    static void writePage(JsonGenerator json, View.AuditLogPage page) throws IOException {
        json.writeStartObject();
        json.writeArrayFieldStart("records");
        for (AuditLogRecord record : page.records()) {
            writeRecord(json, record);
        }
        json.writeEndArray();
        json.writeStringField("next_cursor", page.nextCursor());
        json.writeEndObject();
    }

    private static void writeRecord(JsonGenerator json, AuditLogRecord record) throws IOException {
        json.writeStartObject();
        json.writeStringField("time", Instant.ofEpochMilli(record.timeMillis()).toString());
        json.writeStringField("actor", record.actor());
        json.writeNumberField("actor_token_id", record.tokenId());
        json.writeStringField("action", record.action().name());
        json.writeStringField("target", record.action().target());
        json.writeObjectFieldStart("details");
        for (var text : record.action().texts().entrySet()) {
            json.writeStringField(text.getKey(), text.getValue());
        }
        for (var number : record.action().numbers().entrySet()) {
            json.writeNumberField(number.getKey(), number.getValue());
        }
        json.writeEndObject();
        json.writeEndObject();
    }
}
