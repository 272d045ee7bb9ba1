package io.sagaledger.storage.history;

import io.sagaledger.storage.block.BlockRecords;

/**
 * One element of the history stream: a block, or a single record of bytes. The header of such a record is a varint of
 * {@code contentLength * 2 + indexedFlag} and, if it is indexed, the key hash. That of a block is {@link #BLOCK_MARKER} and a varint length.
 */
record Frame(long offset, long endOffset, BlockRecords records) {
    /** A varint of 0 in two bytes, which no record's header is. */
    static final byte[] BLOCK_MARKER = {(byte) 0x80, 0};

    boolean containsOffset(long recordOffset) {
        return recordOffset >= offset && recordOffset - offset < records.size();
    }
}
