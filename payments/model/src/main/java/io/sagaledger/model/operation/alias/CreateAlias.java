package io.sagaledger.model.operation.alias;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.AliasHash;
import io.sagaledger.model.Request;
import io.sagaledger.model.api.ApiRoute;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.Field;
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

/** Creates an alias of {@code account}, which belongs to {@code participantId}. */
public record CreateAlias(AliasHash alias, long account, int participantId)
        implements Request.ForAlias, Request.Fenceable {
    public static final OperationSpec<CreateAlias> SPEC = new OperationSpec<>(
            227,
            FeatureLevel.LEVEL_5,
            CreateAlias.class,
            Authorization.ANY_CALLER,
            WorkClass.NEW_WRITE,
            ShardKey.ALIAS,
            Idempotency.NONE,
            reader -> new CreateAlias(AliasHash.readFrom(reader), reader.readVarLong(), reader.readVarInt()),
            List.of(new ApiRoute(
                    "create_alias",
                    "POST /v1/aliases",
                    FieldSet.of(Field.KEY),
                    ParsedAlias.FIELDS.with(Field.ACCOUNT),
                    ResultShape.ACCOUNT,
                    CreateAlias::executeRoute)));

    private static void executeRoute(RequestFields fields, RouteCall call) {
        AliasForms alias = AliasForms.parseFields(fields);
        long account = fields.getPositiveInteger(Field.ACCOUNT);
        AliasForms.readOwner(
                account,
                call,
                participantId -> alias.submitCreation(call, hash -> new CreateAlias(hash, account, participantId)));
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        alias.writeTo(writer);
        writer.writeVarLong(account);
        writer.writeVarLong(participantId);
    }
}
