package io.sagaledger.storage.index;

import java.util.List;

/**
 * Chooses runs to merge. Small runs merge in tiers, which keeps write amplification low. A large oldest run absorbs the newer
 * ones early, because each large run adds to the false positive rate and only a merge removes its expired keys.
 */
final class MergePolicy {
    private static final int TIER_SIZE_RATIO = 4;
    private static final int OLDEST_RUN_SIZE_RATIO = 8;

    private MergePolicy() {}

    /** Returns consecutive elements of {@code runs}, which are in offset order, or none. */
    static List<Run> selectRuns(List<Run> runs, long largeRunKeyCount) {
        List<Run> candidates = getContiguousPrefix(runs);
        long newerKeyCount = countKeys(candidates);
        for (int index = 0; index < candidates.size() - 1; index++) {
            long keyCount = candidates.get(index).getKeyCount();
            newerKeyCount -= keyCount;
            boolean fillsTier = newerKeyCount >= (TIER_SIZE_RATIO - 1) * keyCount;
            boolean absorbsNewer =
                    index == 0 && newerKeyCount >= Math.max(largeRunKeyCount, keyCount / OLDEST_RUN_SIZE_RATIO);
            if (fillsTier || absorbsNewer) {
                return List.copyOf(candidates.subList(index, candidates.size()));
            }
        }
        return List.of();
    }

    static long countKeys(List<Run> runs) {
        return runs.stream().mapToLong(Run::getKeyCount).sum();
    }

    /** A run merged across a gap would claim keys that it does not have. */
    private static List<Run> getContiguousPrefix(List<Run> runs) {
        int limit = Math.min(runs.size(), RunWriter.MAX_INPUT_COUNT);
        for (int index = 1; index < limit; index++) {
            if (runs.get(index).getRange().start()
                    != runs.get(index - 1).getRange().end()) {
                return runs.subList(0, index);
            }
        }
        return runs.subList(0, limit);
    }
}
