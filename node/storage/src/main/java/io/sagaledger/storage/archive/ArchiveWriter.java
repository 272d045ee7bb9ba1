package io.sagaledger.storage.archive;

import io.sagaledger.archive.ObjectStore;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.machine.KeyHashPredictor;
import io.sagaledger.storage.file.Checksums;
import io.sagaledger.storage.history.ArchiveCatalog;
import io.sagaledger.storage.history.ArchiveLocation;
import io.sagaledger.storage.history.ArchivedRange;
import io.sagaledger.storage.history.HistoryView;
import io.sagaledger.storage.history.Pages;
import io.sagaledger.storage.history.RecordCursor;
import io.sagaledger.storage.history.SegmentFiles;
import io.sagaledger.storage.index.BucketIndex;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Enumeration;
import java.util.List;
import org.apache.commons.io.IOUtils;

/** Uploads the objects of one shard to {@code location}, and reads each one back. Methods block. */
record ArchiveWriter(
        ShardObjects objects, ArchiveLocation location, long epoch, long version, KeyHashPredictor keyHashPredictor) {

    /** Ends the segment before {@code maxEndPage} if the heap has no room for more keys. */
    ArchivedRange uploadSegment(HistoryView history, long firstPage, long maxEndPage, long endMillis)
            throws IOException {
        int maxKeyCount = objects.archive().getPorts().limits().segmentKeyCount();
        long endPage = maxEndPage;
        var keys = new BucketIndex.KeyCollector();
        RecordCursor cursor = new RecordCursor(history, keyHashPredictor);
        cursor.seekToPage(firstPage);
        while (cursor.getNextFrameOffset() < Pages.getStartOffset(endPage) && cursor.moveToNext()) {
            if (cursor.isIndexed()) {
                keys.addKey(cursor.readRecord().keyHash(), cursor.getOffset());
            }
            if (keys.countKeys() >= maxKeyCount) {
                endPage = Math.min(endPage, Pages.getPage(cursor.getNextFrameOffset()) + 1);
            }
        }
        var segment = new ArchivedRange(location, epoch, version, 0, firstPage, endPage, endMillis, keys.countKeys());
        uploadPages(history.files(), segment);
        BucketIndex index = objects.openIndex(segment);
        for (int part = 0; part < index.getPartCount(); part++) {
            uploadUnits(objects.formatIndexKey(segment, part), index.encodePart(part, keys), BucketIndex.BLOCK_BYTES);
        }
        return segment;
    }

    private void uploadPages(SegmentFiles files, ArchivedRange segment) throws IOException {
        long size = (segment.endPage() - segment.firstPage()) * Pages.PAGE_BYTES;
        getStore().putObject(objects.formatPagesKey(segment), size, () -> openPages(files, segment));
        objects.verifyPages(segment);
        objects.archive().recordUpload(size);
    }

    @SuppressWarnings("JdkObsolete") // SequenceInputStream takes no Iterator.
    private static InputStream openPages(SegmentFiles files, ArchivedRange segment) {
        return new SequenceInputStream(new Enumeration<InputStream>() {
            private long nextPage = segment.firstPage();

            @Override
            public boolean hasMoreElements() {
                return nextPage < segment.endPage();
            }

            @Override
            public InputStream nextElement() {
                byte[] pages = files.readVerifiedPages(nextPage, ShardObjects.countPagesToRead(segment, nextPage));
                nextPage += pages.length / Pages.PAGE_BYTES;
                return new ByteArrayInputStream(pages);
            }
        });
    }

    /** Writes the next part of the index of {@code merge}, and returns the catalog that records it. */
    ArchiveCatalog continueMerge(ArchiveCatalog catalog, ArchiveCatalog.Merge merge) throws IOException {
        ArchivedRange parent = merge.parent();
        List<ArchivedRange> children = catalog.listChildren(parent);
        BucketIndex index = objects.openIndex(parent);
        int part = merge.writtenPartCount();
        byte[] blocks =
                index.mergePart(part, children.stream().map(objects::openIndex).toList());
        uploadUnits(objects.formatIndexKey(parent, part), blocks, BucketIndex.BLOCK_BYTES);
        if (part + 1 < index.getPartCount()) {
            return catalog.withMerge(new ArchiveCatalog.Merge(parent, part + 1));
        }
        ByteWriter content = new ByteWriter();
        content.writeList(children, ArchivedRange::writeTo);
        content.writeInt(0);
        uploadUnits(objects.formatChildrenKey(parent), content.toByteArray(), content.size());
        return catalog.completeMerge(parent);
    }

    /** Puts a checksum in the last bytes of each unit of {@code content}, and uploads it. */
    private void uploadUnits(String key, byte[] content, int unitBytes) throws IOException {
        for (int unit = 0; unit < content.length / unitBytes; unit++) {
            Checksums.putTrailer(Checksums.deriveSalt(key) + unit, content, unit * unitBytes, unitBytes);
        }
        getStore().putObject(key, content);
        try (InputStream stored = getStore().openObject(key)) {
            if (!IOUtils.contentEquals(stored, new ByteArrayInputStream(content))) {
                throw new IOException("archive object %s differs from its upload"
                        .formatted(getStore().formatUrl(key)));
            }
        }
        objects.archive().recordUpload(content.length);
    }

    private ObjectStore getStore() throws IOException {
        return objects.archive().getPorts().stores().getStore(location.url());
    }
}
