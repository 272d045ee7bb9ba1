package io.sagaledger.storage.task;

import io.sagaledger.replica.machine.KeyHashPredictor;
import io.sagaledger.replica.machine.RecordTimeReader;
import io.sagaledger.storage.StorageSizes;
import io.sagaledger.storage.file.DescriptorCache;
import io.sagaledger.storage.file.Directory;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * What the parts of one shard's store share. Their mutable state belongs to the worker thread: a background task gets
 * immutable input and posts its result back.
 */
public record ShardContext(
        int shard,
        Directory directory,
        DescriptorCache descriptors,
        StorageSizes sizes,
        KeyHashPredictor keyHashPredictor,
        RecordTimeReader timeReader,
        TaskScope scope,
        TaskQueues queues,
        Executor worker,
        ReadTracker readTracker,
        Consumer<String> warningSink) {
    public void submitTask(Executor queue, IoTask task) {
        scope.submitTask(queue, task);
    }

    /** Runs {@code read} in the background, and its result on the worker. No file that it may use is deleted before both have run. */
    public void submitRead(Supplier<Runnable> read) {
        ReadTracker.Generation generation = readTracker.beginRead();
        submitTask(queues.reads(), () -> {
            Runnable callback = read.get();
            postToWorker(() -> {
                callback.run();
                readTracker.endRead(generation);
            });
        });
    }

    /** Submits {@code task} once the reads in progress have finished. */
    public void submitAfterReads(Executor queue, IoTask task) {
        readTracker.runAfterCurrentReads(() -> submitTask(queue, task));
    }

    public void postToWorker(Runnable callback) {
        scope.submitCallback(worker, callback);
    }

    public void reportWarning(String message) {
        if (scope.isActive()) {
            warningSink.accept("shard=" + shard + ": " + message);
        }
    }
}
