package io.sagaledger.storage;

import io.sagaledger.consensus.FrameSender;
import io.sagaledger.storage.archive.ArchivePorts;
import io.sagaledger.storage.file.StorageFileSystem;
import io.sagaledger.storage.file.Witness;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Everything outside the module that a {@link NodeStorage} calls, from any of the executors' threads. An executor must queue
 * its tasks, never run them inline, and may run them in any order. No task waits for another. Storage bounds the number of
 * tasks, except that each call of ShardStore.readHistory adds one.
 *
 * @param diskWitness survives a reboot, and lags by about a second
 * @param walExecutor writes and syncs the WAL; one dedicated thread
 * @param writeExecutor writes history, index runs and checkpoints; about four threads
 * @param readExecutor reads history for clients and peers; two or more threads
 * @param sender delivers frames of about 256 KiB at most to {@link NodeStorage#onFrame} of a peer
 */
public record StoragePorts(
        StorageFileSystem fileSystem,
        Witness witness,
        Witness diskWitness,
        Executor walExecutor,
        Executor writeExecutor,
        Executor readExecutor,
        LongSupplier monotonicNanos,
        FrameSender sender,
        StorageListener listener,
        ArchivePorts archive) {
    /** Creates ports without an archive. */
    public StoragePorts(
            StorageFileSystem fileSystem,
            Witness witness,
            Witness diskWitness,
            Executor walExecutor,
            Executor writeExecutor,
            Executor readExecutor,
            LongSupplier monotonicNanos,
            FrameSender sender,
            StorageListener listener) {
        this(
                fileSystem,
                witness,
                diskWitness,
                walExecutor,
                writeExecutor,
                readExecutor,
                monotonicNanos,
                sender,
                listener,
                ArchivePorts.NONE);
    }
}
