package io.sagaledger.cli.rules;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.devcluster.ClusterFile;

/** The ways in which a user reaches an operation. Each translates a batch line into its own form. */
enum ApiInterface {
    HTTP(HttpAdapter::sendSingleRequest),
    BATCH(HttpAdapter::sendBatchLine),
    JAVA_CLIENT(JavaClientAdapter::callMethod),
    COMMAND_LINE(CommandLineAdapter::runCommand);

    /** Returns the result or the problem. */
    interface Adapter {
        JsonNode executeLine(ClusterFile cluster, String token, ObjectNode line) throws Exception;
    }

    final Adapter adapter;

    ApiInterface(Adapter adapter) {
        this.adapter = adapter;
    }
}
