package io.sagaledger.model.operation.settings;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.IsoCurrencies;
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

/** Sets the fee of the sagas in {@code currency} that start afterwards. */
public record PutFee(String currency, Settings.FeeSchedule schedule)
        implements Request.SettingsWrite, Request.Fenceable {
    public static final OperationSpec<PutFee> SPEC = new OperationSpec<>(
            13,
            FeatureLevel.LEVEL_1,
            PutFee.class,
            Authorization.OPERATOR,
            WorkClass.CONTROL_WRITE,
            ShardKey.CONTROL,
            Idempotency.NONE,
            PutFee::readFields,
            List.of(new ApiRoute(
                    "put_fee",
                    "PUT /v1/fees/{currency}",
                    FieldSet.of(Field.CURRENCY, Field.KEY),
                    FieldSet.of(Field.FIXED, Field.BASIS_POINTS),
                    ResultShape.STORED_OBJECT,
                    PutFee::executeRoute)));

    private static void executeRoute(RequestFields fields, RouteCall call) {
        var schedule = new Settings.FeeSchedule(fields.getInteger(Field.FIXED, 0, RequestFields.MAX_INTEGER), (int)
                fields.getInteger(Field.BASIS_POINTS, 0, Settings.FeeSchedule.BASIS_POINTS_PER_UNIT));
        String currency = FieldParsers.parseCurrency(fields);
        Runnable submission =
                () -> call.submitSettingsRequest(new PutFee(currency, schedule), _ -> new View.Fee(currency, schedule));
        if (IsoCurrencies.CODES.contains(currency)) {
            submission.run();
        } else {
            checkCurrency(currency, call, submission);
        }
    }

    /** Runs {@code submission} if {@code currency} is registered or has a fee, which outlasts the registration. */
    private static void checkCurrency(String currency, RouteCall call, Runnable submission) {
        call.submitRequests(List.of(new ListCurrencies(true), new ListFees(true)), responses -> {
            Response refusal = Problems.createUnknownCurrency(currency);
            for (Response response : responses) {
                if (!(response instanceof Response.SettingsExcerpt(Settings excerpt))) {
                    refusal = response;
                } else if (excerpt.isKnownCurrency(currency) || excerpt.fees().containsKey(currency)) {
                    submission.run();
                    return;
                }
            }
            call.sendView(refusal);
        });
    }

    @Override
    public Settings applyTo(Settings settings) {
        return settings.withFees(settings.fees().plus(currency, schedule));
    }

    @Override
    public Settings selectExcerpt(Settings settings) {
        return settings.createEmptyExcerpt().withFees(Map.of(currency, schedule));
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeString(currency);
        schedule.writeTo(writer);
    }

    private static PutFee readFields(ByteReader reader) {
        return new PutFee(reader.readString(), Settings.FeeSchedule.readFrom(reader));
    }
}
