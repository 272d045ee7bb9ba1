package io.sagaledger.storage.archive;

import io.sagaledger.archive.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Deletes the expired objects of one cluster's shard, except those that a restored cluster has pinned. Methods block.
 *
 * <p>A deletion records its page and then reads the pins. A restore writes its pin and then reads that page. So either the deletion spares
 * the objects, or the restored cluster does not refer to them.
 */
record HistoryDeletion(ObjectStore store, String clusterId, int shard) {
    private static final int KEYS_PER_LISTING = 1000;
    private static final Pattern MARKER_KEY = Pattern.compile(".*/([0-9]{1,18})(?:-until-([0-9]{1,18}))?");

    /** Keeps the objects that end at or before {@code endPage} until {@code expiryMillis}, which is {@link Long#MAX_VALUE} for ever. */
    void pinObjects(long endPage, long expiryMillis) throws IOException {
        String suffix = expiryMillis == Long.MAX_VALUE ? "" : "-until-" + expiryMillis;
        store.putObject(formatMarkerPrefix("pins") + endPage + suffix, new byte[0]);
    }

    /** Returns the page before which the cluster may have deleted objects. */
    long readExpiredPage() throws IOException {
        return findMaxPage(listMarkers("expired"), 0);
    }

    /** Deletes the unpinned objects that end at or before {@code page}, including uploads that were never logged. */
    void deleteObjectsBefore(long page, long nowMillis) throws IOException {
        if (listKeysUpTo(ShardObjects.formatPrefix(clusterId, shard), page).stream()
                .noneMatch(HistoryKeys::isObjectKey)) {
            return;
        }
        recordExpiredPage(page);
        long pinnedPage = findMaxPage(listMarkers("pins"), nowMillis);
        List<String> keys = listKeysUpTo(ShardObjects.formatPrefix(clusterId, shard, pinnedPage + 1), page);
        while (!keys.isEmpty()) {
            deleteObjects(keys);
            keys = keys.size() < KEYS_PER_LISTING ? List.of() : listKeysUpTo(keys.getLast(), page);
        }
    }

    /** The page is in the key, so that a former owner cannot lower it. */
    private void recordExpiredPage(long page) throws IOException {
        List<String> markers = listMarkers("expired");
        if (findMaxPage(markers, 0) < page) {
            store.putObject(formatMarkerPrefix("expired") + page, new byte[0]);
            deleteObjects(markers);
        }
    }

    private void deleteObjects(List<String> keys) throws IOException {
        for (String key : keys) {
            if (HistoryKeys.isObjectKey(key)) {
                store.deleteObject(key);
            }
        }
    }

    /** Returns one page, which can have foreign objects. */
    private List<String> listKeysUpTo(String afterKey, long maxEndPage) throws IOException {
        String endKey = ShardObjects.formatPrefix(clusterId, shard, maxEndPage + 1);
        return store.listObjects(ShardObjects.formatPrefix(clusterId, shard), afterKey, KEYS_PER_LISTING).stream()
                .map(ObjectStore.ObjectSummary::key)
                .filter(key -> key.compareTo(endKey) < 0)
                .toList();
    }

    private List<String> listMarkers(String kind) throws IOException {
        return store.listObjects(formatMarkerPrefix(kind)).stream()
                .map(ObjectStore.ObjectSummary::key)
                .toList();
    }

    private static long findMaxPage(List<String> markers, long nowMillis) {
        return markers.stream()
                .map(MARKER_KEY::matcher)
                .filter(Matcher::matches)
                .filter(marker -> marker.group(2) == null || Long.parseLong(marker.group(2)) > nowMillis)
                .mapToLong(marker -> Long.parseLong(marker.group(1)))
                .max()
                .orElse(0);
    }

    private String formatMarkerPrefix(String kind) {
        return clusterId + "/" + kind + "/" + shard + "/";
    }
}
