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

/** Deletes an alias, once no shard accepts its attestations. */
public record DeleteAlias(AliasHash alias) implements Request.ForAlias, Request.Fenceable {
    public static final OperationSpec<DeleteAlias> SPEC = new OperationSpec<>(
            229,
            FeatureLevel.LEVEL_5,
            DeleteAlias.class,
            Authorization.ANY_CALLER,
            WorkClass.NEW_WRITE,
            ShardKey.ALIAS,
            Idempotency.NONE,
            reader -> new DeleteAlias(AliasHash.readFrom(reader)),
            List.of(new ApiRoute(
                    "delete_alias",
                    "POST /v1/aliases/delete",
                    FieldSet.of(Field.KEY, Field.IF_MATCH),
                    ParsedAlias.FIELDS,
                    ResultShape.ACCOUNT,
                    DeleteAlias::executeRoute)));

    private static void executeRoute(RequestFields fields, RouteCall call) {
        AliasForms alias = AliasForms.parseFields(fields);
        alias.submitToExisting(call, DeleteAlias::new);
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        alias.writeTo(writer);
    }
}
