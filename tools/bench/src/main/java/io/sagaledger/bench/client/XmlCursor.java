package io.sagaledger.bench.client;

/** Reads values in document order from a range of the XML that a node writes, which has no prefixes and no white space between elements. */
public final class XmlCursor {
    private final String xml;
    private final int end;
    private int position;

    public XmlCursor(String xml, int start, int end) {
        this.xml = xml;
        this.end = end;
        position = start;
    }

    /** Returns the text after the next {@code startTag} and advances to it, or returns an empty string if there is none. */
    public String readText(String startTag) {
        int tagIndex = xml.indexOf(startTag, position, end);
        if (tagIndex < 0) {
            return "";
        }
        int textStart = tagIndex + startTag.length();
        position = xml.indexOf('<', textStart);
        return xml.substring(textStart, position);
    }
}
