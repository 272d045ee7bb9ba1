package io.sagaledger.simulator.disk;

import io.sagaledger.storage.file.Witness;
import org.jspecify.annotations.Nullable;

/** A witness whose writes are atomic and durable. A reboot replaces the one on tmpfs with an empty one. */
public final class SimulatedWitness implements Witness {
    private @Nullable Mark mark;

    @Override
    public @Nullable Mark readMark() {
        return mark;
    }

    @Override
    public void writeMark(Mark newMark) {
        mark = newMark;
    }
}
