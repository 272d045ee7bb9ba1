package io.sagaledger.settings;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.model.Request;
import io.sagaledger.model.Settings;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Lets the replicas of one process share their immutable settings. Every shard applies the same writes, so without it a node would
 * hold 10,000 participants once per shard. Equal settings are one instance, and different versions share what they have in common. Thread-safe.
 */
public final class SettingsCache {
    public static final SettingsCache SHARED = new SettingsCache();

    private static final int CAPACITY = 4096;

    private record Transition(@Nullable Settings previous, Request.@Nullable SettingsWrite write, Settings result) {}

    private final @Nullable Transition[] transitionsByVersion = new Transition[CAPACITY];

    /** Guards the next two fields. A long decoding must not block {@link #applyWrite}. */
    private final Object decodingLock = new Object();

    private byte[] lastEncoding = new byte[0];
    private @Nullable Settings lastDecoded;

    private SettingsCache() {}

    /** Like {@link Settings#readFrom}. All shards get the same bytes at about the same time, which only the first decodes. */
    public Settings readSettings(ByteReader reader) {
        synchronized (decodingLock) {
            int start = reader.getPosition();
            int end = start + Math.min(lastEncoding.length, reader.getRemaining());
            if (lastDecoded != null
                    && Arrays.equals(lastEncoding, 0, lastEncoding.length, reader.getArray(), start, end)) {
                reader.skipBytes(lastEncoding.length);
            } else {
                lastDecoded = internSettings(Settings.readFrom(reader));
                lastEncoding = Arrays.copyOfRange(reader.getArray(), start, reader.getPosition());
            }
            return lastDecoded;
        }
    }

    /** Returns the next version of {@code previous}. */
    // Comparing the contents would take linear time.
    @SuppressWarnings("ReferenceEquality")
    synchronized Settings applyWrite(Settings previous, Request.SettingsWrite write) {
        long version = previous.version() + 1;
        Transition cached = transitionsByVersion[getIndex(version)];
        if (cached != null && cached.previous == previous && write.equals(cached.write)) {
            return cached.result;
        }
        // A replica that started from another checkpoint joins the others here.
        Settings computed = write.applyTo(previous.withVersion(version));
        Settings result = Objects.requireNonNullElse(findEqual(computed), computed);
        transitionsByVersion[getIndex(version)] = new Transition(previous, write, result);
        return result;
    }

    /** Returns an instance that equals {@code restored}. */
    synchronized Settings internSettings(Settings restored) {
        Settings equal = findEqual(restored);
        if (equal != null) {
            return equal;
        }
        Settings result = Arrays.stream(transitionsByVersion)
                .filter(Objects::nonNull)
                .map(Transition::result)
                .min(Comparator.comparingLong(cached -> Math.abs(cached.version() - restored.version())))
                .map(restored::shareStructureWith)
                .orElse(restored);
        transitionsByVersion[getIndex(restored.version())] = new Transition(null, null, result);
        return result;
    }

    private @Nullable Settings findEqual(Settings settings) {
        Transition cached = transitionsByVersion[getIndex(settings.version())];
        return cached != null && cached.result.version() == settings.version() && cached.result.equals(settings)
                ? cached.result
                : null;
    }

    private static int getIndex(long version) {
        return (int) (version % CAPACITY);
    }
}
