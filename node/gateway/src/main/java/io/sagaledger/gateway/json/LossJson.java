package io.sagaledger.gateway.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.sagaledger.model.Losses;
import io.sagaledger.model.Response;
import java.io.IOException;
import java.time.Instant;
import java.util.TreeMap;

/** The {@code losses} field of an audit, and pages of losses. */
final class LossJson {
    private LossJson() {}

    static void writeLosses(JsonGenerator json, Losses losses) throws IOException {
        json.writeObjectFieldStart("losses");
        json.writeNumberField("count", losses.count());
        json.writeObjectFieldStart("missing_amounts");
        for (var amount : new TreeMap<>(losses.missingAmounts()).entrySet()) {
            json.writeNumberField(amount.getKey(), amount.getValue());
        }
        json.writeEndObject();

        json.writeArrayFieldStart("transfers");
        for (Losses.Transfer transfer : losses.transfers()) {
            json.writeStartObject();
            writeTransferFields(json, transfer);
            json.writeEndObject();
        }
        json.writeEndArray();

        json.writeArrayFieldStart("gaps");
        for (Losses.Gap gap : losses.gaps()) {
            json.writeStartObject();
            json.writeNumberField("shard", gap.shard());
            writeTime(json, "start", gap.startMillis());
            writeTime(json, "end", gap.endMillis());
            json.writeEndObject();
        }
        json.writeEndArray();
        json.writeEndObject();
    }

    static void writePage(JsonGenerator json, Response.LossPage page) throws IOException {
        json.writeStartObject();
        json.writeArrayFieldStart("losses");
        for (Losses.Listing loss : page.losses()) {
            json.writeStartObject();
            writeTransferFields(json, loss.transfer());
            if (loss.payerParticipant() != null) {
                json.writeStringField("payer_participant", loss.payerParticipant());
            }
            if (loss.payeeParticipant() != null) {
                json.writeStringField("payee_participant", loss.payeeParticipant());
            }
            json.writeEndObject();
        }
        json.writeEndArray();
        json.writeStringField("next_cursor", page.nextCursor() == 0 ? null : Long.toString(page.nextCursor()));
        json.writeEndObject();
    }

    private static void writeTransferFields(JsonGenerator json, Losses.Transfer transfer) throws IOException {
        json.writeStringField("id", transfer.id().toApiString());
        json.writeStringField("missing", transfer.debitMissing() ? "debit" : "credit");
        json.writeNumberField("payee", transfer.payee());
        json.writeStringField("currency", transfer.currency());
        json.writeNumberField("amount", transfer.amount());
        writeTime(json, "time", transfer.timeMillis());
        if (transfer.payer() != 0) {
            json.writeNumberField("payer", transfer.payer());
        }
    }

    private static void writeTime(JsonGenerator json, String name, long epochMillis) throws IOException {
        json.writeStringField(name, Instant.ofEpochMilli(epochMillis).toString());
    }
}
