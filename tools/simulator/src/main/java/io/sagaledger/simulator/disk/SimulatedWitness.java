package io.sagaledger.simulator.disk;

import io.sagaledger.storage.file.Witness;
import org.jspecify.annotations.Nullable;

/** A witness on tmpfs: it survives a process crash, and a reboot replaces it with an empty one. */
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
