package io.sagaledger.server.backup.continuous;

import io.sagaledger.archive.ObjectStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rereads a shard's backup objects, so that damage is found before a restore needs them. One scan follows the uploads, and another
 * passes over all objects at a limited rate. One thread at a time calls {@link #runStep}, about once per second.
 */
final class BackupScrubber {
    static final int STEPS_PER_LISTING = 60;
    static final int STEPS_PER_RECHECK = 600;
    static final int STEPS_PER_PASS = 86_400;

    private static final Logger LOG = LoggerFactory.getLogger(BackupScrubber.class);
    private static final long PASS_BYTES_PER_STEP = 256 << 10;
    private static final int MAX_LOST_OBJECT_COUNT = 100;

    /** An object counts as lost after this many failed reads, each followed by a successful listing. */
    private static final int MAX_ATTEMPT_COUNT = 3;

    /** Iterates over the bases and log objects from a time on, including those that are uploaded later. */
    private final class Scan {
        final Deque<String> pendingKeys = new ArrayDeque<>();
        String lastListedBaseKey;
        String lastListedLogKey;

        @Nullable
        String lastReadLogKey;

        @Nullable
        String lastReferencedBaseKey;

        int failureCount;

        Scan(long startMillis) {
            lastListedBaseKey = objects.getBaseKeyBefore(startMillis);
            lastListedLogKey = objects.getLogKeyBefore(startMillis);
        }

        void listNextKeys() throws IOException {
            lastListedBaseKey = addKeys(objects.listBaseObjects(lastListedBaseKey), lastListedBaseKey);
            lastListedLogKey = addKeys(objects.listLogObjects(lastListedLogKey), lastListedLogKey);
        }

        private String addKeys(List<ObjectStore.ObjectSummary> page, String afterKey) {
            // A foreign object can sort after all future uploads.
            List<String> keys = page.stream()
                    .map(ObjectStore.ObjectSummary::key)
                    .filter(ObjectNames::isObjectKey)
                    .toList();
            pendingKeys.addAll(keys);
            return keys.isEmpty() ? afterKey : keys.getLast();
        }

        /** Returns the number of verified bytes. */
        long verifyNextObject(long cutoffMillis) throws IOException {
            String key = pendingKeys.removeFirst();
            try {
                long byteCount = verifyObject(key);
                failureCount = 0;
                lostKeys.remove(key);
                onBytesVerified.accept(byteCount);
                return byteCount;
            } catch (IOException error) {
                pendingKeys.addFirst(key);
                if (isExpired(key, cutoffMillis)) {
                    lostKeys.remove(key);
                } else if (++failureCount < MAX_ATTEMPT_COUNT) {
                    return 0;
                } else {
                    recordLoss(key, error);
                }
                failureCount = 0;
                pendingKeys.removeFirst();
                return 0;
            }
        }

        private long verifyObject(String key) throws IOException {
            BaseName base = objects.isBaseKey(key) ? BaseName.parseKey(key).orElse(null) : null;
            if (base != null) {
                return BaseObjects.verifyBase(objects, base).countFileBytes();
            }
            LogName name = LogName.parseKey(key, 0).orElse(null);
            if (name == null) {
                return 0;
            }
            LogObject log = objects.readLog(name);
            addIfMissing(log.previousKey(), lastReadLogKey);
            addIfMissing(log.baseKey(), lastReferencedBaseKey);
            lastReadLogKey = key;
            lastReferencedBaseKey = log.baseKey();
            return log.entries().stream()
                    .mapToLong(entry -> entry.payload().length)
                    .sum();
        }

        /** A missing object is in no listing, so only a reference reveals it. */
        private void addIfMissing(@Nullable String key, @Nullable String checkedKey) throws IOException {
            if (key != null
                    && !key.equals(checkedKey)
                    && objects.store().listObjects(key, "", 1).isEmpty()) {
                pendingKeys.addFirst(key);
            }
        }
    }

    private final BackupObjects objects;
    private final LongConsumer onLoss;
    private final LongConsumer onBytesVerified;

    private final Set<String> lostKeys = new LinkedHashSet<>();

    private @Nullable Scan uploadScan;
    private @Nullable Scan pass;
    private long stepCount;
    private long nextPassStep = STEPS_PER_RECHECK;
    private long nextPassReadStep;
    private volatile int lostObjectCount;

    /** {@code onLoss} gets the log time of each lost object. */
    BackupScrubber(BackupObjects objects, LongConsumer onLoss, LongConsumer onBytesVerified) {
        this.objects = objects;
        this.onLoss = onLoss;
        this.onBytesVerified = onBytesVerified;
    }

    /** Verifies at most two objects, where a base counts as one. Objects that only cuts before {@code cutoffMillis} need may be absent. */
    void runStep(long cutoffMillis) throws IOException {
        stepCount++;
        try {
            followUploads(cutoffMillis);
            continuePass(cutoffMillis);
        } finally {
            lostObjectCount = lostKeys.size();
        }
    }

    private void followUploads(long cutoffMillis) throws IOException {
        if (uploadScan == null) {
            List<BaseName> bases = objects.listBases();
            uploadScan = new Scan(bases.isEmpty() ? 0 : bases.getLast().timeMillis());
        }
        if (uploadScan.pendingKeys.isEmpty() && stepCount % STEPS_PER_LISTING == 0) {
            uploadScan.listNextKeys();
        }
        if (!lostKeys.isEmpty() && stepCount % STEPS_PER_RECHECK == 0) {
            lostKeys.stream()
                    .filter(Predicate.not(uploadScan.pendingKeys::contains))
                    .forEach(uploadScan.pendingKeys::add);
        }
        if (!uploadScan.pendingKeys.isEmpty()) {
            uploadScan.verifyNextObject(cutoffMillis);
        }
    }

    private void continuePass(long cutoffMillis) throws IOException {
        if (pass == null && stepCount >= nextPassStep) {
            pass = new Scan(nextPassStep == STEPS_PER_RECHECK ? selectRandomBaseMillis() : 0);
            nextPassStep = stepCount + STEPS_PER_PASS;
        }
        if (pass == null || stepCount < nextPassReadStep) {
            return;
        }
        if (pass.pendingKeys.isEmpty()) {
            pass.listNextKeys();
        }
        if (pass.pendingKeys.isEmpty()) {
            pass = null;
        } else {
            nextPassReadStep = stepCount + Math.ceilDiv(pass.verifyNextObject(cutoffMillis), PASS_BYTES_PER_STEP);
        }
    }

    /** A pass can outlast an uploader, so first passes that all began at the oldest base might never reach the later ones. */
    private long selectRandomBaseMillis() throws IOException {
        List<BaseName> bases = objects.listBases();
        return bases.isEmpty()
                ? 0
                : bases.get(ThreadLocalRandom.current().nextInt(bases.size())).timeMillis();
    }

    /** A deletion keeps one base from before {@code cutoffMillis}, and everything after it. */
    private boolean isExpired(String key, long cutoffMillis) throws IOException {
        List<BaseName> bases = objects.listBases();
        return !bases.isEmpty()
                && ObjectNames.parseTimeMillis(key) < bases.getFirst().timeMillis()
                && bases.getFirst().timeMillis() < cutoffMillis;
    }

    private void recordLoss(String key, IOException error) {
        if (!lostKeys.contains(key)) {
            LOG.warn("In the backup of shard={}, the scrub found that {}", objects.shard(), error.getMessage());
        }
        if (lostKeys.size() < MAX_LOST_OBJECT_COUNT) {
            lostKeys.add(key);
        }
        onLoss.accept(ObjectNames.parseTimeMillis(key));
    }

    /** Thread-safe. */
    int getLostObjectCount() {
        return lostObjectCount;
    }
}
