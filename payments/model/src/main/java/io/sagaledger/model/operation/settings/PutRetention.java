package io.sagaledger.model.operation.settings;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Retention;
import io.sagaledger.model.Settings;
import io.sagaledger.model.api.ApiRoute;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.Field;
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
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Changes the retention periods and the archive.
 *
 * @param keyHours 0 leaves the period, as does {@code localHistoryHours} 0
 * @param historyHours null for ever
 * @param unsetRetention supplies the periods that this write leaves, if no retention is replicated yet
 * @param ignoresAdoptedHistoryHours false in level 2, where a write that left the period confirmed that of {@link AdoptRetention}
 */
public record PutRetention(
        int keyHours,
        int localHistoryHours,
        Patch<Integer> historyHours,
        Patch<String> archiveUrl,
        Retention unsetRetention,
        boolean ignoresAdoptedHistoryHours)
        implements Request.SettingsWrite, Request.Fenceable {
    public static final OperationSpec<PutRetention> SPEC = new OperationSpec<>(
            31,
            FeatureLevel.LEVEL_2,
            PutRetention.class,
            Authorization.OPERATOR,
            WorkClass.CONTROL_WRITE,
            ShardKey.CONTROL,
            Idempotency.NONE,
            PutRetention::readFields,
            List.of(new ApiRoute(
                    "put_retention",
                    "PUT /v1/retention",
                    FieldSet.of(Field.KEY),
                    FieldSet.of(Field.KEY_HOURS, Field.LOCAL_HISTORY_HOURS, Field.HISTORY_DAYS, Field.ARCHIVE_URL),
                    ResultShape.STORED_OBJECT,
                    PutRetention::executeRoute)));

    private static final int MAX_HOURS = Integer.MAX_VALUE;

    /** Set in the encoded {@code keyHours} if {@code archiveUrl} follows {@code historyHours}, which level 2 lacks. */
    private static final long HAS_ARCHIVE_URL = 1L << Integer.SIZE;

    private static final long IGNORES_ADOPTED_HISTORY_HOURS = HAS_ARCHIVE_URL << 1;

    public PutRetention(
            int keyHours,
            int localHistoryHours,
            Patch<Integer> historyHours,
            Patch<String> archiveUrl,
            Retention unsetRetention) {
        this(keyHours, localHistoryHours, historyHours, archiveUrl, unsetRetention, false);
    }

    public PutRetention(int keyHours, int localHistoryHours, Patch<Integer> historyHours) {
        this(keyHours, localHistoryHours, historyHours, Patch.ofAbsent(), Retention.DEFAULT);
    }

    private static void executeRoute(RequestFields fields, RouteCall call) {

        var request = new PutRetention(
                (int) fields.getIntegerOrDefault(Field.KEY_HOURS, 1, MAX_HOURS, 0),
                (int) fields.getIntegerOrDefault(Field.LOCAL_HISTORY_HOURS, 1, MAX_HOURS, 0),
                fields.getPatch(
                        Field.HISTORY_DAYS,
                        () -> Retention.HOURS_PER_DAY
                                * (int) fields.getInteger(Field.HISTORY_DAYS, 1, MAX_HOURS / Retention.HOURS_PER_DAY)),
                fields.getPatch(Field.ARCHIVE_URL, () -> ArchiveUrls.parseUrl(fields)),
                Retention.DEFAULT);
        // Just after an upgrade, the periods that apply can come from a retention_hours that is not adopted yet.
        call.submitRequest(call.getPrincipal(), new GetRetention(true), response -> {
            if (response instanceof Response.SettingsExcerpt(Settings excerpt)) {
                call.submitSettingsRequest(
                        request.withGeneratedFields(Objects.requireNonNull(excerpt.retention()), true),
                        GetRetention::createView);
            } else {
                call.sendView(response);
            }
        });
    }

    private PutRetention withGeneratedFields(Retention retention, boolean ignoresAdopted) {
        return new PutRetention(keyHours, localHistoryHours, historyHours, archiveUrl, retention, ignoresAdopted);
    }

    @Override
    public Response.@Nullable Problem findProblem(Settings settings, Map<Integer, Integer> issuedTokens) {
        Retention merged = mergeRetention(settings);
        int shortestHours = Math.min(
                merged.archiveUrl() == null ? merged.localHistoryHours() : MAX_HOURS,
                merged.historyHours() == Retention.FOREVER ? MAX_HOURS : merged.historyHours());
        // The record of a transfer is what remembers its key.
        return merged.keyHours() <= shortestHours
                ? null
                : Response.Problem.ofInvalidField(
                        Field.KEY_HOURS.getName(),
                        "key_hours=%d exceeds the %d hours that local_history_hours and history_days keep a transfer"
                                .formatted(merged.keyHours(), shortestHours));
    }

    @Override
    public Request withoutGeneratedFields() {
        return withGeneratedFields(Retention.DEFAULT, false);
    }

    @Override
    public Settings applyTo(Settings settings) {
        return settings.withRetention(mergeRetention(settings));
    }

    @Override
    public Settings selectExcerpt(Settings settings) {
        return settings.createEmptyExcerpt().withRetention(settings.retention());
    }

    private Retention mergeRetention(Settings settings) {
        Retention stored = Objects.requireNonNullElse(settings.retention(), unsetRetention);
        Retention current = ignoresAdoptedHistoryHours ? stored.withoutImplicitDeletion() : stored;
        return new Retention(
                keyHours == 0 ? current.keyHours() : keyHours,
                localHistoryHours == 0 ? current.localHistoryHours() : localHistoryHours,
                Objects.requireNonNullElse(historyHours.applyTo(current.historyHours()), Retention.FOREVER),
                current.restoreMillis(),
                current.backupMillis(),
                true,
                archiveUrl.applyTo(current.archiveUrl()),
                current.replayGuard());
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(keyHours
                | (archiveUrl.present() ? HAS_ARCHIVE_URL : 0)
                | (ignoresAdoptedHistoryHours ? IGNORES_ADOPTED_HISTORY_HOURS : 0));
        writer.writeVarLong(localHistoryHours);
        historyHours.writeTo(writer, (value, target) -> target.writeVarLong(value));
        if (archiveUrl.present()) {
            writer.writeNullableString(archiveUrl.value());
        }
        unsetRetention.writeTo(writer);
    }

    private static PutRetention readFields(ByteReader reader) {
        long keyHoursAndFlags = reader.readVarLong();
        return new PutRetention(
                (int) keyHoursAndFlags,
                reader.readVarInt(),
                Patch.readFrom(reader, ByteReader::readVarInt),
                (keyHoursAndFlags & HAS_ARCHIVE_URL) == 0 ? Patch.ofAbsent() : Patch.of(reader.readNullableString()),
                Retention.readFrom(reader),
                (keyHoursAndFlags & IGNORES_ADOPTED_HISTORY_HOURS) != 0);
    }
}
