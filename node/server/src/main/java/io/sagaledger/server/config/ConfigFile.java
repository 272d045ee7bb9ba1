package io.sagaledger.server.config;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.model.Retention;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.server.config.ConfigBinder.Format;
import io.sagaledger.server.config.ConfigBinder.Range;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys of the configuration file and their valid values, as docs/configuration.md describes them. An absent key is null.
 *
 * @param tls a boolean or a {@link Tls}
 */
record ConfigFile(
        @JsonProperty(required = true) @Format(regex = CLUSTER_ID_REGEX)
        String clusterId,

        @JsonProperty(required = true) @Format(regex = "[0-9a-f]{16}")
        String keyHashSeed,

        @JsonProperty(required = true) @Range(min = 1, max = ClusterIdentity.MAX_SHARDS)
        Integer shards,

        @JsonProperty(required = true) @Range(min = 1, max = ClusterIdentity.MAX_NODES_PER_SITE)
        Integer initialNodesPerSite,

        @Range(min = FeatureLevel.LEVEL_2) @Nullable Integer initialFeatureLevel,
        @Nullable RestoredFrom restoredFrom,

        @Range(min = 1, max = ClusterIdentity.MAX_WORKERS) @Nullable
        Integer workerThreads,

        @JsonProperty(required = true) @Format(regex = "[0-9a-f]{64}")
        String operatorTokenHash,

        @JsonProperty(required = true) List<Node> nodes,

        @Format(regex = PATH_REGEX, description = PATH_DESCRIPTION) @Nullable
        String nodeDirectory,

        @Format(regex = PATH_REGEX, description = PATH_DESCRIPTION) @Nullable
        String dataDirectory,

        @Format(regex = PATH_REGEX, description = PATH_DESCRIPTION) @Nullable
        String witnessDirectory,

        @Format(regex = PATH_REGEX, description = PATH_DESCRIPTION) @Nullable
        String diskWitnessDirectory,

        @Range(min = Retention.HOURS_PER_DAY) @Nullable Integer retentionHours,
        @Range(min = 0) @Nullable Integer rereplicationDelayS,

        @Format(regex = "[A-Za-z0-9.-]+:[0-9]{1,5}", description = "host:port") @Nullable
        String peerProxy,

        @Nullable Boolean peerProxyWithinSite,

        @Format(regex = "any|loopback", description = "any or loopback") @Nullable
        String approvalHosts,

        @Format(regex = PATH_REGEX, description = PATH_DESCRIPTION) @Nullable
        String archiveKeyFile,

        @Range(min = 1, max = 3_600) @Nullable Integer backupIntervalS,
        @Range(min = 1, max = 36_500) @Nullable Integer backupDays,
        @Nullable String readOnlyArchiveUrl,
        @Nullable JsonNode tls,
        Limits limits,
        TuningKeys tuning) {
    private static final String CLUSTER_ID_REGEX = "[0-9a-z-]{1,64}";
    private static final int MAX_INTERVAL_MICROS = 20_000;

    /** Nothing expands a home directory or a variable. A pasted key must not reach the error about a missing file. */
    private static final String PATH_REGEX = "(?![~$]|-----|\\p{XDigit}{64}$)\\P{Cntrl}+";

    private static final String PATH_DESCRIPTION =
            "a path that does not start with ~ or $, and not the content of a file";

    record RestoredFrom(
            @JsonProperty(required = true) @Format(regex = CLUSTER_ID_REGEX)
            String clusterId,

            @JsonProperty(required = true) @Range(min = 0, max = Long.MAX_VALUE)
            List<Long> historyEndOffsets) {}

    record Node(
            @JsonProperty(required = true) @Format(regex = "s[1-5]n[1-9][0-9]{0,2}")
            String id,

            @JsonProperty(required = true) @Format(regex = NodeAddress.HOST_REGEX)
            String host,

            @Nullable String listenHost,

            @JsonProperty(required = true) @Range(min = 1, max = NodeAddress.MAX_PORT)
            Integer apiPort,

            @JsonProperty(required = true) @Range(min = 1, max = NodeAddress.MAX_PORT)
            Integer peerPort) {}

    record Tls(
            @Format(regex = PATH_REGEX, description = PATH_DESCRIPTION) @Nullable
            String caCertificate,

            @Format(regex = PATH_REGEX, description = PATH_DESCRIPTION) @Nullable
            String certificate,

            @Format(regex = PATH_REGEX, description = PATH_DESCRIPTION) @Nullable
            String privateKey,

            @Format(regex = PATH_REGEX, description = PATH_DESCRIPTION) @Nullable
            String apiCertificate,

            @Format(regex = PATH_REGEX, description = PATH_DESCRIPTION) @Nullable
            String apiPrivateKey) {
        static final Tls EMPTY = new Tls(null, null, null, null, null);
    }

    record Limits(
            @Nullable Integer maxBodyBytes,
            @Nullable Integer maxLineBytes,
            @Nullable Integer maxConnections,
            @Nullable Integer idleTimeoutMs,
            @Nullable Integer maxOutstandingOperations,
            @Nullable Integer participantOperationsPerS,
            @Nullable Integer participantAliasLookupsPerS) {}

    record TuningKeys(
            @Range(min = 1, max = 64) @Nullable Integer apiThreads,

            @Range(min = 0, max = MAX_INTERVAL_MICROS) @Nullable
            Integer batchIntervalUs,

            @Range(min = 0, max = MAX_INTERVAL_MICROS) @Nullable
            Integer entryIntervalUs,

            @Nullable Integer checkpointLogBytes,
            @Nullable Integer maxInFlightSagasPerShard,
            @Nullable Integer auditIntervalS,
            @Nullable Integer localHistoryS) {}

    static ConfigFile readFrom(Path file) throws IOException {
        ObjectNode root = YamlTree.parseMapping(Files.readString(file));
        // A section whose keys are all commented out has their defaults.
        for (String section : List.of("limits", "tuning")) {
            if (!root.has(section) || "".equals(root.get(section).textValue())) {
                root.putObject(section);
            }
        }
        return ConfigBinder.bindTree("", root, ConfigFile.class);
    }

    /** Returns the TLS files, or null if TLS is off. Without the key, that depends on {@code enabledByDefault}. */
    @Nullable
    Tls findTls(boolean enabledByDefault) {
        if (tls != null && tls.isContainerNode()) {
            return ConfigBinder.bindTree("tls", tls, Tls.class);
        }
        boolean enabled = tls == null
                ? enabledByDefault
                : tls.asText().isEmpty() || ConfigBinder.bindTree("tls", tls, Boolean.class);
        return enabled ? Tls.EMPTY : null;
    }
}
