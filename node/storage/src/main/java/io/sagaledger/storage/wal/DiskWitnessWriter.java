package io.sagaledger.storage.wal;

import io.sagaledger.storage.file.Witness;
import io.sagaledger.storage.task.TaskScope;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Copies the mark of the last commit to the witness that survives a reboot, off the commit path. */
final class DiskWitnessWriter {
    private final Witness witness;
    private final TaskScope scope;
    private final Executor executor;
    private final AtomicReference<Witness.@Nullable Mark> unwrittenMark = new AtomicReference<>();
    private final AtomicBoolean writing = new AtomicBoolean();
    private boolean hasWritten;

    DiskWitnessWriter(Witness witness, TaskScope scope, Executor executor) {
        this.witness = witness;
        this.scope = scope;
        this.executor = executor;
    }

    /** Called by the commit task. The first mark of a process is written at once, because the stored one may belong to a lost WAL. */
    void recordMark(Witness.Mark mark) throws IOException {
        if (hasWritten) {
            unwrittenMark.set(mark);
        } else {
            witness.writeMark(mark);
            hasWritten = true;
        }
    }

    /** Starts a write unless the witness is current or being written. Thread-safe. */
    void startWrite() {
        if (unwrittenMark.get() != null && writing.compareAndSet(false, true)) {
            scope.submitTask(executor, () -> {
                Witness.Mark mark = unwrittenMark.getAndSet(null);
                if (mark != null) {
                    witness.writeMark(mark);
                }
                writing.set(false);
            });
        }
    }
}
