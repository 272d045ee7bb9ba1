package io.sagaledger.gateway.json;

import java.io.IOException;

/** The status and JSON body with which an operation ends, as a single response or as a line of a batch. */
@FunctionalInterface
public interface Result {
    default int getStatus() {
        return 200;
    }

    /** Writes one JSON object. {@code includeSteps} applies to transfers. */
    void writeBody(JsonOutput output, boolean includeSteps) throws IOException;
}
