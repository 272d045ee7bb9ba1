package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.IsoData;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.Sharding;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the open recall of {@code original}, or else its latest one, on the {@code shard} of the original's payee.
 *
 * @param minTimeMillis archived recalls before this time may be omitted, unless their keys last
 * @param returnKey if not null, the result is the recall that this pacs.004 or camt.029 has decided, or else the open one
 * @param returnAmount the amount of that pacs.004, or 0
 */
public record FindRecall(
        int shard,
        TransferId original,
        long minTimeMillis,
        @Nullable String returnKey,
        long returnAmount) implements Request.ForShard {
    public static final OperationSpec<FindRecall> SPEC = new OperationSpec<>(
            221,
            FeatureLevel.LEVEL_5,
            FindRecall.class,
            Authorization.ANY_CALLER,
            WorkClass.READ,
            ShardKey.EXPLICIT,
            Idempotency.NATURAL,
            FindRecall::readFields,
            List.of());

    public FindRecall(int shard, TransferId original, long minTimeMillis) {
        this(shard, original, minTimeMillis, null, 0);
    }

    /** Returns whether the message with {@code returnKey} has decided a recall. If its accept was lost, any pacs.004 of its amount counts as that. */
    public boolean matchesDecision(TransferAttributes attributes, long capturedAmount) {
        return IsoData.LOST_RETURN_KEY.equals(attributes.getReturnKey())
                ? returnAmount != 0 && returnAmount == capturedAmount
                : returnKey != null && returnKey.equals(attributes.getReturnKey());
    }

    /** Passes the open or latest recall of the payment {@code originalId} to {@code callback}, or a problem such as {@code transfer_not_found}. */
    public static void findLatestRecall(
            RouteCall call, int shardCount, TransferId originalId, Consumer<Response> callback) {
        findRecall(call, shardCount, originalId, null, callback);
    }

    /** Like {@link #findLatestRecall}, but prefers the recall that the message with {@code returnKey} has decided. */
    public static void findRecall(
            RouteCall call,
            int shardCount,
            TransferId originalId,
            @Nullable String returnKey,
            Consumer<Response> callback) {
        call.submitRequest(call.getPrincipal(), new GetRefundOriginal(originalId, true), response -> {
            if (!(response instanceof Response.RefundOriginal found)) {
                callback.accept(response);
                return;
            }
            Response.Transfer original = found.transfer();
            if (ReturnCall.checkOriginal(original, RecallCall.ACTION) != null) {
                callback.accept(Problems.TRANSFER_NOT_FOUND);
                return;
            }
            int shard = new Sharding(shardCount).getShard(original.payee());
            long creditMillis = GetRefundTotal.getCreditMillis(original);
            call.submitRequest(
                    call.getPrincipal(), new FindRecall(shard, original.id(), creditMillis, returnKey, 0), recall -> {
                        if (returnKey != null && Problems.isTransferNotFound(recall)) {
                            call.submitRequest(
                                    call.getPrincipal(), new FindRecall(shard, original.id(), creditMillis), callback);
                        } else {
                            callback.accept(recall);
                        }
                    });
        });
    }

    @Override
    public boolean confirmed() {
        return true;
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(shard);
        original.writeTo(writer);
        writer.writeVarLong(minTimeMillis);
        writer.writeNullableString(returnKey);
        writer.writeVarLong(returnAmount);
    }

    private static FindRecall readFields(ByteReader reader) {
        return new FindRecall(
                reader.readVarInt(),
                TransferId.readFrom(reader),
                reader.readVarLong(),
                reader.readNullableString(),
                reader.readVarLong());
    }
}
