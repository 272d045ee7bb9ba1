package io.sagaledger.consensus;

import java.util.Set;

/**
 * What consensus needs of the forced recovery to which its node belongs. The caller delivers frames only between nodes with the same {@code id}.
 *
 * @param generation the first term of every group
 * @param participants the nodes among whose logs each group selects the greatest; empty once all groups have committed {@code generation}
 * @param firstPayload that of the generation's first entry, which tells the state machine that entries may be lost
 */
public record PlannedRecovery(long id, long generation, Set<Integer> participants, byte[] firstPayload) {
    /** That of a cluster without a forced recovery. */
    public static final PlannedRecovery NONE = new PlannedRecovery(0, 0, Set.of(), new byte[0]);

    /** Returns whether a replica whose log ends with {@code last} has yet to start the generation. */
    boolean isAwaitedBy(EntryId last) {
        return !participants.isEmpty() && Generations.startsGeneration(last.term(), generation);
    }
}
