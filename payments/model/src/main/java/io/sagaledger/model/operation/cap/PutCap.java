package io.sagaledger.model.operation.cap;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.NetDebitCap;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.View;
import io.sagaledger.model.api.ApiRoute;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.api.FieldSet;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.ResultShape;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sets the net debit cap of the participant {@code name} in {@code currency}, or removes it if {@code amount} is null. */
public record PutCap(String name, String currency, @Nullable Long amount)
        implements Request.SettingsWrite, Request.Fenceable {
    static final String PATH = "/v1/participants/{name}/caps/{currency}";

    public static final OperationSpec<PutCap> SPEC = new OperationSpec<>(
            210,
            FeatureLevel.LEVEL_5,
            PutCap.class,
            Authorization.OPERATOR,
            WorkClass.CONTROL_WRITE,
            ShardKey.CONTROL,
            Idempotency.NONE,
            reader ->
                    new PutCap(reader.readString(), reader.readString(), reader.readNullable(ByteReader::readVarLong)),
            List.of(
                    new ApiRoute(
                            "put_cap",
                            "PUT " + PATH,
                            FieldSet.of(Field.NAME, Field.CURRENCY, Field.KEY, Field.IF_MATCH),
                            FieldSet.of(Field.AMOUNT),
                            ResultShape.STORED_OBJECT,
                            (fields, call) -> executeRoute(
                                    fields, call, fields.getInteger(Field.AMOUNT, 0, RequestFields.MAX_INTEGER))),
                    new ApiRoute(
                            "delete_cap",
                            "DELETE " + PATH,
                            FieldSet.of(Field.NAME, Field.CURRENCY, Field.KEY, Field.IF_MATCH),
                            FieldSet.EMPTY,
                            ResultShape.STORED_OBJECT,
                            (fields, call) -> executeRoute(fields, call, null))));

    private static void executeRoute(RequestFields fields, RouteCall call, @Nullable Long amount) {
        String name = FieldParsers.parseParticipantName(fields, Field.NAME);
        String currency = FieldParsers.parseCurrency(fields);
        call.submitSettingsRequest(new PutCap(name, currency, amount), _ -> new View.Cap(name, currency, amount));
    }

    public long getCapId(Settings settings) {
        return NetDebitCap.toId(settings.getParticipant(name).id(), currency);
    }

    @Override
    public Response.@Nullable Problem findProblem(Settings settings, Map<Integer, Integer> issuedTokens) {
        return settings.participants().containsKey(name)
                ? checkCurrency(settings, settings.getParticipant(name).id(), currency)
                : Problems.createParticipantNotFound(name);
    }

    /** Returns why the participant can have no cap and no settlement in {@code currency}, or null. A cap outlasts its currency's registration. */
    public static Response.@Nullable Problem checkCurrency(Settings settings, int participantId, String currency) {
        return settings.isKnownCurrency(currency)
                        || settings.caps().containsKey(NetDebitCap.toId(participantId, currency))
                ? null
                : Problems.createUnknownCurrency(currency);
    }

    /** The same amount keeps its version, so that a repeated write starts no recount. */
    @Override
    public Settings applyTo(Settings settings) {
        long capId = getCapId(settings);
        if (amount == null) {
            return settings.withCaps(settings.caps().minus(capId));
        }
        NetDebitCap current = settings.caps().get(capId);
        return current != null && current.amount() == amount
                ? settings
                : settings.withCaps(settings.caps().plus(capId, new NetDebitCap(amount, settings.version())));
    }

    @Override
    public Settings selectExcerpt(Settings settings) {
        return settings.createEmptyExcerpt();
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeString(name);
        writer.writeString(currency);
        writer.writeNullable(amount, (value, target) -> target.writeVarLong(value));
    }
}
