package io.sagaledger.storage.task;

import java.io.IOException;

/** Background work whose failure stops the node. */
@FunctionalInterface
public interface IoTask {
    void run() throws IOException;
}
