package io.sagaledger.storage.index;

import java.util.List;

/**
 * Chooses runs to merge. Runs merge in tiers until they are sealed, and a sealed run is never rewritten. That bounds the writes
 * per key and the duration of a merge, however long the history is.
 */
final class MergePolicy {
    private static final int TIER_SIZE_RATIO = 12;

    private MergePolicy() {}

    /** Returns consecutive elements of {@code runs}, which are in offset order, or none. */
    static List<Run> selectRuns(List<Run> runs, long sealedRunKeyCount) {
        int groupStart = 0;
        while (groupStart < runs.size()) {
            List<Run> group = getMergeablePrefix(runs.subList(groupStart, runs.size()), sealedRunKeyCount);
            List<Run> inputs = group.size() > 1 && countKeys(group) >= sealedRunKeyCount ? group : selectTier(group);
            if (!inputs.isEmpty()) {
                return List.copyOf(inputs);
            }
            groupStart += group.size();
        }
        return List.of();
    }

    static long countKeys(List<Run> runs) {
        return runs.stream().mapToLong(Run::getKeyCount).sum();
    }

    /** Returns the first run and its contiguous unsealed successors, up to the one with which they fill a sealed run. */
    private static List<Run> getMergeablePrefix(List<Run> runs, long sealedRunKeyCount) {
        int limit = Math.min(runs.size(), MergedEntries.MAX_INPUT_COUNT);
        long keyCount = runs.getFirst().getKeyCount();
        int runCount = 1;
        while (runCount < limit && keyCount < sealedRunKeyCount) {
            Run next = runs.get(runCount);
            // A run merged across a gap would claim keys that it does not have.
            if (next.getStartOffset() != runs.get(runCount - 1).getRange().end()
                    || next.getKeyCount() >= sealedRunKeyCount) {
                break;
            }
            keyCount += next.getKeyCount();
            runCount++;
        }
        return runs.subList(0, runCount);
    }

    /** Returns the oldest run that its successors outweigh by a tier, with those successors, or none. */
    private static List<Run> selectTier(List<Run> group) {
        long newerKeyCount = countKeys(group);
        for (int index = 0; index < group.size() - 1; index++) {
            long keyCount = group.get(index).getKeyCount();
            newerKeyCount -= keyCount;
            if (newerKeyCount >= (TIER_SIZE_RATIO - 1) * keyCount) {
                return group.subList(index, group.size());
            }
        }
        return List.of();
    }
}
