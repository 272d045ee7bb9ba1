package io.sagaledger.storage.archive;

import io.sagaledger.replica.machine.Refusal;
import io.sagaledger.storage.history.ArchiveException;
import io.sagaledger.storage.task.ReadTracker;
import io.sagaledger.storage.task.ShardContext;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs one replica's reads that wait for the archive, and bounds their number and duration. Belongs to the worker thread. */
public final class ArchiveReads {
    private static final int MAX_READS_PER_PARTICIPANT = 4096;
    private static final int TIMEOUT_SECONDS = 10;

    private final ShardContext context;
    private final NodeArchive archive;

    /** The unanswered reads, in order of submission. */
    private final SequencedSet<OpenRead> openReads = new LinkedHashSet<>();

    private final Map<Integer, Integer> openCountsByParticipantId = new HashMap<>();
    private long currentSecond;

    public ArchiveReads(ShardContext context, NodeArchive archive) {
        this.context = context;
        this.archive = archive;
    }

    /**
     * Runs a read in the background, and then either its result or {@code onFailure} on the worker.
     *
     * @param readFactory runs on the worker when the read leaves the queue, so that a queued read retains no view of the history
     */
    public void submitRead(int participantId, Supplier<Supplier<Runnable>> readFactory, Consumer<Refusal> onFailure) {
        if (openCountsByParticipantId.getOrDefault(participantId, 0) >= MAX_READS_PER_PARTICIPANT) {
            onFailure.accept(new Refusal(
                    Refusal.Kind.OVERLOADED,
                    "%d reads of the caller are already waiting for the archive".formatted(MAX_READS_PER_PARTICIPANT)));
            return;
        }
        var read = new OpenRead(participantId, readFactory, onFailure);
        openReads.add(read);
        openCountsByParticipantId.merge(participantId, 1, Integer::sum);
        archive.getReadScheduler().addRead(read);
    }

    /** Call it once per second. */
    public void advanceSecond() {
        currentSecond++;
        archive.getReadScheduler().removeAbandonedReads();
        while (!openReads.isEmpty() && openReads.getFirst().deadlineSecond <= currentSecond) {
            openReads.getFirst().expireRead();
        }
    }

    private final class OpenRead implements ReadScheduler.Read {
        private final long deadlineSecond = currentSecond + TIMEOUT_SECONDS;
        private final long initialSuccessCount = archive.getReadScheduler().getSuccessCount();
        private final int participantId;
        private final Supplier<Supplier<Runnable>> readFactory;
        private final Consumer<Refusal> onFailure;
        private ReadTracker.@Nullable Generation generation;
        private long startSecond = deadlineSecond;

        OpenRead(int participantId, Supplier<Supplier<Runnable>> readFactory, Consumer<Refusal> onFailure) {
            this.participantId = participantId;
            this.readFactory = readFactory;
            this.onFailure = onFailure;
        }

        @Override
        public int getParticipantId() {
            return participantId;
        }

        @Override
        public boolean isAbandoned() {
            return !context.scope().isActive();
        }

        @Override
        public void startRead() {
            context.postToWorker(this::submitTask);
        }

        private void submitTask() {
            if (!openReads.contains(this)) {
                archive.getReadScheduler().removeRead(this);
                return;
            }
            startSecond = currentSecond;
            generation = context.readTracker().beginRead();
            Supplier<Runnable> read = readFactory.get();
            context.submitTask(archive.getPorts().readExecutor(), () -> {
                Runnable callback = runRead(read);
                archive.getReadScheduler().removeRead(this);
                context.postToWorker(() -> endRead(callback));
            });
        }

        private Runnable runRead(Supplier<Runnable> read) {
            try {
                Runnable callback = read.get();
                archive.getReadScheduler().recordSuccess();
                return callback;
            } catch (ArchiveException error) {
                return () -> reportFailure(error);
            }
        }

        void expireRead() {
            boolean queued = archive.getReadScheduler().tryCancelRead(this);
            boolean startedLate = queued || currentSecond - startSecond < TIMEOUT_SECONDS / 2;
            if (startedLate && archive.getReadScheduler().getSuccessCount() > initialSuccessCount) {
                // A participant's flood is no failure of the archive, and must not fire its alert.
                endRead(() -> onFailure.accept(new Refusal(
                        Refusal.Kind.OVERLOADED,
                        "the read waited behind other reads of the archive, and did not end within %d s"
                                .formatted(TIMEOUT_SECONDS))));
                return;
            }
            String message = "the archive did not answer within %d s".formatted(TIMEOUT_SECONDS);
            endRead(() -> reportFailure(new ArchiveException(message, false, null)));
        }

        private void reportFailure(ArchiveException error) {
            archive.reportFailure(context, error);
            onFailure.accept(new Refusal(Refusal.Kind.ARCHIVE_UNAVAILABLE, Objects.requireNonNull(error.getMessage())));
        }

        private void endRead(Runnable callback) {
            if (openReads.remove(this)) {
                openCountsByParticipantId.computeIfPresent(participantId, (_, count) -> count == 1 ? null : count - 1);
                callback.run();
                if (generation != null) {
                    context.readTracker().endRead(generation);
                }
            }
        }
    }
}
