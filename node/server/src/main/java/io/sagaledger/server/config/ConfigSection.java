package io.sagaledger.server.config;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;

/** One YAML mapping. It records which keys were read, so that the remaining ones can be reported as unknown. */
final class ConfigSection {
    private final String path;
    private final ObjectNode mapping;
    private final Set<String> knownKeys = new TreeSet<>();

    private ConfigSection(String path, ObjectNode mapping) {
        this.path = path;
        this.mapping = mapping;
    }

    /** Applies {@code parser} to the mapping at {@code path}, which is empty for the root, and rejects keys it did not read. */
    static <T> T parseMapping(String path, JsonNode mapping, Function<ConfigSection, T> parser) {
        if (!(mapping instanceof ObjectNode object)) {
            throw new ConfigException((path.isEmpty() ? "the file" : path) + " must be a YAML mapping");
        }
        ConfigSection section = new ConfigSection(path, object);
        T result = parser.apply(section);
        mapping.fieldNames().forEachRemaining(section::checkKnownKey);
        return result;
    }

    ObjectNode getMapping() {
        return mapping;
    }

    boolean hasKey(String key) {
        knownKeys.add(key);
        return mapping.has(key);
    }

    String getString(String key) {
        JsonNode value = getValue(key);
        if (!value.isTextual() || value.textValue().isBlank()) {
            throw createError(key, "must be a non-empty string");
        }
        return value.textValue();
    }

    String getString(String key, String defaultValue) {
        return hasKey(key) ? getString(key) : defaultValue;
    }

    /** Omits the value from the error message, because a secret may have been pasted by mistake. */
    String getMatchingString(String key, String regex) {
        String value = getString(key);
        if (!value.matches(regex)) {
            throw new ConfigException("%s must match %s".formatted(qualifyKey(key), regex));
        }
        return value;
    }

    int getInt(String key, int minimum, int maximum) {
        JsonNode value = getValue(key);
        if (!value.isInt() || value.intValue() < minimum || value.intValue() > maximum) {
            throw createError(key, "must be an integer from %d to %d".formatted(minimum, maximum));
        }
        return value.intValue();
    }

    int getInt(String key, int minimum, int maximum, long defaultValue) {
        return hasKey(key) ? getInt(key, minimum, maximum) : Math.toIntExact(defaultValue);
    }

    int getPositiveInt(String key, long defaultValue) {
        return getInt(key, 1, Integer.MAX_VALUE, defaultValue);
    }

    List<Long> getLongs(String key, int expectedCount) {
        JsonNode list = getValue(key);
        if (!list.isArray()
                || list.size() != expectedCount
                || !list.valueStream().allMatch(value -> value.isInt() || value.isLong())) {
            throw createError(key, "must be a list of %d integers".formatted(expectedCount));
        }
        return list.valueStream().map(JsonNode::longValue).toList();
    }

    /** Parses a nested mapping; an absent one is treated as empty. */
    <T> T getSection(String key, Function<ConfigSection, T> parser) {
        return parseMapping(
                qualifyKey(key), hasKey(key) ? getValue(key) : JsonNodeFactory.instance.objectNode(), parser);
    }

    <T> List<T> getSections(String key, Function<ConfigSection, T> parser) {
        JsonNode list = getValue(key);
        if (!list.isArray()) {
            throw createError(key, "must be a list");
        }
        return IntStream.range(0, list.size())
                .mapToObj(index -> parseMapping("%s[%d]".formatted(qualifyKey(key), index), list.get(index), parser))
                .toList();
    }

    boolean getBoolean(String key, boolean defaultValue) {
        if (hasKey(key) && !getValue(key).isBoolean()) {
            throw createError(key, "must be true or false");
        }
        return mapping.path(key).asBoolean(defaultValue);
    }

    boolean isFalse(String key) {
        return hasKey(key) && getValue(key).equals(BooleanNode.FALSE);
    }

    ConfigException createError(String key, String requirement) {
        return new ConfigException("%s=%s %s".formatted(qualifyKey(key), mapping.get(key), requirement));
    }

    private JsonNode getValue(String key) {
        if (!hasKey(key)) {
            throw new ConfigException(qualifyKey(key) + " is required");
        }
        return mapping.get(key);
    }

    private void checkKnownKey(String key) {
        if (!knownKeys.contains(key)) {
            throw new ConfigException("unknown key %s; expected one of %s".formatted(qualifyKey(key), knownKeys));
        }
    }

    private String qualifyKey(String key) {
        return path.isEmpty() ? key : path + "." + key;
    }
}
