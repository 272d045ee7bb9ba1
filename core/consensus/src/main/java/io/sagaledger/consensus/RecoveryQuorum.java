package io.sagaledger.consensus;

import static io.sagaledger.consensus.NodeIds.QUORUM_SIZE;
import static io.sagaledger.consensus.NodeIds.SITE_COUNT;

import java.util.Collection;
import java.util.Collections;

/** What the disk states of the sites that take part in a recovery show about the committed entries, each of which was on three disks. */
enum RecoveryQuorum {
    /** A committed entry may be missing from all of these sites. */
    INSUFFICIENT,
    /** These sites hold every committed entry, unless two machines were rolled back together with their disk witnesses. */
    PROBABLE,
    /** These sites hold every committed entry. */
    COMPLETE;

    private static final int MAX_MISSING_COPIES = SITE_COUNT - QUORUM_SIZE;

    /** Evaluates {@code diskStates}, which includes that of the recovering site. */
    static RecoveryQuorum evaluateStates(Collection<DiskState> diskStates) {
        int absentCount = SITE_COUNT - diskStates.size();
        int lostCount = Collections.frequency(diskStates, DiskState.LOST);
        if (Collections.frequency(diskStates, DiskState.INTACT) >= QUORUM_SIZE
                || (absentCount == 0 && lostCount <= MAX_MISSING_COPIES)) {
            return COMPLETE;
        }
        int missingCount = absentCount
                + lostCount
                + Collections.frequency(diskStates, DiskState.UNWITNESSED)
                + Math.min(1, Collections.frequency(diskStates, DiskState.UNVERIFIED));
        return missingCount <= MAX_MISSING_COPIES ? PROBABLE : INSUFFICIENT;
    }
}
