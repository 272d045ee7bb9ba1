package io.sagaledger.model.operation.cap;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
import io.sagaledger.model.api.ApiRoute;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.api.FieldSet;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.ResultShape;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/** Reads up to {@code limit} settlements of the participant {@code name}, oldest first, after the first {@code skippedCount}. */
public record ListSettlements(String name, int limit, long skippedCount) implements Request.ForParticipant {
    public static final int MAX_PAGE_SIZE = 1_000;

    public static final OperationSpec<ListSettlements> SPEC = new OperationSpec<>(
            213,
            FeatureLevel.LEVEL_5,
            ListSettlements.class,
            Authorization.ANY_CALLER,
            WorkClass.READ,
            ShardKey.PARTICIPANT,
            Idempotency.NATURAL,
            reader -> new ListSettlements(reader.readString(), reader.readVarInt(), reader.readVarLong()),
            List.of(new ApiRoute(
                    "list_settlements",
                    "GET " + BookSettlement.PATH,
                    FieldSet.of(Field.NAME, Field.LIMIT, Field.CURSOR),
                    FieldSet.EMPTY,
                    ResultShape.ENTRY_PAGE,
                    ApiRoute.submitParsed(fields -> new ListSettlements(
                            FieldParsers.parseParticipantName(fields, Field.NAME),
                            FieldParsers.parsePageSize(fields, MAX_PAGE_SIZE),
                            FieldParsers.parsePageCursor(fields))))));

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeString(name);
        writer.writeVarLong(limit);
        writer.writeVarLong(skippedCount);
    }
}
