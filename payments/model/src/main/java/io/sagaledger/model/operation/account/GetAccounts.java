package io.sagaledger.model.operation.account;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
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
import io.sagaledger.replica.machine.Sharding;
import io.sagaledger.replica.machine.WorkClass;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Reads accounts of any shards at one consistent cut. */
public record GetAccounts(long[] accounts) implements Request.CutQuery {
    public static final OperationSpec<GetAccounts> SPEC = new OperationSpec<>(
            21,
            FeatureLevel.LEVEL_1,
            GetAccounts.class,
            Authorization.ANY_CALLER,
            WorkClass.CUT,
            ShardKey.CUT,
            Idempotency.NATURAL,
            GetAccounts::readFields,
            List.of(new ApiRoute(
                    "list_accounts",
                    "GET /v1/accounts",
                    FieldSet.of(Field.IDS, Field.PARTICIPANT, Field.LIMIT, Field.CURSOR, Field.CONSISTENCY),
                    FieldSet.EMPTY,
                    ResultShape.ACCOUNT_LIST,
                    GetAccounts::executeRoute)));

    private static final int MAX_ACCOUNT_COUNT = 1_000;

    /** A shard copies the accounts at every cut that the query may select, so fewer large reads than small ones may run at once. */
    private static final int ACCOUNTS_PER_FAN_OUT_REQUEST = 8;

    /** An empty {@code ids} is refused, so that a client with an empty list of ids does not get other accounts. */
    private static void executeRoute(RequestFields fields, RouteCall call) {
        if (fields.isPresent(Field.IDS)) {
            GetAccounts query = parseFields(fields);
            int shardCount =
                    query.getShards(new Sharding(fields.getShardCount())).size();
            call.runFanOut(
                    Math.max(shardCount, query.accounts.length / ACCOUNTS_PER_FAN_OUT_REQUEST),
                    () -> call.submitRequest(query));
        } else {
            ListAccounts.executeRoute(fields, call);
        }
    }

    private static GetAccounts parseFields(RequestFields fields) {
        for (Field field : List.of(Field.PARTICIPANT, Field.LIMIT, Field.CURSOR)) {
            if (fields.hasValue(field)) {
                throw fields.createInvalidField(field, "cannot be combined with ids");
            }
        }
        // A cut is always confirmed, which also satisfies consistency=local.
        var _ = FieldParsers.parseConfirmed(fields);
        long[] accounts = Arrays.stream(fields.getString(Field.IDS).split(",", -1))
                .mapToLong(FieldParsers::parseDigits)
                .toArray();
        if (accounts.length > MAX_ACCOUNT_COUNT
                || Arrays.stream(accounts).anyMatch(id -> id < 1 || id > RequestFields.MAX_INTEGER)) {
            throw fields.createInvalidField(
                    Field.IDS, "must be 1 to " + MAX_ACCOUNT_COUNT + " account ids separated by commas");
        }
        return new GetAccounts(Arrays.stream(accounts).distinct().toArray());
    }

    @Override
    public Set<Integer> getShards(Sharding sharding) {
        return Arrays.stream(accounts).mapToObj(sharding::getShard).collect(Collectors.toCollection(TreeSet::new));
    }

    @Override
    public long[] getCutKeys() {
        return accounts;
    }

    @Override
    public long estimateHeapBytes() {
        return (long) Long.BYTES * accounts.length;
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLongs(accounts);
    }

    private static GetAccounts readFields(ByteReader reader) {
        return new GetAccounts(reader.readVarLongs());
    }
}
