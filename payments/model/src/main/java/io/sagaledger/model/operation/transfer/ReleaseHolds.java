package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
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
import org.jspecify.annotations.Nullable;

/** Rejects a batch of the undecided holds on {@code shard} whose payer belongs to {@code participant}, from {@code firstSlot}. */
public record ReleaseHolds(int shard, String participant, int firstSlot)
        implements Request.ForShard, Request.Fenceable {
    public static final OperationSpec<ReleaseHolds> SPEC = new OperationSpec<>(
            41,
            FeatureLevel.LEVEL_2,
            ReleaseHolds.class,
            Authorization.OPERATOR,
            WorkClass.DECISION,
            ShardKey.EXPLICIT,
            Idempotency.NATURAL,
            ReleaseHolds::readFields,
            List.of(new ApiRoute(
                    "release_holds",
                    "POST /v1/participants/{name}/holds/release",
                    FieldSet.of(Field.NAME),
                    FieldSet.EMPTY,
                    ResultShape.STORED_OBJECT,
                    ReleaseHolds::executeRoute)));

    private static void executeRoute(RequestFields fields, RouteCall call) {
        String participant = FieldParsers.parseParticipantName(fields, Field.NAME);
        var progress = new Progress(call, fields.getShardCount());
        for (int shard = 0; shard < fields.getShardCount(); shard++) {
            progress.submitBatch(new ReleaseHolds(shard, participant, 1));
        }
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(shard);
        writer.writeString(participant);
        writer.writeVarLong(firstSlot);
    }

    private static ReleaseHolds readFields(ByteReader reader) {
        return new ReleaseHolds(reader.readVarInt(), reader.readString(), reader.readVarInt());
    }

    /** Releases the holds of all shards concurrently, each in one pass over its slots. */
    private static final class Progress {
        private final RouteCall call;
        private int remainingShardCount;
        private long releasedCount;
        private Response.@Nullable Problem failure;

        Progress(RouteCall call, int shardCount) {
            this.call = call;
            remainingShardCount = shardCount;
        }

        void submitBatch(ReleaseHolds request) {
            call.submitRequest(call.getPrincipal(), request, response -> {
                if (response instanceof Response.ReleasedHolds(long count, int nextSlot)) {
                    releasedCount += count;
                    if (nextSlot != 0) {
                        submitBatch(new ReleaseHolds(request.shard, request.participant, nextSlot));
                        return;
                    }
                } else {
                    failure = (Response.Problem) response;
                }
                if (--remainingShardCount == 0) {
                    call.sendView(createResult());
                }
            });
        }

        /** A refusal promises that the call had no effect, which is untrue once another shard has released holds. */
        private Response createResult() {
            if (failure == null) {
                return new Response.ReleasedHolds(releasedCount, 0);
            }
            return failure.code().getHttpStatus() < ErrorCode.OVERLOADED.getHttpStatus() && releasedCount == 0
                    ? failure
                    : new Response.Problem(
                            ErrorCode.OUTCOME_UNKNOWN,
                            "%d holds were released, but a shard did not finish; repeat the request. %s"
                                    .formatted(releasedCount, failure.detail()));
        }
    }
}
