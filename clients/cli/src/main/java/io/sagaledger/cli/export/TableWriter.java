package io.sagaledger.cli.export;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** Writes one file from several threads, each of which encodes its own rows. */
interface TableWriter<R> extends Closeable {
    /** The rows of one thread, which keep their order in the file. */
    interface Sink<R> {
        void writeRows(List<R> rows) throws IOException;

        /** Writes the buffered rows. */
        default void flushRows() throws IOException {}
    }

    Sink<R> createSink();

    /** Completes the file after every sink has been flushed. */
    default void finishFile() throws IOException {}
}
