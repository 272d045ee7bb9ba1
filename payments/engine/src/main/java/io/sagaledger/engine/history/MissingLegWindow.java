package io.sagaledger.engine.history;

import io.sagaledger.model.TransferId;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The legs that a peer has lost of the groups that this shard committed and ended in a window of time. The window ends early if it would
 * have too many legs. Used by one task, off the apply thread.
 */
public final class MissingLegWindow {
    private static final int MAX_LEG_COUNT = 5_000;

    public record Leg(TransferId groupId, TransferId id) {}

    private final Predicate<TransferId> isLost;
    private final long startMillis;
    private final List<Leg> legs = new ArrayList<>();
    private int legCountBeforeStart;
    private long endMillis;

    public MissingLegWindow(Predicate<TransferId> isLost, long startMillis, long maxEndMillis) {
        this.isLost = isLost;
        this.startMillis = startMillis;
        endMillis = maxEndMillis;
    }

    /** {@code scanMillis} precedes the start, which is a time of the peer, by the possible difference of the shards' times. */
    public void readLegs(HistoryReader history, long scanMillis) {
        history.visitRecords(TimeSearch.findOffsetBefore(history, scanMillis), (_, stored) -> visitRecord(stored));
    }

    public List<Leg> getLegs() {
        return legs;
    }

    /** Returns the time before which the window is complete. */
    public long getEndMillis() {
        return endMillis;
    }

    private boolean visitRecord(HistoryRecord stored) {
        GroupRecord group = GroupRecord.readIfGroup(stored);
        if (group == null) {
            return true;
        }
        if (group.timeMillis() >= endMillis) {
            return false;
        }
        boolean precedesStart = group.timeMillis() < startMillis;
        if (group.committed() && (!precedesStart || legs.size() < MAX_LEG_COUNT)) {
            group.status().legIds().stream()
                    .filter(isLost)
                    .forEach(id -> legs.add(new Leg(group.status().id(), id)));
        }
        if (precedesStart) {
            legCountBeforeStart = legs.size();
        } else if (legs.size() - legCountBeforeStart >= MAX_LEG_COUNT) {
            endMillis = group.timeMillis() + 1;
        }
        return true;
    }
}
