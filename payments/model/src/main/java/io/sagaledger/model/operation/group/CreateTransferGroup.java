package io.sagaledger.model.operation.group;

import com.dynatrace.hash4j.hashing.Hashing;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.GroupMembership;
import io.sagaledger.model.KeyCodec;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.TransferWeights;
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
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Starts transfers that all complete or are all compensated. The key belongs to the first leg, with which the shard answers after one
 * commit. {@link GroupCall} then waits for the group.
 */
public record CreateTransferGroup(
        String key,
        List<GroupLeg> legs,
        long timeoutMillis,
        @Nullable String reference,
        Metadata metadata) implements Request.KeyedWrite {
    public static final int MIN_LEG_COUNT = 2;
    public static final int MAX_LEG_COUNT = 100;

    public static final OperationSpec<CreateTransferGroup> SPEC = new OperationSpec<>(
            55,
            FeatureLevel.LEVEL_3,
            CreateTransferGroup.class,
            Authorization.ACCOUNT_OWNER,
            WorkClass.NEW_WRITE,
            ShardKey.ACCOUNT,
            Idempotency.KEYED,
            CreateTransferGroup::readFields,
            List.of(new ApiRoute(
                    "create_transfer_group",
                    "POST /v1/transfer-groups",
                    FieldSet.of(Field.KEY, Field.WAIT),
                    FieldSet.of(Field.LEGS, Field.TIMEOUT_MS, Field.REFERENCE, Field.METADATA),
                    ResultShape.TRANSFER_GROUP,
                    CreateTransferGroup::executeRoute)));

    private static final FieldSet LEG_FIELDS = FieldSet.of(Field.PAYER, Field.PAYEE, Field.AMOUNT, Field.CURRENCY);

    private static void executeRoute(RequestFields fields, RouteCall call) {
        List<GroupCall.RequestedLeg> legs = fields.parseObjects(Field.LEGS, LEG_FIELDS, CreateTransferGroup::parseLeg);
        if (legs.size() < MIN_LEG_COUNT) {
            throw fields.createInvalidField(Field.LEGS, "must have at least " + MIN_LEG_COUNT + " elements");
        }
        long timeoutMillis = CreateTransfer.parseTimeoutMillis(fields);
        String reference = CreateTransfer.parseReference(fields);
        Metadata metadata = fields.getMetadata();
        String key = fields.getKeySpelling();
        new GroupCall(call)
                .createGroup(
                        legs,
                        resolvedLegs -> new CreateTransferGroup(key, resolvedLegs, timeoutMillis, reference, metadata),
                        CreateTransfer.parseWaitForOutcome(fields));
    }

    private static GroupCall.RequestedLeg parseLeg(RequestFields fields) {
        long payer = fields.getPositiveInteger(Field.PAYER);
        return new GroupCall.RequestedLeg(
                payer,
                CreateTransfer.parsePayee(fields, payer),
                fields.getPositiveInteger(Field.AMOUNT),
                fields.hasValue(Field.CURRENCY) ? FieldParsers.parseCurrency(fields) : null);
    }

    @Override
    public long account() {
        return legs.getFirst().payer();
    }

    @Override
    public Field getAccountField() {
        return Field.PAYER;
    }

    public long hashLegs() {
        ByteWriter writer = new ByteWriter();
        writer.writeList(legs, GroupLeg::writeTo);
        return Hashing.komihash5_0().hashBytesToLong(writer.getArray(), 0, writer.size());
    }

    @Override
    public boolean isRetryOf(Response.Transfer firstLeg) {
        GroupMembership group = firstLeg.attributes().group();
        return group != null
                && group.legsHash() == hashLegs()
                && timeoutMillis
                        == firstLeg.deadlineMillis()
                                - firstLeg.steps().getFirst().timeMillis()
                && Objects.equals(reference, firstLeg.reference())
                && metadata.equals(firstLeg.metadata());
    }

    @Override
    public int getAnsweredStateMask() {
        return TransferState.ALL_MASK;
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        KeyCodec.writeKey(key, writer);
        writer.writeList(legs, GroupLeg::writeTo);
        writer.writeVarLong(timeoutMillis);
        writer.writeNullableString(reference);
        metadata.writeTo(writer);
    }

    private static CreateTransferGroup readFields(ByteReader reader) {
        return new CreateTransferGroup(
                KeyCodec.readKey(reader),
                reader.readList(GroupLeg::readFrom),
                reader.readVarLong(),
                reader.readNullableString(),
                Metadata.readFrom(reader));
    }

    @Override
    public int getWeight() {
        return legs.size() * TransferWeights.computeWeight(key, reference, metadata);
    }

    @Override
    public int getLegCount() {
        return legs.size();
    }
}
