package io.sagaledger.server.config;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a configuration file that a backup records. A restore applies every one that does not describe the source
 * cluster's hosts, so a new key is carried without a change here.
 */
public record CarriedSettings(ObjectNode values) {
    private static final String WORKER_THREADS = "worker_threads";
    private static final String RETENTION_HOURS = "retention_hours";
    private static final String TLS = "tls";
    private static final Set<String> GENERATED_TLS_FILES =
            Set.of(TlsFiles.CA_CERTIFICATE_FILE, TlsFiles.CERTIFICATE_FILE, TlsFiles.PRIVATE_KEY_FILE);

    /** The keys that every new cluster gets from {@code init} or from its own field of the manifest. */
    private static final Set<String> IDENTITY_KEYS = Set.of(
            "cluster_id",
            "key_hash_seed",
            "shards",
            "initial_nodes_per_site",
            "initial_feature_level",
            "restored_from",
            "operator_token_hash",
            "nodes",
            "node_directory");

    static CarriedSettings selectFrom(ObjectNode configuration) {
        ObjectNode values = configuration.deepCopy().without(IDENTITY_KEYS);
        if (values.path(TLS).valueStream().map(JsonNode::asText).allMatch(GENERATED_TLS_FILES::contains)) {
            values.remove(TLS);
        }
        return new CarriedSettings(values.removeIf(value -> value.isObject() && value.isEmpty()));
    }

    public static CarriedSettings createEmpty() {
        return new CarriedSettings(JsonNodeFactory.instance.objectNode());
    }

    public int getWorkerCount(int defaultCount) {
        return values.path(WORKER_THREADS).asInt(defaultCount);
    }

    public @Nullable Integer getRetentionHours() {
        return values.has(RETENTION_HOURS) ? values.path(RETENTION_HOURS).asInt() : null;
    }

    /** Returns, as YAML lines, the settings that name paths, files or addresses of the source cluster's hosts. */
    public List<String> formatHostSettings() {
        return values.propertyStream()
                .filter(setting -> isHostKey(setting.getKey()))
                .map(CarriedSettings::formatLine)
                .toList();
    }

    /** Returns the other settings as YAML lines, except the worker count, which every configuration states. */
    List<String> formatPortableSettings() {
        return values.propertyStream()
                .filter(setting ->
                        !isHostKey(setting.getKey()) && !setting.getKey().equals(WORKER_THREADS))
                .map(CarriedSettings::formatLine)
                .toList();
    }

    private static boolean isHostKey(String key) {
        return key.endsWith("_directory") || key.startsWith("peer_proxy") || key.equals(TLS);
    }

    /** JSON is valid YAML. */
    private static String formatLine(Map.Entry<String, JsonNode> setting) {
        return setting.getKey() + ": " + setting.getValue();
    }
}
