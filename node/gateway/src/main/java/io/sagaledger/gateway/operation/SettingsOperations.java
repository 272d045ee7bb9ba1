package io.sagaledger.gateway.operation;

import com.fasterxml.jackson.core.JsonGenerator;
import io.sagaledger.gateway.Tokens;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.json.Field;
import io.sagaledger.gateway.json.Fields;
import io.sagaledger.gateway.json.OperatorJson;
import io.sagaledger.gateway.json.Result;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.replica.machine.Principal;
import java.io.IOException;
import java.util.Objects;
import java.util.function.Consumer;

/** The operations on participants, tokens and fees. Each result is an excerpt of the settings that the control shard returns. */
final class SettingsOperations {
    private final BackendClient client;
    private final SettingsCache settingsCache;

    @FunctionalInterface
    private interface ExcerptWriter {
        void writeExcerpt(JsonGenerator json, Settings settings) throws IOException;
    }

    SettingsOperations(BackendClient client, SettingsCache settingsCache) {
        this.client = client;
        this.settingsCache = settingsCache;
    }

    void listParticipants(Fields fields, Consumer<Result> callback) {
        submitRequest(RequestFactory.getSettings(fields), callback, OperatorJson::writeParticipants);
    }

    void putParticipant(Fields fields, Consumer<Result> callback) {
        Request.PutParticipant request = RequestFactory.putParticipant(fields);
        submitRequest(request, callback, (json, settings) -> {
            Settings.Participant participant = settings.participants().get(request.name());
            OperatorJson.writeParticipant(json, Objects.requireNonNull(participant));
        });
    }

    void createToken(Fields fields, Consumer<Result> callback) {
        String participant = RequestFactory.getParticipantName(fields, Field.NAME);
        String token = Tokens.generateSecret();
        String tokenHash = Tokens.hashToken(token);
        submitRequest(new Request.CreateToken(participant, tokenHash), callback, (json, settings) -> {
            Principal principal = Objects.requireNonNull(settings.tokens().get(tokenHash));
            OperatorJson.writeToken(json, principal.tokenId(), token);
        });
    }

    void revokeToken(Fields fields, Consumer<Result> callback) {
        Request.RevokeToken request = RequestFactory.revokeToken(fields);
        submitRequest(request, callback, (json, settings) -> OperatorJson.writeRevocation(json, request, settings));
    }

    void listFees(Fields fields, Consumer<Result> callback) {
        submitRequest(RequestFactory.getSettings(fields), callback, OperatorJson::writeFees);
    }

    void putFee(Fields fields, Consumer<Result> callback) {
        Request.PutFee request = RequestFactory.putFee(fields);
        submitRequest(
                request, callback, (json, _) -> OperatorJson.writeFee(json, request.currency(), request.schedule()));
    }

    private void submitRequest(Request request, Consumer<Result> callback, ExcerptWriter writer) {
        client.submitRequest(Principal.OPERATOR, request, response -> {
            if (response instanceof Response.CurrentSettings(Settings settings)) {
                settingsCache.recordSettings(settings);
                callback.accept((output, _) -> writer.writeExcerpt(output.getGenerator(), settings));
            } else {
                callback.accept(ApiException.of((Response.Problem) response));
            }
        });
    }
}
