package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Problems;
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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Looks a key up in each of one shard's next accounts, from the index {@code firstIndex} of its account table. The key index hashes a key
 * together with its account, so it cannot find a key alone (journal/key-search.md).
 *
 * <p>A page reads all shards at once. An account's position in the search is its index times the shard count, plus its shard.
 *
 * @param participant null for the accounts of all participants
 */
public record SearchKey(
        int shard, int firstIndex, PackedKey key, @Nullable String participant, boolean confirmed)
        implements Request.ForShard {
    public static final int MAX_ACCOUNTS_PER_SHARD = 1_024;

    /** Bounds a page to this many matches times the shard count. */
    public static final int MAX_MATCHES_PER_SHARD = 4;

    public static final OperationSpec<SearchKey> SPEC = new OperationSpec<>(
            116,
            FeatureLevel.LEVEL_3,
            SearchKey.class,
            Authorization.OPERATOR,
            WorkClass.READ,
            ShardKey.EXPLICIT,
            Idempotency.NATURAL,
            SearchKey::readFields,
            List.of(new ApiRoute(
                    "search_key",
                    "GET /v1/key-search",
                    FieldSet.of(Field.KEY, Field.PARTICIPANT, Field.CURSOR, Field.CONSISTENCY),
                    FieldSet.EMPTY,
                    ResultShape.KEY_MATCH_PAGE,
                    SearchKey::executeRoute)));

    public static long computePosition(int shard, int index, int shardCount) {
        return (long) index * shardCount + shard;
    }

    private static void executeRoute(RequestFields fields, RouteCall call) {
        PackedKey key = PackedKey.of(fields.getKeySpelling());
        String participant = FieldParsers.parseOptionalParticipant(fields);
        boolean confirmed = FieldParsers.parseConfirmed(fields);
        long cursor = FieldParsers.parsePageCursor(fields);
        int shardCount = fields.getShardCount();
        if (cursor / shardCount >= Integer.MAX_VALUE) {
            throw fields.createRefusal(Problems.createInvalidCursor(cursor));
        }
        List<SearchKey> reads = new ArrayList<>();
        for (int shard = 0; shard < shardCount; shard++) {
            reads.add(
                    new SearchKey(shard, (int) Math.ceilDiv(cursor - shard, shardCount), key, participant, confirmed));
        }
        call.submitRequests(reads, responses -> call.sendView(mergePages(responses)));
    }

    /** The merged page ends at the first position that a shard has not examined. */
    private static Response mergePages(List<Response> responses) {
        List<Response.KeyMatchPage.Match> matches = new ArrayList<>();
        long firstUnexamined = Long.MAX_VALUE;
        for (Response response : responses) {
            if (!(response instanceof Response.KeyMatchPage page)) {
                return response;
            }
            matches.addAll(page.matches());
            if (page.nextCursor() != 0) {
                firstUnexamined = Math.min(firstUnexamined, page.nextCursor());
            }
        }
        long endPosition = firstUnexamined;
        matches.removeIf(match -> match.position() >= endPosition);
        matches.sort(Comparator.comparingLong(Response.KeyMatchPage.Match::position));
        return new Response.KeyMatchPage(matches, endPosition == Long.MAX_VALUE ? 0 : endPosition);
    }

    @Override
    public long getMinLogTimeMillis(long nowMillis) {
        return nowMillis - FindTransfer.MAX_EXPIRY_DELAY_MILLIS;
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(shard);
        writer.writeVarLong(firstIndex);
        key.writeTo(writer);
        writer.writeNullableString(participant);
        writer.writeBoolean(confirmed);
    }

    private static SearchKey readFields(ByteReader reader) {
        return new SearchKey(
                reader.readVarInt(),
                reader.readVarInt(),
                PackedKey.readFrom(reader),
                reader.readNullableString(),
                reader.readBoolean());
    }
}
