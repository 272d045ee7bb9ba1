package io.sagaledger.settings;

import io.sagaledger.model.Request;
import io.sagaledger.model.Settings;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Lets the replicas of one process share their immutable settings. Every shard applies the same writes, so without it a node would
 * hold 10,000 participants once per shard. A miss only costs memory. Thread-safe.
 */
final class SettingsCache {
    static final SettingsCache SHARED = new SettingsCache();

    private static final int CAPACITY = 4096;

    private record Transition(@Nullable Settings previous, Request.@Nullable SettingsWrite write, Settings result) {}

    private final AtomicReferenceArray<@Nullable Transition> transitionsByVersion =
            new AtomicReferenceArray<>(CAPACITY);

    /** Returns the next version of {@code previous}. */
    // Comparing the contents would take linear time.
    @SuppressWarnings("ReferenceEquality")
    Settings applyWrite(Settings previous, Request.SettingsWrite write) {
        long version = previous.version() + 1;
        Transition transition = transitionsByVersion.updateAndGet(
                getIndex(version),
                cached -> cached != null && cached.previous == previous && write.equals(cached.write)
                        ? cached
                        : new Transition(previous, write, write.applyTo(previous.withVersion(version))));
        return Objects.requireNonNull(transition).result;
    }

    /** Returns an instance that equals {@code restored}. */
    Settings internSettings(Settings restored) {
        Transition transition = transitionsByVersion.updateAndGet(
                getIndex(restored.version()),
                cached -> cached != null && cached.result.equals(restored)
                        ? cached
                        : new Transition(null, null, restored));
        return Objects.requireNonNull(transition).result;
    }

    private static int getIndex(long version) {
        return (int) (version % CAPACITY);
    }
}
