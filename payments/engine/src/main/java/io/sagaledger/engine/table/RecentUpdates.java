package io.sagaledger.engine.table;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.model.Request;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.alias.CreateAlias;
import io.sagaledger.model.operation.cap.PutCap;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.model.operation.settings.PutAvailability;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.settings.PutRetention;
import io.sagaledger.model.operation.settings.RegisterCurrency;
import io.sagaledger.model.operation.settings.RetireSigningSecrets;
import io.sagaledger.model.operation.settings.RotateSigningSecret;
import io.sagaledger.model.operation.settings.UpdateParticipant;
import io.sagaledger.replica.machine.Principal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest deadline among the applied updates of each account or setting. A deadline is a fixed time after a node has read its update,
 * so an update with an earlier one was overtaken on its way to the log.
 */
public final class RecentUpdates {
    /** Concurrent updates can be logged in either order, because nodes differ in their clocks and in their distance to the owner. */
    public static final long REORDERING_TOLERANCE_MILLIS = 250;

    private final MachineContext context;

    /** In the order of the last update, so that the expired ones lead. */
    private final SequencedMap<String, Long> deadlineMillisByTarget = new LinkedHashMap<>();

    /** On the control shard, the version of the settings after the last update of each. */
    private final Map<String, Long> settingsVersionByTarget = new TreeMap<>();

    public RecentUpdates(MachineContext context) {
        this.context = context;
    }

    /** Returns whether {@code fenced} would overwrite an update that a node read after {@code fenced} may have arrived. */
    public boolean isOvertaken(Principal principal, FencedWrite fenced) {
        Long latestMillis = deadlineMillisByTarget.get(findTarget(principal, fenced.write()));
        return latestMillis != null
                && fenced.deadlineMillis() - fenced.waitMillis() < latestMillis - REORDERING_TOLERANCE_MILLIS;
    }

    public void recordUpdate(Principal principal, FencedWrite fenced) {
        String target = findTarget(principal, fenced.write());
        // A late creation can undo a deletion, but whatever a creation overtakes is older than that deletion too.
        if (target == null
                || fenced.write() instanceof CreateAlias
                || !context.getRules().refusesOvertakenUpdates()) {
            return;
        }
        long timeMillis = context.getTimeMillis();
        // An update that this one has overtaken can have waited for up to TIMEOUT_MILLIS, and its deadline is that much
        // later.
        while (!deadlineMillisByTarget.isEmpty()
                && deadlineMillisByTarget.firstEntry().getValue() + FencedWrite.TIMEOUT_MILLIS <= timeMillis) {
            deadlineMillisByTarget.pollFirstEntry();
        }
        // A node whose clock is ahead must not block the updates of the others.
        long deadlineMillis = Math.min(fenced.deadlineMillis(), timeMillis + FencedWrite.TIMEOUT_MILLIS);
        deadlineMillisByTarget.putLast(
                target, Math.max(deadlineMillis, deadlineMillisByTarget.getOrDefault(target, 0L)));
    }

    /** Returns the version of the settings after the last update of any setting that {@code write} changes, or 0. */
    public long getSettingsVersion(Request.Fenceable write) {
        return listSettings(write).stream()
                .mapToLong(target -> settingsVersionByTarget.getOrDefault(target, 0L))
                .max()
                .orElse(0);
    }

    /** A sign-on is not recorded, so that concurrent ones all succeed. Only another sign-on has a condition that it could fail. */
    public void recordSettingsVersion(Request.Fenceable write, long version) {
        if (write instanceof Request.SettingsWrite
                && context.getRules().hasUpdateConditions()
                && !(write instanceof PutAvailability put && put.available())) {
            listSettings(write).forEach(target -> settingsVersionByTarget.put(target, version));
        }
    }

    /** The fields of a participant are separate settings, so that concurrent updates of different ones all succeed. */
    private static List<String> listSettings(Request.Fenceable write) {
        return switch (write) {
            case UpdateParticipant update -> listSettings(update.change());
            case PutParticipant put ->
                put.listChangedFields().stream()
                        .map(field -> field.getName() + " " + put.name())
                        .toList();
            default -> Stream.ofNullable(findTarget(write)).toList();
        };
    }

    /** The operator's updates have their own order, or a participant could keep a freeze out with a stream of updates. */
    private static @Nullable String findTarget(Principal principal, Request.Fenceable write) {
        String target = findTarget(write);
        return target == null || principal.isOperator() ? target : "own " + target;
    }

    /** Returns null for a write that overwrites no value. */
    private static @Nullable String findTarget(Request.Fenceable write) {
        return switch (write) {
            case UpdateAccount update -> "account " + update.account();
            case PutParticipant put -> "participant " + put.name();
            case UpdateParticipant update -> findTarget(update.change());
            case RotateSigningSecret rotation -> "participant " + rotation.name();
            case RetireSigningSecrets retirement -> "participant " + retirement.name();
            case PutAvailability put -> "availability " + put.name();
            case Request.ForAlias change -> "alias " + change.alias().toApiString();
            case PutCap put -> "cap " + put.name() + " " + put.currency();
            case PutFee put -> "fee " + put.currency();
            case RegisterCurrency registration -> "currency " + registration.currency();
            case PutRetention _ -> "retention";
            default -> null;
        };
    }

    public void writeTo(ByteWriter writer) {
        if (context.getRules().refusesOvertakenUpdates()) {
            writeValues(deadlineMillisByTarget, writer);
        }
        if (context.getRules().hasUpdateConditions()) {
            writeValues(settingsVersionByTarget, writer);
        }
    }

    private static void writeValues(Map<String, Long> valuesByTarget, ByteWriter writer) {
        writer.writeList(valuesByTarget.entrySet(), (entry, output) -> {
            output.writeString(entry.getKey());
            output.writeVarLong(entry.getValue());
        });
    }

    public void restore(ByteReader reader) {
        if (context.getRules().refusesOvertakenUpdates()) {
            deadlineMillisByTarget.putAll(reader.readMap(ByteReader::readVarLong));
        }
        if (context.getRules().hasUpdateConditions()) {
            settingsVersionByTarget.putAll(reader.readMap(ByteReader::readVarLong));
        }
    }
}
