package io.sagaledger.storage.index;

/**
 * The part of a run that {@link SummaryCache} holds in memory.
 *
 * @param blockFingerprints the first fingerprint of each block
 */
record RunSummary(long[] blockFingerprints, BloomFilter filter) {}
