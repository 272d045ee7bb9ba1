package io.sagaledger.model.operation.cluster;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.KeyCodec;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.Operations;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.Sharding;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Executes {@code write} only before the log time {@code deadlineMillis}, and at most once per {@code key}. It is routed, admitted
 * and authorized as {@code write} is.
 *
 * @param key in the syntax of the header
 * @param waitMillis how long the write may have waited for a stalled gateway before its deadline was set; 0 before level 4
 * @param expectedVersion the version of the alias, or a version of the settings since which the setting must be unchanged; null before level 6
 */
public record FencedWrite(
        Request.Fenceable write,
        long deadlineMillis,
        @Nullable String key,
        long waitMillis,
        @Nullable Long expectedVersion)
        implements Request {
    public static final OperationSpec<FencedWrite> SPEC = new OperationSpec<>(
            50,
            FeatureLevel.LEVEL_3,
            FencedWrite.class,
            Authorization.ANY_CALLER,
            WorkClass.CONTROL_WRITE,
            ShardKey.CONTROL,
            Idempotency.NONE,
            FencedWrite::readFields,
            List.of());

    /** The time from a gateway's submission to the deadline. It covers a takeover. */
    public static final long TIMEOUT_MILLIS = 4_000;

    /** The response after the deadline, unless the key is in use. Gateways compare it, so its text must not change. */
    public static final Response.Problem EXPIRED = new Response.Problem(
            ErrorCode.NO_QUORUM,
            "The write was not logged within %d ms. The request had no effect.".formatted(TIMEOUT_MILLIS));

    /** Precedes {@code waitMillis} in the position of the deadline, which is positive. */
    private static final long WAIT_MARKER = 0;

    public FencedWrite(Request.Fenceable write, long deadlineMillis, @Nullable String key) {
        this(write, deadlineMillis, key, 0);
    }

    public FencedWrite(Request.Fenceable write, long deadlineMillis, @Nullable String key, long waitMillis) {
        this(write, deadlineMillis, key, waitMillis, null);
    }

    @Override
    public int getMinFeatureLevel() {
        return Math.max(
                write.getMinFeatureLevel(), expectedVersion == null ? FeatureLevel.LEVEL_1 : FeatureLevel.LEVEL_6);
    }

    @Override
    public WorkClass getWorkClass() {
        return write.getWorkClass();
    }

    @Override
    public long getFenceDeadlineMillis() {
        return deadlineMillis;
    }

    /** Without a key, an interrupted attempt could still be applied after its repetition was acknowledged. */
    @Override
    public Idempotency getIdempotency() {
        return key == null ? Idempotency.NONE : Idempotency.KEYED;
    }

    @Override
    public int getShard(Sharding sharding) {
        return write.getShard(sharding);
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        write.writeTo(writer);
        if (waitMillis != 0 || deadlineMillis == WAIT_MARKER) {
            writer.writeVarLong(WAIT_MARKER);
            writer.writeVarLong(waitMillis);
        }
        writer.writeVarLong(deadlineMillis);
        writer.writeNullable(key, KeyCodec::writeKey);
        if (expectedVersion != null) {
            writer.writeVarLong(expectedVersion);
        }
    }

    private static FencedWrite readFields(ByteReader reader) {
        Request request = Operations.readRequest(reader);
        if (request instanceof Request.Fenceable write) {
            long deadlineMillis = reader.readVarLong();
            long waitMillis = 0;
            if (deadlineMillis == WAIT_MARKER) {
                waitMillis = reader.readVarLong();
                deadlineMillis = reader.readVarLong();
            }
            return new FencedWrite(
                    write,
                    deadlineMillis,
                    reader.readNullable(KeyCodec::readKey),
                    waitMillis,
                    reader.hasRemaining() ? reader.readVarLong() : null);
        }
        throw new MalformedDataException("operation=%s cannot be fenced".formatted(request.getSpec()));
    }
}
