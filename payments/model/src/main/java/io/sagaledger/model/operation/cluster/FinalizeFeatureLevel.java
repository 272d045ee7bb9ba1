package io.sagaledger.model.operation.cluster;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
import io.sagaledger.model.Settings;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/** Makes every shard activate {@code level}. The submitter has checked that every node supports it. A level never decreases. */
public record FinalizeFeatureLevel(int level) implements Request.SettingsWrite {
    public static final OperationSpec<FinalizeFeatureLevel> SPEC = new OperationSpec<>(
            33,
            FeatureLevel.LEVEL_2,
            FinalizeFeatureLevel.class,
            Authorization.OPERATOR,
            WorkClass.CONTROL_WRITE,
            ShardKey.CONTROL,
            Idempotency.NONE,
            FinalizeFeatureLevel::readFields,
            List.of());

    @Override
    public Settings applyTo(Settings settings) {
        return settings.withFeatureLevel(Math.max(level, settings.featureLevel()));
    }

    @Override
    public Settings selectExcerpt(Settings settings) {
        return settings.createEmptyExcerpt().withFeatureLevel(settings.featureLevel());
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(level);
    }

    private static FinalizeFeatureLevel readFields(ByteReader reader) {
        return new FinalizeFeatureLevel(reader.readVarInt());
    }
}
