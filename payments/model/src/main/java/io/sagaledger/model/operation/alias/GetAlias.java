package io.sagaledger.model.operation.alias;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.AliasHash;
import io.sagaledger.model.Request;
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

/** Reads an alias of any participant. The route has a body, so that no log of URLs contains the value. */
public record GetAlias(AliasHash alias, boolean confirmed) implements Request.ForAlias {
    public static final OperationSpec<GetAlias> SPEC = new OperationSpec<>(
            230,
            FeatureLevel.LEVEL_5,
            GetAlias.class,
            Authorization.ANY_CALLER,
            WorkClass.READ,
            ShardKey.ALIAS,
            Idempotency.NATURAL,
            reader -> new GetAlias(AliasHash.readFrom(reader), reader.readBoolean()),
            List.of(new ApiRoute(
                    "lookup_alias",
                    "POST /v1/aliases/lookup",
                    FieldSet.of(Field.CONSISTENCY),
                    ParsedAlias.FIELDS,
                    ResultShape.ACCOUNT,
                    GetAlias::executeRoute)));

    private static void executeRoute(RequestFields fields, RouteCall call) {
        AliasForms alias = AliasForms.parseFields(fields);
        boolean confirmed = FieldParsers.parseConfirmed(fields);
        alias.submitToExisting(call, hash -> new GetAlias(hash, confirmed));
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        alias.writeTo(writer);
        writer.writeBoolean(confirmed);
    }
}
