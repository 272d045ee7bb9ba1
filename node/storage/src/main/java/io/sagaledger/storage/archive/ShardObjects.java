package io.sagaledger.storage.archive;

import io.sagaledger.archive.ObjectDamagedException;
import io.sagaledger.archive.ObjectNotFoundException;
import io.sagaledger.archive.ObjectStore;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.storage.NodeStorage;
import io.sagaledger.storage.file.Checksums;
import io.sagaledger.storage.file.Directory;
import io.sagaledger.storage.history.ArchiveCatalog;
import io.sagaledger.storage.history.ArchiveException;
import io.sagaledger.storage.history.ArchiveLocation;
import io.sagaledger.storage.history.ArchivedRange;
import io.sagaledger.storage.history.PageBuffer;
import io.sagaledger.storage.history.Pages;
import io.sagaledger.storage.index.BucketIndex;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Names, reads, verifies and deletes the archived objects of one shard. Thread-safe. Reads block, and throw {@link ArchiveException}.
 *
 * @param currentUrl is tried before the URL to which an object was written, so that the operator can move an archive
 * @param locations are tried last, because an archive to which objects were moved can become a former one
 * @param monitored whether a failed read lowers the node's access to the archive
 */
record ShardObjects(
        NodeArchive archive,
        int shard,
        @Nullable String currentUrl,
        List<ArchiveLocation> locations,
        boolean monitored) {

    private static final int PAGES_PER_READ = 1024;

    ShardObjects(NodeArchive archive, int shard, @Nullable String currentUrl) {
        this(archive, shard, currentUrl, List.of(), true);
    }

    ShardObjects withLocations(ArchiveCatalog catalog) {
        return new ShardObjects(archive, shard, currentUrl, catalog.locations(), monitored);
    }

    ShardObjects withoutMonitoring() {
        return new ShardObjects(archive, shard, currentUrl, locations, false);
    }

    /** Keys sort by the end page that follows this prefix, which is their order of expiry. */
    static String formatPrefix(String clusterId, int shard) {
        return clusterId + "/history/" + shard + "/";
    }

    static String formatPrefix(String clusterId, int shard, long endPage) {
        return formatPrefix(clusterId, shard) + String.format(Locale.ROOT, "%015d", endPage);
    }

    String formatPagesKey(ArchivedRange segment) {
        return formatKey(segment, "pages");
    }

    String formatIndexKey(ArchivedRange range, int part) {
        return formatKey(range, "index-" + part);
    }

    String formatChildrenKey(ArchivedRange parent) {
        return formatKey(parent, "children");
    }

    private String formatKey(ArchivedRange range, String extension) {
        return formatPrefix(range.location().clusterId(), shard, range.endPage()) + "-" + range.firstPage() + "-"
                + range.tier() + "-" + range.epoch() + "-" + range.version() + "." + extension;
    }

    /** Returns the element of {@code ranges} to which {@code page} belongs. */
    static ArchivedRange selectRange(List<ArchivedRange> ranges, long page) {
        return ranges.reversed().stream()
                .filter(range -> range.firstPage() <= page)
                .findFirst()
                .orElseThrow(() -> new ArchiveException(
                        "history page=%d has expired from the archive".formatted(page), false, null));
    }

    ArchivedRange findSegment(ArchiveCatalog catalog, long page) {
        ArchivedRange range = selectRange(catalog.roots(), page);
        while (range.tier() > 0) {
            range = selectRange(getChildren(range), page);
        }
        return range;
    }

    List<ArchivedRange> getChildren(ArchivedRange parent) {
        String key = formatChildrenKey(parent);
        List<ArchivedRange> children = archive.findCachedChildren(key);
        if (children == null) {
            children = readChildren(parent);
        }
        archive.cacheChildren(key, children);
        return children;
    }

    List<ArchivedRange> readChildren(ArchivedRange parent) {
        String key = formatChildrenKey(parent);
        byte[] content = readVerified(
                parent,
                key,
                store -> store.readObject(key),
                bytes -> Checksums.hasValidTrailer(Checksums.deriveSalt(key), bytes, 0, bytes.length));
        try {
            List<ArchivedRange> children = new ByteReader(content).readList(ArchivedRange::readFrom);
            if (children.stream().anyMatch(child -> child.tier() != parent.tier() - 1)) {
                throw new MalformedDataException("a child is not one tier below tier=" + parent.tier());
            }
            return children;
        } catch (MalformedDataException cause) {
            throw createDamagedObjectError(key, cause);
        }
    }

    PageBuffer readPages(ArchivedRange segment, long firstPage, int pageCount) {
        // Pages keep the checksums of the cluster that wrote them.
        long salt = Directory.computeSalt(
                        NodeStorage.getShardPath(shard), segment.location().clusterId())
                + segment.firstPage();
        return new PageBuffer(
                firstPage,
                readUnits(
                        segment,
                        formatPagesKey(segment),
                        salt,
                        Pages.PAGE_BYTES,
                        firstPage - segment.firstPage(),
                        pageCount));
    }

    void verifyPages(ArchivedRange segment) {
        for (long page = segment.firstPage(); page < segment.endPage(); page += PAGES_PER_READ) {
            readPages(segment, page, countPagesToRead(segment, page));
        }
    }

    void verifyIndex(ArchivedRange range) {
        BucketIndex index = openIndex(range);
        index.verifyBuckets(0, index.getBucketCount());
    }

    static int countPagesToRead(ArchivedRange segment, long page) {
        return (int) Math.min(PAGES_PER_READ, segment.endPage() - page);
    }

    BucketIndex openIndex(ArchivedRange range) {
        return new BucketIndex(range, new BucketIndex.BlockSource() {
            @Override
            public byte[] readBlocks(int part, int firstBlock, int blockCount) {
                String key = formatIndexKey(range, part);
                return readUnits(
                        range, key, Checksums.deriveSalt(key), BucketIndex.BLOCK_BYTES, firstBlock, blockCount);
            }

            @Override
            public RuntimeException createDamageError(int part, MalformedDataException cause) {
                return createDamagedObjectError(formatIndexKey(range, part), cause);
            }
        });
    }

    /** Throws unless this node can read the end of the segment of {@code page}, its ancestors, and a sample of its root's index. Returns the segment. */
    ArchivedRange checkSegment(ArchiveCatalog catalog, long page) {
        openIndex(selectRange(catalog.roots(), page)).findOffsets(page);
        return checkSegmentEnd(catalog, page);
    }

    /** Like {@link #checkSegment}, but as in a lookup, the child's index replaces a lost one of a parent, which no upload restores any more. */
    ArchivedRange checkReleasedSegment(ArchiveCatalog catalog, long page) {
        checkIndex(selectRange(catalog.roots(), page), page);
        return checkSegmentEnd(catalog, page);
    }

    private void checkIndex(ArchivedRange range, long page) {
        try {
            openIndex(range).findOffsets(page);
        } catch (ArchiveException error) {
            if (!error.isObjectLost() || range.tier() == 0) {
                throw error;
            }
            checkIndex(selectRange(getChildren(range), page), page);
        }
    }

    private ArchivedRange checkSegmentEnd(ArchiveCatalog catalog, long page) {
        ArchivedRange range = selectRange(catalog.roots(), page);
        while (range.tier() > 0) {
            range = selectRange(readChildren(range), page);
        }
        readLastPage(range);
        return range;
    }

    /** Throws unless the pages from {@code firstPage} to before {@code endPage} have objects. It reads only those that the current store does not list. */
    void checkSegmentsExist(ArchiveCatalog catalog, long firstPage, long endPage) {
        findUnlistedSegments(catalog, firstPage, endPage).forEach(this::readLastPage);
    }

    /** Like {@link #checkSegmentsExist}, but reads from every segment, because a listing does not show which key an object has. */
    void checkSegmentsReadable(ArchiveCatalog catalog, long firstPage, long endPage) {
        long page = firstPage;
        while (page < endPage) {
            ArchivedRange segment = findSegment(catalog, page);
            readLastPage(segment);
            page = segment.endPage();
        }
    }

    private void readLastPage(ArchivedRange segment) {
        readPages(segment, segment.endPage() - 1, 1);
    }

    /** Returns the segments from {@code firstPage} to before {@code endPage} that the current store does not list. */
    List<ArchivedRange> findUnlistedSegments(ArchiveCatalog catalog, long firstPage, long endPage) {
        List<ArchivedRange> unlistedSegments = new ArrayList<>();
        Map<String, Set<String>> keysByCluster = new HashMap<>();
        long page = firstPage;
        while (page < endPage) {
            ArchivedRange segment = findSegment(catalog, page);
            Set<String> keys =
                    keysByCluster.computeIfAbsent(segment.location().clusterId(), _ -> listKeysFrom(segment));
            if (!keys.contains(formatPagesKey(segment))) {
                unlistedSegments.add(segment);
            }
            page = segment.endPage();
        }
        return unlistedSegments;
    }

    private Set<String> listKeysFrom(ArchivedRange segment) {
        if (currentUrl == null) {
            return Set.of();
        }
        String prefix = formatPrefix(segment.location().clusterId(), shard);
        String afterKey = formatPrefix(segment.location().clusterId(), shard, segment.endPage());
        try {
            return archive
                    .getPorts()
                    .stores()
                    .getStore(currentUrl)
                    .listObjects(prefix, afterKey, Integer.MAX_VALUE)
                    .stream()
                    .map(ObjectStore.ObjectSummary::key)
                    .collect(Collectors.toSet());
        } catch (IOException cause) {
            throw new ArchiveException("the archive objects in %s cannot be listed".formatted(prefix), false, cause);
        }
    }

    /**
     * Returns the end page of the leading segments that are skipped, or 0. A skipped parent stands for all of its segments.
     *
     * @param deletedPage a parent that ends at or before it is not read
     */
    long skipRanges(List<ArchivedRange> ranges, Predicate<ArchivedRange> isSkipped, long deletedPage) {
        long page = 0;
        for (ArchivedRange range : ranges) {
            if (!isSkipped.test(range)) {
                return range.tier() == 0 || range.endPage() <= deletedPage
                        ? page
                        : Math.max(page, skipRanges(getChildren(range), isSkipped, deletedPage));
            }
            page = range.endPage();
        }
        return page;
    }

    /** Reads from an object whose unit {@code n} ends with a checksum under {@code salt + n}. */
    private byte[] readUnits(ArchivedRange range, String key, long salt, int unitBytes, long firstUnit, int unitCount) {
        int length = unitCount * unitBytes;
        return readVerified(
                range,
                key,
                store -> store.readRange(key, firstUnit * unitBytes, length),
                bytes -> bytes.length == length
                        && IntStream.range(0, unitCount)
                                .allMatch(unit -> Checksums.hasValidTrailer(
                                        salt + firstUnit + unit, bytes, unit * unitBytes, unitBytes)));
    }

    @FunctionalInterface
    private interface ObjectRead {
        byte[] readFrom(ObjectStore store) throws IOException;
    }

    private byte[] readVerified(ArchivedRange range, String key, ObjectRead read, Predicate<byte[]> isValid) {
        String originalUrl = range.location().url();
        Map<String, ArchiveException> errorsByUrl = new HashMap<>();
        for (String url : archive.sortFailingUrlsLast(listUrls(originalUrl))) {
            try {
                byte[] bytes = readFromStore(url, key, read, isValid);
                archive.recordRead(url, true);
                return bytes;
            } catch (ArchiveException error) {
                archive.recordRead(url, error.isObjectLost());
                errorsByUrl.put(url, error);
            }
        }
        // The current archive can have the copy of an object that a retired one lacks, so its outage proves no loss.
        ArchiveException currentError = errorsByUrl.get(currentUrl);
        boolean lossUnproven =
                Objects.requireNonNull(errorsByUrl.get(originalUrl)).isObjectLost()
                        && currentError != null
                        && !currentError.isObjectLost();
        ArchiveException error = Objects.requireNonNull(errorsByUrl.remove(lossUnproven ? currentUrl : originalUrl));
        errorsByUrl.values().forEach(error::addSuppressed);
        throw error;
    }

    private List<String> listUrls(String originalUrl) {
        return Stream.concat(
                        Stream.concat(Stream.ofNullable(currentUrl), Stream.of(originalUrl)),
                        locations.reversed().stream().map(ArchiveLocation::url))
                .distinct()
                .toList();
    }

    private byte[] readFromStore(String url, String key, ObjectRead read, Predicate<byte[]> isValid) {
        try {
            ArchivePorts.StoreProvider stores = archive.getPorts().stores();
            byte[] bytes = read.readFrom(monitored ? stores.getStore(url) : stores.getUnmonitoredStore(url));
            if (!isValid.test(bytes)) {
                throw createDamagedObjectError(key, null);
            }
            return bytes;
        } catch (ObjectDamagedException cause) {
            throw createDamagedObjectError(key, cause);
        } catch (ObjectNotFoundException cause) {
            throw new ArchiveException("archive object %s is missing".formatted(key), true, cause);
        } catch (IOException cause) {
            throw new ArchiveException("archive object %s cannot be read".formatted(key), false, cause);
        }
    }

    HistoryDeletion openDeletion(String url, String clusterId) throws IOException {
        return new HistoryDeletion(archive.getPorts().stores().getStore(url), clusterId, shard);
    }

    private static ArchiveException createDamagedObjectError(String key, @Nullable Exception cause) {
        return new ArchiveException("archive object %s is damaged".formatted(key), true, cause);
    }
}
