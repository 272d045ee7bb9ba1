package io.sagaledger.consensus;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Checks the outputs of all nodes against each other as they are produced. */
final class SafetyChecker {
    private record GroupTerm(int group, long term) {}

    private final Map<Integer, NavigableMap<Long, LogEntry>> committed = new HashMap<>();
    private final Map<GroupTerm, Integer> leaders = new HashMap<>();

    /** Whether the first entry of a generation may replace committed entries. */
    boolean allowsLoss;

    private NavigableMap<Long, LogEntry> getEntries(int group) {
        return committed.computeIfAbsent(group, _ -> new TreeMap<>());
    }

    /** For a recovery that continues an already abandoned log. */
    void forgetEntries() {
        committed.clear();
    }

    long getCommitIndex(int group) {
        return getEntries(group).isEmpty() ? 0 : getEntries(group).lastKey();
    }

    void checkCommitted(int group, LogPosition previous, LogEntry entry) {
        if (entry.index() != previous.index() + 1
                || entry.timeMillis() < previous.timeMillis()
                || entry.term() < previous.term()
                || (entry.payload().length == 0) != (entry.term() > previous.term())) {
            throw new AssertionError("group=%d delivered %s after %s".formatted(group, entry, previous));
        }
        if (allowsLoss
                && Generations.startsGeneration(previous.term(), entry.term())
                && getEntries(group).values().stream().allMatch(known -> known.term() < entry.term())) {
            getEntries(group).tailMap(entry.index()).clear();
        }
        LogEntry expected = getEntries(group).putIfAbsent(entry.index(), entry);
        if (expected != null
                && (expected.term() != entry.term() || !Arrays.equals(expected.payload(), entry.payload()))) {
            throw new AssertionError("group=%d committed both %s and %s".formatted(group, expected, entry));
        }
    }

    void checkStatus(int group, GroupStatus status) {
        if (status.leaderNode() != NodeIds.NONE) {
            int expected = leaders.computeIfAbsent(new GroupTerm(group, status.term()), _ -> status.leaderNode());
            if (expected != status.leaderNode()) {
                throw new AssertionError("group=%d has leader=%d and %s".formatted(group, expected, status));
            }
        }
    }
}
