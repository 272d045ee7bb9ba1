package io.sagaledger.model.operation.loss;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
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
import java.util.stream.IntStream;

/** Reads the listed losses of {@code shard} in which the caller is a party, from the id sequence {@code firstSequence}. */
public record ListLosses(int shard, long firstSequence, int limit, boolean confirmed) implements Request.ForShard {
    public static final OperationSpec<ListLosses> SPEC = new OperationSpec<>(
            71,
            FeatureLevel.LEVEL_3,
            ListLosses.class,
            Authorization.ANY_CALLER,
            WorkClass.READ,
            ShardKey.EXPLICIT,
            Idempotency.NATURAL,
            ListLosses::readFields,
            List.of(new ApiRoute(
                    "list_losses",
                    "GET /v1/losses",
                    FieldSet.of(Field.LIMIT, Field.CURSOR),
                    FieldSet.EMPTY,
                    ResultShape.STORED_OBJECT,
                    ListLosses::executeRoute)));

    private static final int MAX_PAGE_SIZE = 200;

    private static void executeRoute(RequestFields fields, RouteCall call) {
        long cursor = FieldParsers.parsePageCursor(fields);
        int shardCount = fields.getShardCount();
        new ListLosses(
                        (int) (cursor % shardCount),
                        cursor / shardCount,
                        FieldParsers.parsePageSize(fields, MAX_PAGE_SIZE),
                        true)
                .readPage(call, shardCount);
    }

    public static long encodeCursor(int shard, long sequence, int shardCount) {
        return sequence * shardCount + shard;
    }

    /** Answers with the losses of the first shard from {@code shard} that has any. */
    private void readPage(RouteCall call, int shardCount) {
        call.submitRequest(call.getPrincipal(), this, response -> {
            if (!(response instanceof Response.LossPage page) || page.nextCursor() != 0 || shard + 1 == shardCount) {
                call.sendView(response);
            } else if (page.losses().isEmpty()) {
                readFollowingPage(call, shardCount);
            } else {
                call.sendView(new Response.LossPage(page.losses(), encodeCursor(shard + 1, 0, shardCount)));
            }
        });
    }

    /** Asks all following shards at once for one loss, so that the empty ones cost one round trip together. */
    private void readFollowingPage(RouteCall call, int shardCount) {
        List<ListLosses> probes = IntStream.range(shard + 1, shardCount)
                .mapToObj(probedShard -> new ListLosses(probedShard, 0, 1, confirmed))
                .toList();
        call.submitRequests(probes, responses -> {
            for (int index = 0; index < responses.size(); index++) {
                if (!(responses.get(index) instanceof Response.LossPage page)) {
                    call.sendView(responses.get(index));
                    return;
                }
                if (!page.losses().isEmpty()) {
                    new ListLosses(probes.get(index).shard(), 0, limit, confirmed).readPage(call, shardCount);
                    return;
                }
            }
            call.sendView(new Response.LossPage(List.of(), 0));
        });
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(shard);
        writer.writeVarLong(firstSequence);
        writer.writeVarLong(limit);
        writer.writeBoolean(confirmed);
    }

    private static ListLosses readFields(ByteReader reader) {
        return new ListLosses(reader.readVarInt(), reader.readVarLong(), reader.readVarInt(), reader.readBoolean());
    }
}
