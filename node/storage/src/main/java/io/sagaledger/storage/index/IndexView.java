package io.sagaledger.storage.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** The tables and runs of the index at one moment. A key moves between tiers by replacing the view, so no lookup misses it. */
public final class IndexView {
    private final RecentKeys[] tables;
    private final List<Run> runs;
    private final BloomFilter[] filters;
    private final boolean complete;

    IndexView(List<RecentKeys> tables, List<Run> runs, boolean complete) {
        this.tables = tables.toArray(RecentKeys[]::new);
        this.runs = List.copyOf(runs);
        this.filters = runs.stream().map(run -> run.getSummary().filter()).toArray(BloomFilter[]::new);
        this.complete = complete;
    }

    public boolean mightContain(long keyHash) {
        long fingerprint = Fingerprints.computeFingerprint(keyHash);
        boolean found = !complete;
        for (BloomFilter filter : filters) {
            found |= filter.mightContain(fingerprint);
        }
        for (RecentKeys table : tables) {
            found |= table.findOffsets(fingerprint, _ -> {});
        }
        return found;
    }

    /**
     * Returns, highest first, the offsets of all records with {@code keyHash}. It can also return offsets of other keys and
     * offsets outside the caller's history view.
     *
     * @throws IndexUnavailableException if the result could be incomplete
     */
    public List<Long> findCandidateOffsets(long keyHash) {
        if (!complete) {
            throw new IndexUnavailableException("a damaged history range is not indexed yet", null);
        }
        long fingerprint = Fingerprints.computeFingerprint(keyHash);
        List<Long> offsets = new ArrayList<>();
        for (RecentKeys table : tables) {
            table.findOffsets(fingerprint, offsets::add);
        }
        for (Run run : runs) {
            run.findOffsets(fingerprint, offsets::add);
        }
        offsets.sort(Comparator.reverseOrder());
        return offsets;
    }

    /** Like {@link #findCandidateOffsets}, for the newest table alone. */
    public List<Long> findRecentOffsets(long keyHash) {
        List<Long> offsets = new ArrayList<>(1);
        tables[tables.length - 1].findOffsets(Fingerprints.computeFingerprint(keyHash), offsets::add);
        offsets.sort(Comparator.reverseOrder());
        return offsets;
    }

    /** Includes expired keys that no merge has removed yet. */
    public long estimateKeyCount() {
        return MergePolicy.countKeys(runs)
                + Arrays.stream(tables).mapToLong(RecentKeys::getCount).sum();
    }

    /** Returns the memory that grows with the number of keys: filters and block directories. */
    public long getMemoryBytes() {
        return runs.stream().mapToLong(run -> run.getSummary().getMemoryBytes()).sum();
    }
}
