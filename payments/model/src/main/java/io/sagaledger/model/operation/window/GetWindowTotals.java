package io.sagaledger.model.operation.window;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/**
 * Reads the totals that one shard has sealed.
 *
 * @param participantId may be {@link Response.Positions#ALL_PARTICIPANTS}. A participant always gets its own.
 */
public record GetWindowTotals(int shard, int window, int participantId) implements Request.ForShard {
    public static final OperationSpec<GetWindowTotals> SPEC = new OperationSpec<>(
            203,
            FeatureLevel.LEVEL_5,
            GetWindowTotals.class,
            Authorization.ANY_CALLER,
            WorkClass.READ,
            ShardKey.EXPLICIT,
            Idempotency.NATURAL,
            reader -> new GetWindowTotals(reader.readVarInt(), reader.readVarInt(), (int) reader.readSignedVarLong()),
            List.of());

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(shard);
        writer.writeVarLong(window);
        writer.writeSignedVarLong(participantId);
    }
}
