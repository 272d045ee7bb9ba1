package io.sagaledger.storage.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** The tables and runs of the index at one moment. A key moves between tiers by replacing the view, so no lookup misses it. */
public final class IndexView {
    private final RecentKeys[] tables;
    private final List<Run> runs;

    /** The tables and runs, newest first. */
    private final List<KeySource> sources;

    /** The cached filters of the runs that have unexpired keys. */
    private final BloomFilter[] filters;

    /** Whether {@code tables} and {@code filters} cover every unexpired key. */
    private final boolean coveredInMemory;

    /** The end of the newest history range that is not indexed, or 0. */
    private final long unindexedEndOffset;

    /** {@code firstKeyOffset} is the offset below which all keys have expired. */
    IndexView(List<RecentKeys> tables, List<Run> runs, long unindexedEndOffset, long firstKeyOffset) {
        this.tables = tables.toArray(RecentKeys[]::new);
        this.runs = List.copyOf(runs);
        this.sources = Stream.<KeySource>concat(tables.stream(), runs.stream())
                .sorted(Comparator.comparingLong(KeySource::getStartOffset).reversed())
                .toList();
        List<Run> unexpiredRuns = selectRunsAfter(runs, firstKeyOffset);
        this.filters = unexpiredRuns.stream()
                .map(Run::getCachedSummary)
                .filter(Objects::nonNull)
                .map(RunSummary::filter)
                .toArray(BloomFilter[]::new);
        this.coveredInMemory = filters.length == unexpiredRuns.size() && unindexedEndOffset <= firstKeyOffset;
        this.unindexedEndOffset = unindexedEndOffset;
    }

    /** Returns, newest first, the elements of {@code runs} that end after {@code offset}. */
    static List<Run> selectRunsAfter(List<Run> runs, long offset) {
        return runs.reversed().stream()
                .takeWhile(run -> run.getRange().end() > offset)
                .toList();
    }

    /** Loops this short let the cache misses of all keys overlap (journal/key-index.md). The result has no meaning. */
    long prefetchKeys(long[] keyHashes) {
        long[] fingerprints = new long[keyHashes.length];
        for (int index = 0; index < fingerprints.length; index++) {
            fingerprints[index] = Fingerprints.computeFingerprint(keyHashes[index]);
        }
        long sum = 0;
        for (BloomFilter filter : filters) {
            for (long fingerprint : fingerprints) {
                sum += filter.prefetchBlock(fingerprint);
            }
        }
        for (RecentKeys table : tables) {
            for (long fingerprint : fingerprints) {
                sum += table.prefetchSlot(fingerprint);
            }
        }
        return sum;
    }

    /** Returns false if no unexpired key has {@code keyHash}. Uses memory only. */
    boolean mightContain(long keyHash) {
        long fingerprint = Fingerprints.computeFingerprint(keyHash);
        boolean found = !coveredInMemory;
        for (BloomFilter filter : filters) {
            found |= filter.mightContain(fingerprint);
        }
        for (RecentKeys table : tables) {
            found |= table.containsFingerprint(fingerprint);
        }
        return found;
    }

    /**
     * Passes to {@code visitor}, highest first and until it returns false, the offsets from {@code minOffset} of all records
     * with {@code keyHash}. It can also pass offsets of other keys and offsets outside the caller's history view.
     *
     * @return false if {@code visitor} did
     * @throws IndexUnavailableException if an offset could be missing
     */
    public boolean visitCandidateOffsets(long keyHash, long minOffset, LongPredicate visitor) {
        if (unindexedEndOffset > minOffset) {
            throw new IndexUnavailableException("a damaged history range is not indexed yet", null);
        }
        long fingerprint = Fingerprints.computeFingerprint(keyHash);
        for (KeySource source : sources) {
            if (!visitSource(source, fingerprint, visitor)) {
                return false;
            }
            if (source.getStartOffset() <= minOffset) {
                break;
            }
        }
        return true;
    }

    /** Includes the keys of dropped records that no merge has removed yet. */
    public long estimateKeyCount() {
        return MergePolicy.countKeys(runs)
                + Arrays.stream(tables).mapToLong(RecentKeys::getCount).sum();
    }

    /** Returns false if {@code visitor} did. */
    private static boolean visitSource(KeySource source, long fingerprint, LongPredicate visitor) {
        List<Long> offsets = new ArrayList<>();
        source.findOffsets(fingerprint, offsets::add);
        offsets.sort(Comparator.reverseOrder());
        for (long offset : offsets) {
            if (!visitor.test(offset)) {
                return false;
            }
        }
        return true;
    }
}
