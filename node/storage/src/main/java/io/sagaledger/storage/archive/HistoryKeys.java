package io.sagaledger.storage.archive;

import java.util.regex.Pattern;

/** Distinguishes the objects that nodes and {@code restore} write below a cluster's id from foreign ones. */
public final class HistoryKeys {
    private static final Pattern MARKER_KEY =
            Pattern.compile("[^/]+/(nodes/[0-9]+|(pins|expired)/[0-9]+/[0-9]{1,18}(-until-[0-9]{1,18})?)");
    private static final Pattern CONTENT_KEY = Pattern.compile(
            "[^/]+/(catalogs/[0-9]+|history/[0-9]+/[0-9]+(-[0-9]+){4}\\.(pages|children|index-[0-9]+))");

    private HistoryKeys() {}

    public static boolean isObjectKey(String key) {
        return isMarkerKey(key) || CONTENT_KEY.matcher(key).matches();
    }

    /** Returns whether {@code key} has the form of an empty object: a node's marker, a pin or an expired page. */
    public static boolean isMarkerKey(String key) {
        return MARKER_KEY.matcher(key).matches();
    }
}
