package io.sagaledger.consensus;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Node ids: {@code indexInSite * SITE_COUNT + site}, both from 0. The text form counts from 1, as in "s1n1". */
public final class NodeIds {
    public static final int SITE_COUNT = 5;
    public static final int QUORUM_SIZE = 3;

    /** Stands for an unknown node or site. */
    public static final int NONE = -1;

    private static final Pattern TEXT_FORM = Pattern.compile("s([1-5])n([1-9][0-9]{0,3})");

    private NodeIds() {}

    public static int of(int site, int indexInSite) {
        return indexInSite * SITE_COUNT + site;
    }

    public static int getSite(int id) {
        return id % SITE_COUNT;
    }

    public static int getIndexInSite(int id) {
        return id / SITE_COUNT;
    }

    public static String format(int id) {
        return formatSite(getSite(id)) + "n" + (getIndexInSite(id) + 1);
    }

    public static String formatSite(int site) {
        return "s" + (site + 1);
    }

    public static int parse(String text) {
        Matcher matcher = TEXT_FORM.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("node id '%s' does not match s<1-5>n<1-9999>".formatted(text));
        }
        return of(Integer.parseInt(matcher.group(1)) - 1, Integer.parseInt(matcher.group(2)) - 1);
    }
}
