package io.sagaledger.gateway.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.sagaledger.model.Response;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Writes aliases. */
final class AliasJson {
    private AliasJson() {}

    /** {@code value} is null in a list, because no shard stores it. */
    static void writeAlias(JsonGenerator json, Response.Alias alias, @Nullable String value) throws IOException {
        json.writeStartObject();
        json.writeStringField("type", alias.hash().getType().getApiName());
        if (value != null) {
            json.writeStringField("value", value);
        }
        json.writeStringField("hash", alias.hash().toApiString());
        json.writeObjectField("account", alias.account() == 0 ? null : alias.account());
        json.writeStringField("participant", alias.participant());
        json.writeNumberField("version", alias.version());
        json.writeEndObject();
    }

    static void writePage(JsonGenerator json, Response.AliasPage page) throws IOException {
        json.writeStartObject();
        json.writeArrayFieldStart("aliases");
        for (Response.Alias alias : page.aliases()) {
            writeAlias(json, alias, null);
        }
        json.writeEndArray();
        json.writeStringField("next_cursor", page.nextCursor() == 0 ? null : Long.toString(page.nextCursor()));
        json.writeEndObject();
    }
}
