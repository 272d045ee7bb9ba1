package io.sagaledger.model.operation.settings;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.IsoCurrencies;
import io.sagaledger.model.Request;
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
import java.util.Set;
import java.util.TreeSet;

/** Allows new accounts in a {@code currency} outside ISO 4217, or ends that if {@code registered} is false. */
public record RegisterCurrency(String currency, boolean registered)
        implements Request.SettingsWrite, Request.Fenceable {
    public static final OperationSpec<RegisterCurrency> SPEC = new OperationSpec<>(
            83,
            FeatureLevel.LEVEL_3,
            RegisterCurrency.class,
            Authorization.OPERATOR,
            WorkClass.CONTROL_WRITE,
            ShardKey.CONTROL,
            Idempotency.NONE,
            reader -> new RegisterCurrency(reader.readString(), reader.readBoolean()),
            List.of(
                    createRoute("register_currency", "PUT", true),
                    createRoute("unregister_currency", "DELETE", false)));

    private static ApiRoute createRoute(String batchName, String method, boolean registered) {
        return new ApiRoute(
                batchName,
                method + " /v1/currencies/{currency}",
                FieldSet.of(Field.CURRENCY, Field.KEY),
                FieldSet.EMPTY,
                ResultShape.STORED_OBJECT,
                (fields, call) -> executeRoute(fields, call, registered));
    }

    private static void executeRoute(RequestFields fields, RouteCall call, boolean registered) {
        String currency = FieldParsers.parseCurrency(fields);
        if (!registered && IsoCurrencies.CODES.contains(currency)) {
            throw fields.createInvalidField(Field.CURRENCY, "is an ISO 4217 code, which is always valid");
        }
        call.submitSettingsRequest(
                new RegisterCurrency(currency, registered),
                excerpt -> new View.Currencies(excerpt.registeredCurrencies()));
    }

    @Override
    public Settings applyTo(Settings settings) {
        Set<String> codes = new TreeSet<>(settings.registeredCurrencies());
        if (!registered) {
            codes.remove(currency);
        } else if (!settings.isKnownCurrency(currency)) {
            codes.add(currency);
        }
        return settings.withRegisteredCurrencies(List.copyOf(codes));
    }

    @Override
    public Settings selectExcerpt(Settings settings) {
        return settings.createEmptyExcerpt().withRegisteredCurrencies(settings.registeredCurrencies());
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeString(currency);
        writer.writeBoolean(registered);
    }
}
