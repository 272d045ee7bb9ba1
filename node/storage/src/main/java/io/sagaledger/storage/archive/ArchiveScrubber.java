package io.sagaledger.storage.archive;

import io.sagaledger.storage.history.ArchiveBounds;
import io.sagaledger.storage.history.ArchiveCatalog;
import io.sagaledger.storage.history.ArchiveException;
import io.sagaledger.storage.history.ArchivedRange;
import io.sagaledger.storage.history.Pages;
import io.sagaledger.storage.index.BucketIndex;
import io.sagaledger.storage.task.ShardContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Rereads the archived objects of a shard in small steps while its replica is the uploader, so that a loss is noticed while the store still has
 * other versions or copies. Belongs to the worker thread.
 */
final class ArchiveScrubber {
    /** Not the id of a participant, so that the scrubs of a node together get one share of its reads. */
    private static final int PARTICIPANT_ID = -1;

    /** A store charges for each read, so its pause is a day where that of the local files is 10 minutes. */
    private static final int LOCAL_PAUSES_PER_PAUSE = 144;

    private static final int MAX_LOST_OBJECT_COUNT = 100;

    /** One request's part of an object of {@code range}. */
    private record Step(ArchivedRange range, long byteCount, Consumer<ShardObjects> verification) {}

    private final ShardContext context;
    private final NodeArchive archive;
    private final ArchiveReads reads;
    private final ArrayDeque<Iterator<Step>> pendingSteps = new ArrayDeque<>();

    /** The steps that found a loss, by the message that names the object, in the order of their next repetition. */
    private final SequencedMap<String, Step> failedSteps = new LinkedHashMap<>();

    /** The step of the pass that has not got an answer from the store yet. */
    private @Nullable Step currentStep;

    private boolean stepRunning;
    private boolean repeatsFailedStep;
    private long nextPage;
    private long passEndPage;
    private long remainingPageCount;
    private long secondsUntilPass;
    private volatile int lostObjectCount;

    ArchiveScrubber(ShardContext context, NodeArchive archive, ArchiveReads reads) {
        this.context = context;
        this.archive = archive;
        this.reads = reads;
        secondsUntilPass = context.sizes().scrubPauseSeconds();
    }

    /** Call it once per second. A former uploader only repeats its failed steps, so that it reports a loss until its repair. */
    void advanceSecond(ShardObjects objects, ArchiveCatalog catalog, boolean isUploader, long nowMillis) {
        secondsUntilPass--;
        if (stepRunning) {
            return;
        }
        repeatsFailedStep = !repeatsFailedStep && !failedSteps.isEmpty();
        if (repeatsFailedStep) {
            repeatFailedStep(objects, catalog);
        } else if (isUploader) {
            continuePass(objects, catalog, nowMillis);
        }
    }

    private void repeatFailedStep(ShardObjects objects, ArchiveCatalog catalog) {
        Map.Entry<String, Step> failed = failedSteps.firstEntry();
        failedSteps.putLast(failed.getKey(), failed.getValue());
        submitRead(() -> runStep(objects, catalog, failed.getValue(), () -> failedSteps.remove(failed.getKey())));
    }

    private void continuePass(ShardObjects objects, ArchiveCatalog catalog, long nowMillis) {
        pendingSteps.removeIf(steps -> !steps.hasNext());
        if (currentStep == null && !pendingSteps.isEmpty()) {
            currentStep = pendingSteps.getFirst().next();
        }
        Step step = currentStep;
        ArchiveBounds bounds = catalog.bounds();
        long endPage = Math.min(passEndPage, bounds.endPage());
        if (step != null) {
            submitRead(() -> runStep(objects, catalog, step, () -> currentStep = null));
        } else if (bounds.firstPage() < endPage && remainingPageCount > 0) {
            long page = nextPage < endPage ? Math.max(nextPage, bounds.firstPage()) : bounds.firstPage();
            submitRead(() -> {
                List<ArchivedRange> path = findPath(objects, catalog, page);
                return () -> planSegment(objects, path, page, bounds.firstPage());
            });
        } else if (bounds.firstPage() < bounds.endPage() && secondsUntilPass <= 0) {
            secondsUntilPass = (long) LOCAL_PAUSES_PER_PAUSE * context.sizes().scrubPauseSeconds();
            passEndPage = bounds.endPage();
            remainingPageCount = bounds.endPage() - bounds.firstPage();
            // A pass can outlast an uploader, so passes that all began at the first page might miss the last.
            nextPage = new SplittableRandom(nowMillis).nextLong(bounds.firstPage(), bounds.endPage());
        }
    }

