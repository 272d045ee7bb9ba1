package io.sagaledger.model.operation.audit;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
import io.sagaledger.model.api.ApiRoute;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldSet;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.ResultShape;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/** Reads up to {@code limit} of a shard's audit records, newest first, from {@code offset} or from {@link #NEWEST}. */
public record ListAuditLog(int shard, long offset, int limit) implements Request.ForShard {
    public static final OperationSpec<ListAuditLog> SPEC = new OperationSpec<>(
            113,
            FeatureLevel.LEVEL_3,
            ListAuditLog.class,
            Authorization.OPERATOR,
            WorkClass.READ,
            ShardKey.EXPLICIT,
            Idempotency.NATURAL,
            reader -> new ListAuditLog(reader.readVarInt(), reader.readVarLong(), reader.readVarInt()),
            List.of(new ApiRoute(
                    "list_audit_log",
                    "GET /v1/audit-log",
                    FieldSet.of(Field.LIMIT, Field.CURSOR),
                    FieldSet.EMPTY,
                    ResultShape.AUDIT_LOG_PAGE,
                    (fields, call) -> new AuditLogCall(fields, call).buildPage())));

    public static final long NEWEST = Long.MAX_VALUE;

    /** The records that one call reads from all shards, apart from a minimum per shard. */
    public static final int MAX_READ_COUNT = 1_000;

    public static final int MIN_READ_COUNT_PER_SHARD = 4;

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(shard);
        writer.writeVarLong(offset);
        writer.writeVarLong(limit);
    }
}
