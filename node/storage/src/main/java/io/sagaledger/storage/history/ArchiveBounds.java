package io.sagaledger.storage.history;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/**
 * The pages that divide a shard's archived history, in ascending order. Only {@code endPage} can decrease.
 *
 * @param firstPage earlier pages have expired
 * @param firstIndexedPage the keys of earlier pages have expired, and only the archive's indexes have them
 * @param releasedPage replicas may delete their copies of earlier pages
 * @param endPage earlier pages are uploaded and verified
 */
public record ArchiveBounds(long firstPage, long firstIndexedPage, long releasedPage, long endPage) {
    /** Raises each bound to the preceding one. */
    public ArchiveBounds {
        firstIndexedPage = Math.max(firstPage, firstIndexedPage);
        releasedPage = Math.max(firstIndexedPage, releasedPage);
        endPage = Math.max(releasedPage, endPage);
    }

    public ArchiveBounds withFirstPage(long page) {
        return new ArchiveBounds(page, firstIndexedPage, releasedPage, endPage);
    }

    public ArchiveBounds withFirstIndexedPage(long page) {
        return new ArchiveBounds(firstPage, page, releasedPage, endPage);
    }

    public ArchiveBounds withReleasedPage(long page) {
        return new ArchiveBounds(firstPage, firstIndexedPage, page, endPage);
    }

    ArchiveBounds withEndPage(long page) {
        return new ArchiveBounds(firstPage, firstIndexedPage, releasedPage, page);
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(firstPage);
        writer.writeVarLong(firstIndexedPage);
        writer.writeVarLong(releasedPage);
        writer.writeVarLong(endPage);
    }

    static ArchiveBounds readFrom(ByteReader reader) {
        return new ArchiveBounds(
                reader.readVarLong(), reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
    }
}
