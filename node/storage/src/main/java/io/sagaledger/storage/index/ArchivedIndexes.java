package io.sagaledger.storage.index;

import io.sagaledger.storage.history.ArchivedPages;
import io.sagaledger.storage.history.ArchivedRange;

/** Archived pages together with the key indexes of their segments. */
public interface ArchivedIndexes extends ArchivedPages {
    /** Returns the segment that has {@code page}. Blocks. */
    ArchivedRange findSegment(long page);

    BucketIndex openIndex(ArchivedRange segment);
}
