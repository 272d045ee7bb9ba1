package io.sagaledger.server.backup.continuous;

import io.sagaledger.consensus.LogEntry;
import io.sagaledger.replica.cut.BackupPosition;
import io.sagaledger.replica.machine.Sharding;
import io.sagaledger.server.backup.BackupManifest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.apache.commons.io.function.IOFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uploads the log and the bases of one shard while the local replica is its uploader. It buffers nothing: entries come from the log that consensus
 * keeps in memory anyway, and if those that the archive lacks are gone, a new base replaces them. All uploaded entries are committed, so
 * a former uploader that still uploads causes only duplicates.
 *
 * <p>One thread at a time calls {@link #uploadLog}, and another one {@link #uploadBase}, so that a large base does not delay the log.
 * A third one calls {@link #checkHistory}, which can wait for a former archive.
 */
final class ShardUploader {
    /** Well below the log that consensus retains after a checkpoint. */
    static final long LOG_OBJECT_BYTES = 1 << 20;

    /**
     * A base is due when the log since the last one is this many times its size, plus {@link #MIN_LOG_BYTES_PER_BASE}. History grows faster than
     * the log, so that happens just after a segment was archived, when the base has almost no history.
     */
    private static final int LOG_BYTES_PER_BASE_BYTE = 4;

    static final long MIN_LOG_BYTES_PER_BASE = 16L << 20;

    /** Two history files. With more, the history's own uploads are still catching up, and a base would only repeat them. */
    static final long MAX_UNARCHIVED_BYTES = 512L << 20;

    static final Duration MAX_BASE_AGE = Duration.ofHours(24);

    /** How soon objects that vanish from the archive, as on a volume that was not mounted, are replaced. */
    static final Duration LISTING_INTERVAL = Duration.ofMinutes(10);

    /** Two polls and a listing. */
    static final Duration MAX_TAKEOVER_DURATION = Duration.ofSeconds(4);

    private static final Logger LOG = LoggerFactory.getLogger(ShardUploader.class);

    /** The end of the gap-free log in the archive. The thread of the bases uses only its final and volatile fields. */
    private static final class ChainEnd {
        final long timeline;
        final AtomicLong logBytes = new AtomicLong();
        volatile @Nullable BaseName base;
        volatile long checkpointBytes;
        /** What the catalog of {@code base} is known to have of {@link BackupPosition#formerEndPages}. */
        volatile Map<String, Long> formerEndPages = Map.of();
        /** Equals {@code base} if the newest cut needs a lost object. */
        volatile @Nullable BaseName lostBase;
        /** Whether no log is uploaded before a base, because a restore would combine it with an outdated configuration. */
        boolean awaitsConfiguration;

        @Nullable
        String lastKey;

        long listingMillis;
        long lastIndex;
        long cutNumber;
        long cutTimeMillis;
        /** The time of the newest cut that the archive had when the chain was listed, or 0. */
        long listedCutMillis;
        /** Whether a cut has followed a base of this chain. */
        boolean restorable;

        ChainEnd(BackupPosition position, long lastIndex, long cutNumber) {
            timeline = position.timeline();
            listingMillis = position.applied().timeMillis();
            this.lastIndex = lastIndex;
            this.cutNumber = cutNumber;
        }
    }

    private final BackupObjects objects;
    private final ReplicaAccess replica;
    private final BackupManifest description;
    private final BaseHistoryMonitor history;
    private final IOFunction<BaseName, Map<String, Long>> formerEndPagesReader;
    private final long minCutIntervalMillis;
    private final LongConsumer onBytesUploaded;
    private volatile @Nullable ChainEnd chainEnd;
    private volatile @Nullable BackupPosition latestPosition;
    private volatile long recoveryPointMillis;
    private volatile long minBaseMillis;

    /** The log time of the newest object that the scrub found lost. */
    private final AtomicLong lossMillis = new AtomicLong();

    /** The time of this shard's base in a cut that the archive was found to have for all shards. */
    private long completeBaseMillis;

    /** A cut that follows an uploaded one within {@code minCutInterval} causes no upload, because reads can take many cuts per second. */
    ShardUploader(
            BackupObjects objects,
            ReplicaAccess replica,
            BackupManifest description,
            BaseHistoryMonitor history,
            IOFunction<BaseName, Map<String, Long>> formerEndPagesReader,
            Duration minCutInterval,
            LongConsumer onBytesUploaded) {
        this.objects = objects;
        this.replica = replica;
        this.description = description;
        this.history = history;
        this.formerEndPagesReader = formerEndPagesReader;
        this.minCutIntervalMillis = minCutInterval.toMillis();
        this.onBytesUploaded = onBytesUploaded;
    }

    /** Returns the log time of the newest cut that this uploader knows to be restorable, or 0. */
    long getRecoveryPointMillis() {
        return recoveryPointMillis;
    }

    /**
     * Returns the age of the recovery point. Without one it is infinite, because the last cut of a former uploader can have any age.
     * Only while a new uploader may still be listing the archive does it count from {@code roleStartMillis}.
     *
     * @param uploader null if the node has none for a shard that it must upload
     * @param formerCutMillis the recovery point of the node's previous uploader of the shard, or 0. It applies until the archive is listed.
     */
    static double computeAgeSeconds(
            @Nullable ShardUploader uploader, long formerCutMillis, long roleStartMillis, long nowMillis) {
        long cutMillis = uploader == null ? 0 : uploader.recoveryPointMillis;
        if (cutMillis > 0) {
            return (nowMillis - cutMillis) / 1000.0;
        }
        if (uploader != null && uploader.hasListedArchive()) {
            return Double.POSITIVE_INFINITY;
        }
        long startMillis =
                nowMillis - roleStartMillis < MAX_TAKEOVER_DURATION.toMillis() ? roleStartMillis : formerCutMillis;
        return startMillis > 0 ? (nowMillis - startMillis) / 1000.0 : Double.POSITIVE_INFINITY;
    }

    boolean hasListedArchive() {
        return chainEnd != null;
    }

    /** Returns whether the last {@link #uploadLog} was allowed to use the archive. */
    boolean isActive() {
        return latestPosition != null;
    }

    /** Uploads the applied entries if they reach a new cut or fill an object. */
    void uploadLog() throws IOException {
        BackupPosition position = replica.findUploaderPosition();
        latestPosition = position;
        ChainEnd end = chainEnd;
        if (position == null) {
            if (end != null) {
                // Objects can disappear with the access to the archive.
                end.listingMillis = 0;
            }
            return;
        }
        if (end == null || end.timeline != position.timeline() || (end.awaitsConfiguration && end.base != null)) {
            end = findChainEnd(position);
            recoveryPointMillis = Math.max(recoveryPointMillis, end.listedCutMillis);
        } else if (end.base != null
                && position.applied().timeMillis() - end.listingMillis >= LISTING_INTERVAL.toMillis()) {
            end = verifyChain(end, position);
        }
        chainEnd = end;
        if (end.awaitsConfiguration) {
            return;
        }
        boolean cutDue = position.cutNumber() > end.cutNumber
                && position.applied().timeMillis() - end.cutTimeMillis >= minCutIntervalMillis;
        while (end.lastIndex < position.applied().index()
                && (cutDue || replica.countCommittedBytes(end.lastIndex) >= LOG_OBJECT_BYTES)) {
            List<LogEntry> committed = replica.findCommittedEntries(end.lastIndex, LOG_OBJECT_BYTES);
            if (committed == null) {
                LOG.warn(
                        "The backup of shard={} continues with a new base, because its log after index={} is no longer in memory",
                        objects.shard(),
                        end.lastIndex);
                chainEnd = startChain(position);
                return;
            }
            // A higher term can belong to a replica of a new generation that has replaced the one at `position`.
            List<LogEntry> entries = committed.stream()
                    .takeWhile(entry -> entry.index() <= position.applied().index()
                            && entry.term() <= position.applied().term())
                    .toList();
            if (entries.isEmpty()) {
                return;
            }
            uploadEntries(end, entries, position);
        }
        updateRecoveryPoint(end, position.applied().timeMillis());
    }

    private void updateRecoveryPoint(ChainEnd end, long nowMillis) {
        BaseName base = end.base;
        if (base == null) {
            return;
        }
        boolean lost = history.isLost(base) || (base.timeMillis() <= lossMillis.get() && lossMillis.get() < nowMillis);
        end.lostBase = lost ? base : null;
        if (lost) {
            end.restorable = false;
            recoveryPointMillis = 0;
        } else if (history.isVerified(base, nowMillis) && (end.restorable || base.cutNumber() < end.cutNumber)) {
            end.restorable = true;
            recoveryPointMillis = Math.max(recoveryPointMillis, end.cutTimeMillis);
        }
    }

    /** Checks the history that the newest base omits, if that is due. Cuts count as restorable only after that. */
    void checkHistory() throws IOException {
        ChainEnd end = chainEnd;
        BackupPosition position = latestPosition;
        BaseName base = end == null ? null : end.base;
        if (base != null && position != null) {
            history.checkIfDue(base, position.applied().timeMillis());
        }
    }

    private static ChainEnd startChain(BackupPosition position) {
        return new ChainEnd(position, position.applied().index(), position.cutNumber());
    }

    private ChainEnd verifyChain(ChainEnd expected, BackupPosition position) throws IOException {
        BaseName expectedBase = Objects.requireNonNull(expected.base);
        ChainEnd listed = findChainEnd(position);
        BaseName listedBase = listed.base;
        boolean complete = listedBase != null && listed.lastIndex >= expected.lastIndex;
        if (complete && expectedBase.equals(listedBase)) {
            expected.listingMillis = listed.listingMillis;
            return expected;
        }
        // A former uploader can have added a base.
        if (!listed.awaitsConfiguration && (!complete || !objects.listBases().contains(expectedBase))) {
            LOG.warn("The archive has lost backup objects of shard={}, which are replaced", objects.shard());
        }
        recoveryPointMillis = listed.listedCutMillis;
        return listed;
    }

    /** Continues where the previous uploader stopped. */
    private ChainEnd findChainEnd(BackupPosition position) throws IOException {
        List<BaseName> bases = objects.listBases().stream()
                .filter(base -> base.timeline() == position.timeline())
                .toList();
        BackupManifest manifest = bases.isEmpty() ? null : findManifest(bases.getLast());
        if (manifest == null) {
            return startChain(position);
        }
        LogChain chain = LogChain.listChain(objects, bases.getLast(), Long.MAX_VALUE);
        long cutMillis = chain.findLastCutMillis() > 0 || bases.size() == 1
                ? chain.findLastCutMillis()
                : LogChain.listChain(objects, bases.get(bases.size() - 2), Long.MAX_VALUE)
                        .findLastCutMillis();
        if (isConfigurationOutdated(manifest)) {
            ChainEnd emptyChain = startChain(position);
            emptyChain.awaitsConfiguration = true;
            emptyChain.listedCutMillis = cutMillis;
            return emptyChain;
        }
        var end = new ChainEnd(position, chain.getLastIndex(), chain.getCutNumber(Long.MAX_VALUE));
        end.base = chain.base();
        end.formerEndPages = position.formerEndPages().isEmpty() ? Map.of() : readFormerEndPages(chain.base());
        end.listedCutMillis = cutMillis;
        end.checkpointBytes = BaseObjects.countCheckpointBytes(manifest);
        end.lastKey =
                chain.logs().isEmpty() ? null : objects.getLogKey(chain.logs().getLast());
        end.logBytes.set(chain.logs().stream().mapToLong(LogName::sizeBytes).sum());
        return end;
    }

    /** Returns an empty map, which causes a new base, if the catalog of {@code base} is unreadable. */
    private Map<String, Long> readFormerEndPages(BaseName base) {
        try {
            return formerEndPagesReader.apply(base);
        } catch (IOException error) {
            LOG.warn("Cannot read the catalog in the newest base of shard={}: {}", objects.shard(), error.getMessage());
            return Map.of();
        }
    }

    /** Returns null if the store answers, and an object of {@code base} is missing or unreadable. */
    private @Nullable BackupManifest findManifest(BaseName base) throws IOException {
        try {
            return BaseObjects.checkPartsExist(objects, base);
        } catch (IOException _) {
            // In an outage the listing throws. A second attempt excludes the failure of one request.
            objects.listBases();
        }
        try {
            return BaseObjects.checkPartsExist(objects, base);
        } catch (IOException error) {
            LOG.warn(
                    "The backup of shard={} continues with a new base, because {}",
                    objects.shard(),
                    error.getMessage());
            return null;
        }
    }

    /** A restore takes the configuration from the base of the control shard. The comparison is of text, because parsing changes the types of numbers. */
    private boolean isConfigurationOutdated(BackupManifest manifest) {
        return objects.shard() == new Sharding(description.shardCount()).getControlShard()
                && !String.valueOf(manifest.configuration()).equals(String.valueOf(description.configuration()));
    }

    private void uploadEntries(ChainEnd end, List<LogEntry> entries, BackupPosition position) throws IOException {
        LogEntry last = entries.getLast();
        boolean reachesPosition = last.index() == position.applied().index();
        var name = new LogName(
                last.timeMillis(),
                last.index(),
                end.timeline,
                reachesPosition ? position.cutNumber() : end.cutNumber,
                end.lastIndex + 1,
                0);
        String key = objects.getLogKey(name);
        BaseName base = end.base;
        byte[] content =
                new LogObject(end.lastKey, base == null ? null : objects.getBaseKey(base), entries).encodeContent(key);
        objects.store().putObject(key, content);

        onBytesUploaded.accept(content.length);
        end.logBytes.addAndGet(content.length);
        end.lastKey = key;
        end.lastIndex = last.index();
        end.cutNumber = name.cutNumber();
        if (reachesPosition) {
            end.cutTimeMillis = position.cutTimeMillis();
        }
    }

    /** Causes a new base if the newest cut needs the lost object that has {@code timeMillis}. */
    void reportLoss(long timeMillis) {
        lossMillis.accumulateAndGet(timeMillis, Math::max);
    }

    /** Causes a new base, once the shard's log has reached {@code timeMillis}, if the newest one is older. That one's cuts stay restorable. */
    void setMinBaseMillis(long timeMillis) {
        minBaseMillis = timeMillis;
    }

    boolean isBaseDue() {
        ChainEnd end = chainEnd;
        BackupPosition position = latestPosition;
        if (end == null || position == null || position.unarchivedBytes() > MAX_UNARCHIVED_BYTES) {
            return false;
        }
        BaseName base = end.base;
        return base == null
                || lacksFormerHistory(end, position)
                || (base.timeMillis() < minBaseMillis
                        && minBaseMillis <= position.applied().timeMillis())
                || (base.equals(end.lostBase)
                        && history.mayReplace(base, position.applied().timeMillis()))
                || end.logBytes.get()
                        >= MIN_LOG_BYTES_PER_BASE
                                + LOG_BYTES_PER_BASE_BYTE * (end.checkpointBytes + position.unarchivedBytes())
                || position.applied().timeMillis() - base.timeMillis() >= MAX_BASE_AGE.toMillis();
    }

    /** {@link ArchiveReencryption} finds the former archives in the newest base, which can precede their use if {@code archive_url} has returned. */
    private static boolean lacksFormerHistory(ChainEnd end, BackupPosition position) {
        return position.formerEndPages().entrySet().stream()
                .anyMatch(former -> former.getValue() > end.formerEndPages.getOrDefault(former.getKey(), -1L));
    }

    /** Uploads a base if one is due, and then deletes what only cuts older than {@code retention} need. */
    void uploadBase(Duration retention) throws IOException {
        // The export follows this read, so the chain starts at or before it.
        ChainEnd end = chainEnd;
        if (end == null || !isBaseDue()) {
            return;
        }
        BaseName base;
        try (ReplicaAccess.Export export = replica.createExport()) {
            if (export == null || export.getPosition().timeline() != end.timeline) {
                return;
            }
            long replacedLogBytes = end.logBytes.get();
            base = BaseName.createAt(export.getPosition());
            BackupManifest manifest = BaseObjects.uploadBase(objects, base, export, description);
            onBytesUploaded.accept(manifest.countFileBytes());
            end.checkpointBytes = BaseObjects.countCheckpointBytes(manifest);
            end.logBytes.addAndGet(-replacedLogBytes);
            end.formerEndPages = export.getPosition().formerEndPages();
            end.base = base;
        }
        deleteExpiredObjects(base.timeMillis() - retention.toMillis());
    }

    /** Keeps the newest complete cut, which is older than {@code cutoffMillis} if the backup of another shard has stalled. */
    private void deleteExpiredObjects(long cutoffMillis) throws IOException {
        if (objects.listBases().stream().noneMatch(base -> base.timeMillis() < cutoffMillis)) {
            return;
        }
        if (completeBaseMillis < cutoffMillis) {
            completeBaseMillis = ArchivedCut.findCut(objects.store(), objects.clusterId(), null)
                    .getBase(objects.shard())
                    .timeMillis();
        }
        objects.deleteExpiredObjects(Math.min(cutoffMillis, completeBaseMillis + 1));
    }
}
