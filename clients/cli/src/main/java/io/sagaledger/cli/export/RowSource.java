package io.sagaledger.cli.export;

import java.io.IOException;

/** Reads the rows of an export. */
interface RowSource<R> {
    @FunctionalInterface
    interface TruncationPolicy {
        /** Is called for each page, which is {@code truncated} if a part of the range may have been deleted. */
        void checkTruncation(boolean truncated) throws IOException;
    }

    void copyRows(TableWriter<R> writer, Progress progress) throws IOException, InterruptedException;
}
