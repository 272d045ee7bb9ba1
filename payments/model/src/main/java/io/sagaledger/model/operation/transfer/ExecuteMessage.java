package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.model.KeyCodec;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.ResponseCodec;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.Operations;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.model.operation.transaction.MessageKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Executes {@code write} or stores {@code rejection} for a transaction of a pacs.004 or a camt.056, unless the shard has an outcome of that
 * transaction. A write that takes effect stores its transfer as the outcome, in the same log entry. The response is that of the write, or a
 * {@link Response.MessageOutcome}. No client sees this operation.
 *
 * @param write null if and only if {@code rejection} is not
 */
public record ExecuteMessage(Scope scope, @Nullable MessageWrite write, Response.@Nullable Problem rejection)
        implements Request.ForKey {
    public static final OperationSpec<ExecuteMessage> SPEC = new OperationSpec<>(
            224,
            FeatureLevel.LEVEL_6,
            ExecuteMessage.class,
            Authorization.ANY_CALLER,
            WorkClass.NEW_WRITE,
            ShardKey.ACCOUNT,
            Idempotency.NONE,
            ExecuteMessage::readFields,
            List.of());

    /**
     * What all copies of the transaction share. The owner admits one write of a scope at a time.
     *
     * @param account the payee of the original payment
     * @param key that of the refund or the recall
     * @param recalledId the original payment of a camt.056, or null for a pacs.004
     */
    public record Scope(
            MessageKey message,
            long creationMillis,
            long account,
            String key,
            @Nullable TransferId recalledId) {}

    @Override
    public long account() {
        return scope.account();
    }

    @Override
    public String key() {
        return scope.key();
    }

    /** Returns the request whose authorization, capacity and destination apply. */
    public Request unwrapWrite() {
        return write == null ? this : write;
    }

    /** The spec cannot declare this, because it reserves keys for the writes that create a transfer. */
    @Override
    public Idempotency getIdempotency() {
        return Idempotency.KEYED;
    }

    @Override
    public WorkClass getWorkClass() {
        return write == null ? SPEC.workClass() : write.getWorkClass();
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        scope.message().writeTo(writer);
        writer.writeSignedVarLong(scope.creationMillis());
        writer.writeVarLong(scope.account());
        KeyCodec.writeKey(scope.key(), writer);
        writer.writeNullable(scope.recalledId(), TransferId::writeTo);
        writer.writeNullable(write, Request::writeTo);
        writer.writeNullable(rejection, ResponseCodec::writeResponse);
    }

    private static ExecuteMessage readFields(ByteReader reader) {
        return new ExecuteMessage(
                new Scope(
                        MessageKey.readFrom(reader),
                        reader.readSignedVarLong(),
                        reader.readVarLong(),
                        KeyCodec.readKey(reader),
                        reader.readNullable(TransferId::readFrom)),
                reader.readNullable(ExecuteMessage::readWrite),
                reader.readNullable(ResponseCodec::readProblem));
    }

    private static MessageWrite readWrite(ByteReader reader) {
        Request request = Operations.readRequest(reader);
        if (request instanceof MessageWrite write) {
            return write;
        }
        throw new MalformedDataException("operation=%s is not the write of a message".formatted(request.getSpec()));
    }
}
