package io.sagaledger.storage.wal;

/** A segment of the log and the last batch in it. */
record WalSegment(WalFile file, BatchHeader lastBatch) {}
