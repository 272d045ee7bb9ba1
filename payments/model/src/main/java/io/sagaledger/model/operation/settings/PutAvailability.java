package io.sagaledger.model.operation.settings;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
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

/** Signs the participant {@code name} off or on. It is the only settings write that a participant may submit, and only for itself. */
public record PutAvailability(String name, boolean available) implements Request.SettingsWrite, Request.Fenceable {
    public static final OperationSpec<PutAvailability> SPEC = new OperationSpec<>(
            140,
            FeatureLevel.LEVEL_5,
            PutAvailability.class,
            Authorization.ANY_CALLER,
            WorkClass.CONTROL_WRITE,
            ShardKey.CONTROL,
            Idempotency.NONE,
            PutAvailability::readFields,
            List.of(new ApiRoute(
                    "put_availability",
                    "PUT /v1/participants/{name}/availability",
                    FieldSet.of(Field.NAME, Field.KEY, Field.IF_MATCH),
                    FieldSet.of(Field.AVAILABLE),
                    ResultShape.STORED_OBJECT,
                    PutAvailability::executeRoute)));

    private static void executeRoute(RequestFields fields, RouteCall call) {
        String name = FieldParsers.parseParticipantName(fields, Field.NAME);
        call.submitSettingsRequest(
                new PutAvailability(name, fields.getBoolean(Field.AVAILABLE)),
                excerpt -> new View.Availability(
                        name, excerpt.getParticipant(name).delivery().available()));
    }

    @Override
    public Settings applyTo(Settings settings) {
        Settings.Participant participant = settings.getParticipant(name);
        return settings.withParticipant(
                participant.withDelivery(participant.delivery().withAvailable(available)));
    }

    @Override
    public Settings selectExcerpt(Settings settings) {
        return settings.createEmptyExcerpt().withParticipant(settings.getParticipant(name));
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeString(name);
        writer.writeBoolean(available);
    }

    private static PutAvailability readFields(ByteReader reader) {
        return new PutAvailability(reader.readString(), reader.readBoolean());
    }
}
