package io.sagaledger.simulator.cluster;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;

import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.consensus.DiskState;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.placement.Footprint;
import io.sagaledger.placement.recovery.RecoveryIdentity;
import io.sagaledger.replica.FeatureLevelConfig;
import io.sagaledger.replica.machine.ShardCapacity;
import io.sagaledger.simulator.disk.InjectedIoException;
import io.sagaledger.simulator.disk.SimulatedDisk;
import io.sagaledger.simulator.disk.SimulatedWitness;
import io.sagaledger.simulator.runtime.Invariant;
import io.sagaledger.simulator.runtime.TaskGroup;
import io.sagaledger.simulator.runtime.TraceEvent;
import io.sagaledger.storage.NodeStorage;
import io.sagaledger.storage.checkpoint.CheckpointFiles;
import io.sagaledger.storage.file.Witness;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A host: its disk, witness and clocks, and the process that currently runs on it. */
public final class SimulatedNode {
    /** The size that every replica reports to a node that wants to re-replicate it. */
    public static final long REPLICA_DISK_BYTES = 10L << 30;

    public static final Footprint AMPLE_CAPACITY = new Footprint(16L << 30, 100 * REPLICA_DISK_BYTES);

    private static final long TYPICAL_STARTUP_NANOS = 5 * MILLISECOND;
    /** How long the service manager waits before it restarts a process that a storage error stopped. */
    private static final long RESTART_DELAY_NANOS = 500 * MILLISECOND;

    private final ClusterContext context;
    private final int id;
    private final SplittableRandom random;
    private final SimulatedDisk disk;
    private final NodeClock clock;
    private SimulatedWitness witness = new SimulatedWitness();
    private final SimulatedWitness diskWitness = new SimulatedWitness();
    private @Nullable TaskGroup tasks;
    private FeatureLevelConfig featureLevels = FeatureLevelConfig.DEFAULT;
    private long freeHistoryBytes = ShardCapacity.UNLIMITED_BYTES;
    private boolean productionStorage;
    private @Nullable NodeProcess process;
    private Runnable transitionListener = () -> {};
    private Footprint capacity = Footprint.ZERO;
    private RecoveryIdentity recovery = RecoveryIdentity.INITIAL;
    private boolean recovered = true;
    private boolean dataReplaced;
    private boolean corrupted;
    private boolean checkpointFlipped;

