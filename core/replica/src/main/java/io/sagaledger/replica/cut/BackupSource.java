package io.sagaledger.replica.cut;

import io.sagaledger.replica.ArchiveAccess;
import io.sagaledger.replica.ShardExport;
import io.sagaledger.replica.ShardStore;
import io.sagaledger.replica.channel.ChannelSuspensions;
import io.sagaledger.replica.log.ShardState;
import io.sagaledger.replica.machine.Refusal;
import io.sagaledger.replica.result.ReadBarrierQueue;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.ReplicaView;
import java.time.Duration;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in a backup. The backup first registers one future cut number with a replica of every shard, and only then
 * requests that cut. Each replica therefore takes one snapshot, however many cuts other queries request meanwhile.
 */
public final class BackupSource {
    public static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);

    private static final class Registration {
        final long cutNumber;
        final ShardState state;
        long lastUseNanos;
        boolean captured;

        @Nullable
        ShardExport export;

        Registration(long cutNumber, ShardState state, long nowNanos) {
            this.cutNumber = cutNumber;
            this.state = state;
            this.lastUseNanos = nowNanos;
        }
    }

    private final HostContext context;
    private final ReplicaView replica;
    private final Supplier<ShardState> state;
    private final ShardStore store;
    private final ReadBarrierQueue reads;
    private final CutParticipant cuts;
    private final BooleanSupplier isUploader;
    private @Nullable Registration registration;
    private long cutTimeMillis;

    public BackupSource(
            HostContext context,
            ReplicaView replica,
            Supplier<ShardState> state,
            ShardStore store,
            ReadBarrierQueue reads,
            CutParticipant cuts,
            BooleanSupplier isUploader) {
        this.context = context;
        this.replica = replica;
        this.state = state;
        this.store = store;
        this.reads = reads;
        this.cuts = cuts;
        this.isUploader = isUploader;
    }

    public boolean isServing() {
        return replica.isServing();
    }

    public long getCutNumber() {
        return state.get().getChannels().getCutNumber();
    }

    public boolean isUploader() {
        return isUploader.getAsBoolean();
    }

    /** Returns null unless this replica is the uploader, shares the archive with its peers and is reconciled with all other shards. */
    public @Nullable BackupPosition findUploaderPosition(String archiveUrl) {
        ChannelSuspensions suspensions = state.get().getChannels().getSuspensions();
        if (!isUploader() || store.getArchiveAccess() == ArchiveAccess.NONE || isReconciling()) {
            return null;
        }
        long timeline = IntStream.range(0, context.getTopology().sharding().getGroupCount())
                .mapToLong(suspensions.captureGenerations(replica.getShard())::getGeneration)
                .sum();
        return new BackupPosition(
                timeline,
                state.get().getPosition(),
                getCutNumber(),
                cutTimeMillis,
                store.countUnarchivedBytes(archiveUrl),
                store.computeFormerEndPages(archiveUrl));
    }

    /** Exports the present state. The caller closes the export. */
    public void exportState(Consumer<ShardExport> onCreated, Runnable onFailure) {
        store.createExport(state.get().getPosition(), state.get().takeSnapshot(), onCreated, onFailure);
    }

    /** Returns the approximate heap size of the replica's tables, which is the most that a snapshot can copy. */
    public long estimateTableBytes() {
        return state.get().getMachine().estimateTableBytes();
    }

    /** Registers a backup. The read barrier proves that the cut follows every write acknowledged before this call. */
    public void registerBackup(long cutNumber, Runnable onRegistered, Consumer<Refusal> onRefused) {
        var unavailable = new Refusal(
                Refusal.Kind.NO_QUORUM, "this replica of shard=%d is not serving".formatted(replica.getShard()));
        if (isServing()) {
            reads.add(() -> addRegistration(cutNumber, onRegistered, onRefused), _ -> onRefused.accept(unavailable));
        } else {
            onRefused.accept(unavailable);
        }
    }

    /** Like {@link #registerBackup}, without the read barrier. */
    public void addRegistration(long cutNumber, Runnable onRegistered, Consumer<Refusal> onRefused) {
        if (registration != null) {
            onRefused.accept(new Refusal(
                    Refusal.Kind.CONFLICT,
                    "another backup of shard=%d is in progress; an abandoned one expires after %d s"
                            .formatted(replica.getShard(), IDLE_TIMEOUT.toSeconds())));
        } else if (isReconciling()) {
            onRefused.accept(new Refusal(
                    Refusal.Kind.CONFLICT,
                    "shard=%d is reconciling after a forced recovery".formatted(replica.getShard())));
        } else if (cutNumber <= getCutNumber()) {
            onRefused.accept(new Refusal(
                    Refusal.Kind.CONFLICT,
                    "shard=%d has already passed cut=%d".formatted(replica.getShard(), cutNumber)));
        } else {
            registration = new Registration(cutNumber, state.get(), context.getNowNanos());
            onRegistered.run();
        }
    }

    /** Restarts the idle timeout. Returns false if no backup is registered for {@code cutNumber}. */
    public boolean renewRegistration(long cutNumber) {
        if (registration == null || registration.cutNumber != cutNumber) {
            return false;
        }
        registration.lastUseNanos = context.getNowNanos();
        return true;
    }

    public void requestCut() {
        cuts.requireCut(Objects.requireNonNull(registration).cutNumber);
    }

    /** Returns null until the registered cut is captured and readable. */
    public @Nullable ShardExport findExport() {
        return registration == null ? null : registration.export;
    }

    public void removeRegistration() {
        ShardExport export = findExport();
        if (export != null) {
            export.close();
        }
        registration = null;
    }

    public void onCut(long cutNumber) {
        cutTimeMillis = state.get().getPosition().timeMillis();
        expireRegistration();
        Registration current = registration;
        if (current == null || current.captured || cutNumber < current.cutNumber) {
            return;
        }
        if (isReconciling()) {
            removeRegistration();
            return;
        }
        current.captured = true;
        exportState(export -> onExportCreated(current, export), () -> onExportFailed(current));
    }

    /** Until its channels resume, a shard can have settings that the control shard has lost, and that a restore would not reset. */
    private boolean isReconciling() {
        return state.get().getChannels().getSuspensions().findSuspendedPeer(0) >= 0;
    }

    private void onExportCreated(Registration requester, ShardExport export) {
        if (requester.equals(registration)) {
            requester.export = export;
        } else {
            export.close();
        }
    }

    private void onExportFailed(Registration requester) {
        if (requester.equals(registration)) {
            removeRegistration();
        }
    }

    public void expireRegistration() {
        if (registration == null) {
            return;
        }
        // An installed snapshot may have skipped the cut, and a later cut is not consistent with the other shards.
        boolean stateReplaced = !registration.captured && !registration.state.equals(state.get());
        if (stateReplaced || context.getNowNanos() - registration.lastUseNanos > IDLE_TIMEOUT.toNanos()) {
            removeRegistration();
        }
    }
}
