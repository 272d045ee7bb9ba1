package io.sagaledger.storage.history;

/** Thrown when a retained history page is missing, unreadable or fails its checksum. */
public final class DamagedPageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final long page;

    DamagedPageException(long page) {
        super("history page=%d is damaged".formatted(page));
        this.page = page;
    }

    public long getPage() {
        return page;
    }
}