    SimulatedNode(ClusterContext context, int id, SplittableRandom random) {
        this.context = context;
        this.id = id;
        this.random = random;
        disk = new SimulatedDisk(random.split());
        clock = new NodeClock(context.scheduler(), random.split());
        try {
            NodeStorage.formatDirectory(ClusterContext.CLUSTER_ID, id, disk.mount(() -> true), witness);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    public long getFreeHistoryBytes() {
        return freeHistoryBytes;
    }

    /** Sets the free disk space that the node reports, which does not change as it writes. */
    public void setFreeHistoryBytes(long freeHistoryBytes) {
        this.freeHistoryBytes = freeHistoryBytes;
    }

    boolean hasProductionStorage() {
        return productionStorage;
    }

    /** From the next start, the node has the default file sizes and the replicated period of local history, instead of tiny ones. */
    public void enableProductionStorage() {
        productionStorage = true;
    }

    public FeatureLevelConfig getFeatureLevels() {
        return featureLevels;
    }

    /** Installs a release that supports {@code featureLevels}, which runs from the node's next start. */
    public void setFeatureLevels(FeatureLevelConfig featureLevels) {
        this.featureLevels = featureLevels;
    }

    public int getId() {
        return id;
    }

    public int getSite() {
        return NodeIds.getSite(id);
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    public NodeClock getClock() {
        return clock;
    }

    Footprint getCapacity() {
        return capacity;
    }

    /** Sets the maximum heap and free disk that re-replication sees. At first the node has no room. */
    public void setCapacity(Footprint capacity) {
        this.capacity = capacity;
    }

    /** Returns null while the node is down or starting. */
    public @Nullable NodeProcess findProcess() {
        return process;
    }

    /** Returns false from a reboot or a loss of data until every replica has finished its recovery. */
    public boolean isRecovered() {
        return recovered || context.listShards(this).isEmpty();
    }

    /** Returns whether synced data may be missing. Corruption can stay undetected, so it counts for the whole run. */
    public boolean isDamaged() {
        return corrupted || dataReplaced;
    }

    /** Sets the action to run when this node wins an election, starts a recovery or requests a snapshot. */
    public void setTransitionListener(Runnable listener) {
        transitionListener = listener;
    }

    /** Starts a process unless one is running. */
    public void startProcess() {
        if (tasks == null) {
            TaskGroup newTasks = new TaskGroup(context.scheduler(), random.split(), toString());
            tasks = newTasks;
            newTasks.scheduleTask(newTasks.generateDelayNanos(TYPICAL_STARTUP_NANOS), () -> startProcess(newTasks));
        }
    }

    private void startProcess(TaskGroup newTasks) {
        // Verification must find any damage that precedes the start.
        checkpointFlipped = false;
        try {
            NodeProcess started = new NodeProcess(context, this, newTasks, random.nextLong());
            process = newTasks.isAlive() ? started : null;
        } catch (IOException | UncheckedIOException exception) {
            onStorageFailed(newTasks, exception);
        }
    }

    /** Kills the process. The page cache and the witness survive. */
    public void crashProcess() {
        if (tasks != null) {
            tasks.cancelTasks();
            tasks = null;
            process = null;
            context.checker().releaseLeases(this);
            context.trace().recordEvent(TraceEvent.PROCESS_CRASHED, this);
        }
    }

    /** Kills the process, and loses the witness and a random part of the unsynced writes. */
    public void losePower() {
        crashProcess();
        disk.losePower();
        witness = new SimulatedWitness();
        clock.resetOrigin();
        recovered = false;
        context.trace().recordEvent(TraceEvent.POWER_LOST, this);
    }

    public void wipeDisk() {
        beginDataReplacement();
        disk.wipe();
    }

    public void restoreDisk(SimulatedDisk.Image image) {
        beginDataReplacement();
        disk.restoreImage(image);
    }

    private void beginDataReplacement() {
        crashProcess();
        recovered = false;
        dataReplaced = true;
        recovery = RecoveryIdentity.INITIAL;
        context.trace().recordEvent(TraceEvent.DISK_REPLACED, this);
    }

    /** Flips one bit in a file whose path matches, and returns that path. */
    public Optional<String> flipRandomBit(Predicate<String> pathFilter) {
        corrupted = true;
        Optional<String> path = disk.flipRandomBit(pathFilter);
        checkpointFlipped |=
                path.filter(name -> name.endsWith(CheckpointFiles.FILE_NAME)).isPresent();
        return path;
    }

    public void failNextSync() {
        corrupted = true;
        disk.failNextSync();
    }

    public void pauseProcess() {
        if (tasks != null) {
            tasks.suspendTasks();
        }
    }

    /** Ends a pause, stalls and overload. */
    public void resumeProcess() {
        if (tasks != null) {
            tasks.resumeTasks();
        }
        if (process != null) {
            process.getWalThread().resumeTasks();
            process.endCpuStarvation();
        }
    }

    /** Ends every fault of this host except a wrong wall clock. */
    public void clearFaults() {
        disk.clearFaults();
        resumeProcess();
        startProcess();
    }

    Witness getDiskWitness() {
        return diskWitness;
    }

    Witness getWitness() {
        return witness;
    }

    /** Returns the recovery with which the latest process started. */
    public RecoveryIdentity getStartupRecovery() {
        return recovery;
    }

    /** A node joins an established recovery only without its data. */
    void onRecoveryLoaded(RecoveryIdentity loaded) {
        if (loaded.id() != recovery.id()) {
            context.trace()
                    .recordEvent(
                            loaded.isEstablished() ? TraceEvent.RECOVERY_JOINED_EMPTY : TraceEvent.RECOVERY_JOINED,
                            this,
                            loaded.formatId());
            recovered = false;
            dataReplaced |= loaded.isEstablished();
        }
        recovery = loaded;
    }

    void onStarted(DiskState diskState) {
        TraceEvent event = switch (diskState) {
            case INTACT -> TraceEvent.STARTED_INTACT;
            case UNVERIFIED, UNWITNESSED -> TraceEvent.STARTED_REBOOTED;
            case LOST -> TraceEvent.STARTED_LOST;
        };
        context.trace().recordEvent(event, this);
        if (diskState != DiskState.INTACT) {
            // A needless recovery would make progress depend on more than three sites.
            Invariant.DISK_VERDICT.checkCondition(
                    isDamaged() || (diskState != DiskState.LOST && !recovered),
                    "node=%s has diskState=%s for an undamaged disk",
                    this,
                    diskState);
            recovered = false;
            onTransition();
        }
    }

    void onTransition() {
        transitionListener.run();
    }

    void setRecovered(boolean recovered) {
        this.recovered = recovered;
        dataReplaced &= !recovered;
    }

    /** A bit can flip between the verification and the loading of a checkpoint. The node stops, and its next start discards the file. */
    void onCheckpointLoadFailed(MalformedDataException exception) {
        if (!checkpointFlipped) {
            throw exception;
        }
        context.trace().recordEvent(TraceEvent.STORAGE_FAILED, this, exception);
        crashProcess();
        context.scheduler().scheduleTask(RESTART_DELAY_NANOS, this::startProcess);
    }

    void onStorageFailed(TaskGroup failedTasks, Throwable error) {
        if (!failedTasks.isAlive()) {
            return;
        }
        context.trace().recordEvent(TraceEvent.STORAGE_FAILED, this, error);
        crashProcess();
        if (InjectedIoException.isCauseOf(error)) {
            context.scheduler().scheduleTask(RESTART_DELAY_NANOS, this::startProcess);
        } else {
            // Storage would catch an exception thrown from its listener.
            context.scheduler().scheduleTask(0, () -> {
                throw new IllegalStateException(
                        "storage of node=%s failed without a device error: %s".formatted(this, error), error);
            });
        }
    }

    @Override
    public String toString() {
        return NodeIds.format(id);
    }
}