    /** Returns the ranges that have {@code page}, from its root down to its segment or to the first parent whose children are lost. */
    private static List<ArchivedRange> findPath(ShardObjects objects, ArchiveCatalog catalog, long page) {
        List<ArchivedRange> path = new ArrayList<>(List.of(ShardObjects.selectRange(catalog.roots(), page)));
        try {
            while (path.getLast().tier() > 0) {
                path.add(ShardObjects.selectRange(objects.getChildren(path.getLast()), page));
            }
        } catch (ArchiveException error) {
            if (!error.isObjectLost()) {
                throw error;
            }
        }
        return path;
    }

    /** A parent is verified with its first segment. */
    private void planSegment(ShardObjects objects, List<ArchivedRange> path, long page, long firstPage) {
        ArchivedRange last = path.getLast();
        for (ArchivedRange range : path) {
            if (range.firstPage() == last.firstPage() || page == firstPage) {
                planRange(range, objects.openIndex(range).getBucketCount());
            }
        }
        remainingPageCount -= Math.min(last.endPage(), passEndPage) - page;
        nextPage = last.endPage();
    }

    private void planRange(ArchivedRange range, long bucketCount) {
        if (range.tier() > 0) {
            pendingSteps.add(List.of(new Step(range, 0, objects -> objects.readChildren(range)))
                    .iterator());
        } else {
            planSteps(
                    range,
                    range.endPage() - range.firstPage(),
                    Pages.PAGE_BYTES,
                    (objects, first, count) -> objects.readPages(range, range.firstPage() + first, count));
        }
        planSteps(
                range,
                bucketCount,
                BucketIndex.BLOCK_BYTES,
                (objects, first, count) -> objects.openIndex(range).verifyBuckets(first, first + count));
    }

    @FunctionalInterface
    private interface UnitVerifier {
        void verifyUnits(ShardObjects objects, long firstUnit, int unitCount);
    }

    private void planSteps(ArchivedRange range, long unitCount, int unitBytes, UnitVerifier verifier) {
        int unitsPerStep = Math.ceilDiv(context.sizes().scrubBytesPerSecond(), unitBytes);
        pendingSteps.add(LongStream.iterate(0, first -> first < unitCount, first -> first + unitsPerStep)
                .mapToObj(first -> {
                    int count = (int) Math.min(unitsPerStep, unitCount - first);
                    return new Step(
                            range, (long) count * unitBytes, objects -> verifier.verifyUnits(objects, first, count));
                })
                .iterator());
    }

    private void submitRead(Supplier<Runnable> read) {
        stepRunning = true;
        Supplier<Runnable> task = () -> {
            Runnable callback = runRead(read);
            return () -> {
                stepRunning = false;
                callback.run();
                lostObjectCount = failedSteps.size();
            };
        };
        reads.submitRead(PARTICIPANT_ID, () -> task, _ -> stepRunning = false);
    }

    /** No failure of the archive's client library stops the node. */
    private static Runnable runRead(Supplier<Runnable> read) {
        try {
            return read.get();
        } catch (RuntimeException error) {
            throw error instanceof ArchiveException known
                    ? known
                    : new ArchiveException("the scrub failed", false, error);
        }
    }

    /** Blocks, and returns the callback for the worker. Throws if the store did not answer. */
    private Runnable runStep(ShardObjects objects, ArchiveCatalog catalog, Step step, Runnable onAnswered) {
        try {
            if (isInUse(objects, catalog, step.range())) {
                step.verification().accept(objects);
                archive.recordScrub(step.byteCount());
            }
            return onAnswered;
        } catch (ArchiveException error) {
            if (!error.isObjectLost()) {
                throw error;
            }
            return () -> recordLoss(Objects.requireNonNull(error.getMessage()), step, onAnswered);
        }
    }

    private void recordLoss(String message, Step step, Runnable onAnswered) {
        if (!failedSteps.containsKey(message)) {
            context.reportWarning("the scrub found that " + message);
        }
        onAnswered.run();
        if (failedSteps.size() < MAX_LOST_OBJECT_COUNT) {
            failedSteps.putIfAbsent(message, step);
        }
    }

    /** Returns false if {@code range} has expired, or its pages were discarded to be uploaded again. */
    static boolean isInUse(ShardObjects objects, ArchiveCatalog catalog, ArchivedRange range) {
        long page = Math.max(range.firstPage(), catalog.bounds().firstPage());
        return page < Math.min(range.endPage(), catalog.bounds().endPage())
                && findPath(objects, catalog, page).contains(range);
    }

    List<ArchivedRange> listRangesWithLoss() {
        return failedSteps.values().stream().map(Step::range).toList();
    }

    /** Thread-safe. */
    int getLostObjectCount() {
        return lostObjectCount;
    }
}
