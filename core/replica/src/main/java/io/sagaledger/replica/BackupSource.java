package io.sagaledger.replica;

import io.sagaledger.replica.machine.Refusal;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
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
    private final Replica replica;
    private final ReadBarrierQueue reads;
    private final CutParticipant cuts;
    private @Nullable Registration registration;

    BackupSource(HostContext context, Replica replica, ReadBarrierQueue reads, CutParticipant cuts) {
        this.context = context;
        this.replica = replica;
        this.reads = reads;
        this.cuts = cuts;
    }

    public boolean isServing() {
        return replica.isServing();
    }

    public long getCutNumber() {
        return replica.getChannels().getCutNumber();
    }

    /** Returns the approximate heap size of the replica's tables, which is the most that a snapshot can copy. */
    public long estimateTableBytes() {
        return replica.getMachine().estimateTableBytes();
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

    private void addRegistration(long cutNumber, Runnable onRegistered, Consumer<Refusal> onRefused) {
        if (registration != null) {
            onRefused.accept(new Refusal(
                    Refusal.Kind.CONFLICT,
                    "another backup of shard=%d is in progress; an abandoned one expires after %d s"
                            .formatted(replica.getShard(), IDLE_TIMEOUT.toSeconds())));
        } else if (cutNumber <= getCutNumber()) {
            onRefused.accept(new Refusal(
                    Refusal.Kind.CONFLICT,
                    "shard=%d has already passed cut=%d".formatted(replica.getShard(), cutNumber)));
        } else {
            registration = new Registration(cutNumber, replica.getState(), context.getNowNanos());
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

    void onCut(long cutNumber) {
        expireRegistration();
        Registration current = registration;
        if (current == null || current.captured || cutNumber < current.cutNumber) {
            return;
        }
        current.captured = true;
        replica.getStore()
                .createExport(
                        current.state.getPosition(),
                        current.state.takeSnapshot(),
                        export -> onExportCreated(current, export),
                        () -> onExportFailed(current));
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

    void expireRegistration() {
        if (registration == null) {
            return;
        }
        // An installed snapshot may have skipped the cut, and a later cut is not consistent with the other shards.
        boolean stateReplaced = !registration.captured && !registration.state.equals(replica.getState());
        if (stateReplaced || context.getNowNanos() - registration.lastUseNanos > IDLE_TIMEOUT.toNanos()) {
            removeRegistration();
        }
    }
}
