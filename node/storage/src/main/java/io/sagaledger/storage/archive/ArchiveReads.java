package io.sagaledger.storage.archive;

import io.sagaledger.storage.history.ArchiveException;
import io.sagaledger.storage.task.ReadTracker;
import io.sagaledger.storage.task.SerialExecutor;
import io.sagaledger.storage.task.ShardContext;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Runs one replica's reads that wait for the archive, and bounds their duration and the threads that one participant uses. Belongs to the worker thread. */
public final class ArchiveReads {
    private static final int MAX_READ_COUNT = 4096;
    private static final int TIMEOUT_SECONDS = 10;
    private static final int THREADS_PER_PARTICIPANT = 4;

    private final class ParticipantQueues {
        final List<SerialExecutor> executors = Stream.generate(
                        () -> new SerialExecutor(archive.getPorts().readExecutor()))
                .limit(THREADS_PER_PARTICIPANT)
                .toList();
        int nextIndex;
        int openCount;

        Executor selectExecutor() {
            nextIndex = (nextIndex + 1) % executors.size();
            return executors.get(nextIndex);
        }
    }

    private record OpenRead(
            long deadlineSecond, ReadTracker.Generation generation, Consumer<String> onFailure, AtomicBoolean ended) {}

    private final ShardContext context;
    private final NodeArchive archive;

    /** The reads that are queued or running, even after their timeout, in order of submission. */
    private final Set<OpenRead> openReads = new LinkedHashSet<>();

    private final Map<Integer, ParticipantQueues> queuesByParticipantId = new HashMap<>();
    private long currentSecond;

    public ArchiveReads(ShardContext context, NodeArchive archive) {
        this.context = context;
        this.archive = archive;
    }

    /** Runs {@code read} in the background, and then either its result or {@code onFailure} on the worker. */
    public void submitRead(int participantId, Supplier<Runnable> read, Consumer<String> onFailure) {
        ParticipantQueues queues = queuesByParticipantId.computeIfAbsent(participantId, _ -> new ParticipantQueues());
        if (queues.openCount >= MAX_READ_COUNT) {
            onFailure.accept("%d reads of the caller are already waiting for the archive".formatted(MAX_READ_COUNT));
            return;
        }
        var openRead = new OpenRead(
                currentSecond + TIMEOUT_SECONDS, context.readTracker().beginRead(), onFailure, new AtomicBoolean());
        openReads.add(openRead);
        queues.openCount++;
        context.submitTask(queues.selectExecutor(), () -> {
            Runnable callback = openRead.ended().get() ? () -> {} : runRead(read, onFailure);
            context.postToWorker(() -> {
                openReads.remove(openRead);
                if (--queues.openCount == 0) {
                    queuesByParticipantId.remove(participantId);
                }
                endRead(openRead, callback);
            });
        });
    }

    private Runnable runRead(Supplier<Runnable> read, Consumer<String> onFailure) {
        try {
            return read.get();
        } catch (ArchiveException error) {
            return () -> failRead(error, onFailure);
        }
    }

    private void failRead(ArchiveException error, Consumer<String> onFailure) {
        archive.reportFailure(context, error);
        onFailure.accept(Objects.requireNonNull(error.getMessage()));
    }

    private void endRead(OpenRead read, Runnable callback) {
        if (!read.ended().getAndSet(true)) {
            callback.run();
            context.readTracker().endRead(read.generation());
        }
    }

    /** Call it once per second. */
    public void advanceSecond() {
        currentSecond++;
        for (OpenRead read : openReads.stream()
                .takeWhile(open -> open.deadlineSecond() <= currentSecond)
                .toList()) {
            endRead(
                    read,
                    () -> failRead(
                            new ArchiveException(
                                    "the archive did not answer within %d s".formatted(TIMEOUT_SECONDS), false, null),
                            read.onFailure()));
        }
    }
}
