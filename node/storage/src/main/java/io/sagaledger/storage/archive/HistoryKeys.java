package io.sagaledger.storage.archive;

import io.sagaledger.archive.ObjectStore;
import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Distinguishes the objects that nodes and {@code restore} write below a cluster's id from foreign ones. */
public final class HistoryKeys {
    private static final Pattern MARKER_KEY =
            Pattern.compile("[^/]+/(nodes/[0-9]+|(pins|expired)/[0-9]+/[0-9]{1,18}(-until-[0-9]{1,18})?)");
    private static final Pattern CONTENT_KEY = Pattern.compile(
            "[^/]+/(catalogs/[0-9]+|history/[0-9]+/[0-9]+(-[0-9]+){4}\\.(pages|children|index-[0-9]+))");
    private static final Pattern SEGMENT_KEY = Pattern.compile(
            "(?<clusterId>[^/]+)/history/(?<shard>[0-9]{1,9})/[0-9]+-(?<firstPage>[0-9]{1,18})-0-(?<epoch>[0-9]{1,18})-(?<version>[0-9]{1,18})\\.(pages|index-[0-9]+)");
    /** Keys sort by end page, so a segment's replacement is among the first that end after its first page. */
    private static final int MAX_LISTED_OBJECT_COUNT = 1000;

    private HistoryKeys() {}

    /**
     * Returns whether {@code key} belongs to a segment that its shard has discarded before releasing it. Each upload starts where
     * its catalog ends, so a segment of a later catalog that starts no later shows that. A forced recovery reuses the versions
     * of earlier epochs, and can also undo the discard.
     */
    public static boolean isDiscardedSegment(ObjectStore store, String key) throws IOException {
        Matcher segment = SEGMENT_KEY.matcher(key);
        if (!segment.matches()) {
            return false;
        }
        String clusterId = segment.group("clusterId");
        int shard = Integer.parseInt(segment.group("shard"));
        String startKey = ShardObjects.formatPrefix(clusterId, shard, parseGroup(segment, "firstPage"));
        return store
                .listObjects(ShardObjects.formatPrefix(clusterId, shard), startKey, MAX_LISTED_OBJECT_COUNT)
                .stream()
                .map(object -> SEGMENT_KEY.matcher(object.key()))
                .anyMatch(other -> other.matches()
                        && parseGroup(other, "epoch") >= parseGroup(segment, "epoch")
                        && parseGroup(other, "version") > parseGroup(segment, "version")
                        && parseGroup(other, "firstPage") <= parseGroup(segment, "firstPage"));
    }

    private static long parseGroup(Matcher matcher, String name) {
        return Long.parseLong(matcher.group(name));
    }

    public static boolean isObjectKey(String key) {
        return isMarkerKey(key) || CONTENT_KEY.matcher(key).matches();
    }

    /** Returns whether {@code key} has the form of an empty object: a node's marker, a pin or an expired page. */
    public static boolean isMarkerKey(String key) {
        return MARKER_KEY.matcher(key).matches();
    }
}
