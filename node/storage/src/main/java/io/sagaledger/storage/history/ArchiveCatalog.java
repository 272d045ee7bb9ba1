package io.sagaledger.storage.history;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated description of a shard's archived history. Its size is logarithmic in the number of segments.
 *
 * @param version the number of logged updates
 * @param locations those to which the shard has written, oldest first. The operator can have copied an object to any of them.
 * @param roots ordered by first page. A page belongs to the last one that starts at or before it.
 * @param firstMergeablePage earlier roots are never merged, because the index of one is lost
 */
public record ArchiveCatalog(
        long version,
        ArchiveBounds bounds,
        List<ArchiveLocation> locations,
        List<ArchivedRange> roots,
        long firstMergeablePage,
        @Nullable Merge merge) {
    public static final ArchiveCatalog EMPTY =
            new ArchiveCatalog(0, new ArchiveBounds(0, 0, 0, 0), List.of(), List.of(), 0, null);

    /** A higher count stores fewer copies of each key, and makes a lookup read more indexes (journal/tiered-history.md). */
    private static final int CHILD_COUNT = 16;

    /** A future root, of whose index the first {@code writtenPartCount} parts exist. */
    public record Merge(ArchivedRange parent, int writtenPartCount) {}

    public ArchiveCatalog incrementVersion() {
        return new ArchiveCatalog(version + 1, bounds, locations, roots, firstMergeablePage, merge);
    }

    /** Omits the roots outside {@code newBounds}, and cancels a merge of any of them. */
    public ArchiveCatalog withBounds(ArchiveBounds newBounds) {
        List<ArchivedRange> retained = roots.stream()
                .filter(root -> Math.max(root.firstPage(), newBounds.firstPage())
                        < Math.min(root.endPage(), newBounds.endPage()))
                .toList();
        boolean keepsMerge = merge != null && retained.containsAll(listChildren(merge.parent()));
        return new ArchiveCatalog(
                version, newBounds, locations, retained, firstMergeablePage, keepsMerge ? merge : null);
    }

    /** Forgets the segments that all replicas still have, so that they are uploaded again. */
    public ArchiveCatalog discardUnreleasedSegments() {
        return withBounds(bounds.withEndPage(bounds.releasedPage()));
    }

    /** Makes {@code location} the target of uploads, including those of all unreleased segments. */
    public ArchiveCatalog selectLocation(ArchiveLocation location) {
        if (!locations.isEmpty() && locations.getLast().equals(location)) {
            return this;
        }
        List<ArchiveLocation> latest = new ArrayList<>(locations);
        latest.remove(location);
        latest.add(location);

        return new ArchiveCatalog(version, bounds, List.copyOf(latest), roots, firstMergeablePage, null)
                .discardUnreleasedSegments();
    }

    /** Maps the URL of each location, except {@code currentUrl}, to the highest end page of the roots there, or to 0. */
    public Map<String, Long> computeFormerEndPages(String currentUrl) {
        Map<String, Long> endPagesByUrl = new HashMap<>();
        locations.forEach(location -> endPagesByUrl.put(location.url(), 0L));
        roots.forEach(root -> endPagesByUrl.merge(root.location().url(), root.endPage(), Math::max));
        endPagesByUrl.remove(currentUrl);
        return endPagesByUrl;
    }

    public ArchiveCatalog addSegment(ArchivedRange segment) {
        return new ArchiveCatalog(
                version,
                bounds.withEndPage(segment.endPage()),
                locations,
                Stream.concat(roots.stream(), Stream.of(segment)).toList(),
                firstMergeablePage,
                merge);
    }

    /** Returns the merge in progress, or else a new one of the oldest roots that fill a parent, or null. */
    public @Nullable Merge findMerge(long epoch) {
        for (int start = 0; merge == null && start + CHILD_COUNT <= roots.size(); start++) {
            List<ArchivedRange> children = roots.subList(start, start + CHILD_COUNT);
            int tier = children.getFirst().tier();
            if (children.getFirst().firstPage() >= firstMergeablePage
                    && children.stream().allMatch(child -> child.tier() == tier)) {
                var parent = new ArchivedRange(
                        locations.getLast(),
                        epoch,
                        version,
                        tier + 1,
                        children.getFirst().firstPage(),
                        children.stream()
                                .mapToLong(ArchivedRange::endPage)
                                .max()
                                .orElseThrow(),
                        children.stream()
                                .mapToLong(ArchivedRange::endMillis)
                                .max()
                                .orElseThrow(),
                        children.stream().mapToLong(ArchivedRange::keyCount).sum());
                return new Merge(parent, 0);
            }
        }
        return merge;
    }

    /** Returns the roots that the {@code parent} of a merge replaces. */
    public List<ArchivedRange> listChildren(ArchivedRange parent) {
        return roots.stream()
                .filter(root -> root.firstPage() >= parent.firstPage())
                .limit(CHILD_COUNT)
                .toList();
    }

    public ArchiveCatalog withMerge(Merge newMerge) {
        return new ArchiveCatalog(version, bounds, locations, roots, firstMergeablePage, newMerge);
    }

    public ArchiveCatalog abandonMerge(ArchivedRange parent) {
        return new ArchiveCatalog(version, bounds, locations, roots, parent.endPage(), null);
    }

    public ArchiveCatalog completeMerge(ArchivedRange parent) {
        List<ArchivedRange> merged = new ArrayList<>(roots);
        merged.removeAll(listChildren(parent));
        merged.add(parent);
        merged.sort(Comparator.comparingLong(ArchivedRange::firstPage));
        return new ArchiveCatalog(version, bounds, locations, List.copyOf(merged), firstMergeablePage, null);
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(version);
        bounds.writeTo(writer);
        writer.writeList(locations, ArchiveLocation::writeTo);
        writer.writeList(roots, ArchivedRange::writeTo);
        writer.writeVarLong(firstMergeablePage);
        writer.writeNullable(merge, (value, target) -> {
            value.parent().writeTo(target);
            target.writeVarLong(value.writtenPartCount());
        });
    }

    public static ArchiveCatalog readFrom(ByteReader reader) {
        return new ArchiveCatalog(
                reader.readVarLong(),
                ArchiveBounds.readFrom(reader),
                reader.readList(ArchiveLocation::readFrom),
                reader.readList(ArchivedRange::readFrom),
                reader.readVarLong(),
                reader.readNullable(source -> new Merge(ArchivedRange.readFrom(source), source.readVarInt())));
    }
}
