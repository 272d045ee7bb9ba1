package io.sagaledger.storage.task;

import java.util.concurrent.Executor;

/**
 * The background queues that the shards of a node share. All but {@code reads} are serial, which limits how many writers
 * compete with the WAL for the disk.
 *
 * @param history every change to a history segment, and the writes of downloads
 * @param checkpoints checkpoint writes
 * @param index writes of recent keys, and small merges
 * @param bulk work that can take seconds: large merges, index rebuilds and restoring snapshots
 * @param uploads reads for peers
 * @param reads reads for clients
 * @param archiveBuilds the work of {@code bulk} that reads the archive
 */
public record TaskQueues(
        Executor history,
        Executor checkpoints,
        Executor index,
        Executor bulk,
        Executor uploads,
        Executor reads,
        Executor archiveBuilds) {
    public static TaskQueues create(Executor writeExecutor, Executor readExecutor, Executor archiveExecutor) {
        return new TaskQueues(
                new SerialExecutor(writeExecutor),
                new SerialExecutor(writeExecutor),
                new SerialExecutor(writeExecutor),
                new SerialExecutor(writeExecutor),
                new SerialExecutor(readExecutor),
                readExecutor,
                new SerialExecutor(archiveExecutor));
    }
}
