package io.sagaledger.simulator.disk;

import java.util.SplittableRandom;

/** A file or directory, with the state that processes see and the state that survives a power loss. */
sealed interface Inode permits FileInode, DirectoryInode {
    /** Keeps the synced state and a random part of the later changes. */
    void losePower(SplittableRandom random);

    /** Returns a synced deep copy of the visible state. */
    Inode copy();
}
