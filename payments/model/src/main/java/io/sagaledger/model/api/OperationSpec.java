package io.sagaledger.model.api;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.Coded;
import io.sagaledger.model.Request;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import java.util.function.Function;

/**
 * Everything that the gateway, the router, the log and the authorizer know of one operation. Nothing has a default.
 *
 * @param code the request's type code in frames and log entries
 * @param minFeatureLevel the level that introduced {@code code}. A shard refuses the request until that level is active.
 * @param decoder reads what {@link Request#writeFields} wrote
 * @param routes empty for an operation that only the cluster itself submits
 */
public record OperationSpec<R extends Request>(
        int code,
        int minFeatureLevel,
        Class<R> type,
        Authorization authorization,
        WorkClass workClass,
        ShardKey shardKey,
        Idempotency idempotency,
        Function<ByteReader, R> decoder,
        List<ApiRoute> routes)
        implements Coded {
    public OperationSpec {
        boolean consistent = shardKey.supportsType(type)
                && (idempotency == Idempotency.KEYED)
                        == (Request.KeyedWrite.class.isAssignableFrom(type)
                                || (shardKey == ShardKey.TRANSACTION && workClass.isWrite()))
                && (authorization != Authorization.ACCOUNT_OWNER || shardKey == ShardKey.ACCOUNT);
        if (!consistent) {
            throw new IllegalArgumentException("type=%s does not fit shardKey=%s, idempotency=%s and authorization=%s"
                    .formatted(type.getSimpleName(), shardKey, idempotency, authorization));
        }
    }

    @Override
    public int getCode() {
        return code;
    }

    @Override
    public String toString() {
        return type.getSimpleName();
    }
}
