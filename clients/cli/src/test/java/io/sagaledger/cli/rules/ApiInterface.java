package io.sagaledger.cli.rules;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.devcluster.ClusterFile;

/** The ways in which a user reaches an operation. Each translates a batch line into its own form. */
enum ApiInterface {
    HTTP,
    BATCH,
    JAVA_CLIENT,
    COMMAND_LINE;

    /** Returns the result or the problem. */
    JsonNode executeLine(ClusterFile cluster, String token, ObjectNode line) throws Exception {
        return switch (this) {
            case HTTP -> HttpAdapter.sendSingleRequest(cluster, token, line);
            case BATCH -> HttpAdapter.sendBatchLine(cluster, token, line);
            case JAVA_CLIENT -> JavaClientAdapter.callMethod(cluster, token, line);
            case COMMAND_LINE -> CommandLineAdapter.runCommand(cluster, token, line);
        };
    }
}
