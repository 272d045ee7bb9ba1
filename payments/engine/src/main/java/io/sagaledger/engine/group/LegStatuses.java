package io.sagaledger.engine.group;

import io.sagaledger.engine.message.GroupMessage.LegStatus;
import io.sagaledger.model.TransferState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The latest report of each leg of a group, with the counts that its coordinator checks after every report. It is immutable. */
public final class LegStatuses {
    private final @Nullable LegStatus[] statusesByIndex;
    private int unreportedCount;
    private int approvingCount;
    private int openCount;

    /** Creates the statuses of {@code legCount} legs without a report. */
    public LegStatuses(int legCount) {
        statusesByIndex = new LegStatus[legCount];
        unreportedCount = legCount;
        approvingCount = legCount;
        openCount = legCount;
    }

    private LegStatuses(LegStatuses source) {
        statusesByIndex = source.statusesByIndex.clone();
        unreportedCount = source.unreportedCount;
        approvingCount = source.approvingCount;
        openCount = source.openCount;
    }

    /** A terminal status stays, even if a forced recovery has rolled its leg back. */
    LegStatuses withStatuses(List<LegStatus> statuses) {
        if (statuses.isEmpty()) {
            return this;
        }
        var updated = new LegStatuses(this);
        for (LegStatus status : statuses) {
            if (!updated.getState(status.index()).isTerminal() || status.state().isTerminal()) {
                updated.putStatus(status);
            }
        }
        return updated;
    }

    private void putStatus(LegStatus status) {
        countState(getState(status.index()), -1);
        countState(status.state(), 1);
        unreportedCount -= statusesByIndex[status.index()] == null ? 1 : 0;
        statusesByIndex[status.index()] = status;
    }

    private void countState(TransferState state, int delta) {
        approvingCount += state == TransferState.APPROVING ? delta : 0;
        openCount += state.isTerminal() ? 0 : delta;
    }

    public @Nullable LegStatus findStatus(int index) {
        return statusesByIndex[index];
    }

    /** A leg without a report counts as approving. */
    TransferState getState(int index) {
        LegStatus status = statusesByIndex[index];
        return status == null ? TransferState.APPROVING : status.state();
    }

    boolean hasUnreportedLeg() {
        return unreportedCount > 0;
    }

    public boolean hasApprovingLeg() {
        return approvingCount > 0;
    }

    public boolean hasOpenLeg() {
        return openCount > 0;
    }

    /** Returns the reported statuses, in the order of the legs. */
    public List<LegStatus> listStatuses() {
        List<LegStatus> statuses = new ArrayList<>(statusesByIndex.length - unreportedCount);
        for (LegStatus status : statusesByIndex) {
            if (status != null) {
                statuses.add(status);
            }
        }
        return statuses;
    }
}
