package io.sagaledger.consensus;

/**
 * What one replica can contribute to a forced recovery.
 *
 * @param last its last entry, or the initial position if it has none
 * @param generation the newest generation that it knows to be committed
 * @param blocked whether its recovery lacks a quorum
 */
public record ReplicaInventory(int group, LogPosition last, long term, long generation, boolean blocked) {
    public boolean hasEntries() {
        return last.index() > 0;
    }
}
