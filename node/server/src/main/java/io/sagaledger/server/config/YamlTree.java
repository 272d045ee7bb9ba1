package io.sagaledger.server.config;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.StringReader;
import java.util.regex.Pattern;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;

/**
 * Parses YAML with its aliases and merge keys, which Jackson's own parser reads as plain strings. Every scalar stays text, and a null is
 * empty text, so that the key's type decides what {@code 030} or {@code no} means.
 */
final class YamlTree {
    /** Exceeds the depth of every valid file, and ends the expansion of an alias that contains itself. */
    private static final int MAX_DEPTH = 4;

    /** Allows every node of the largest cluster to merge a mapping. */
    private static final int MAX_ALIAS_COUNT = 10_000;

    private static final Pattern TEXT_AFTER_NAME = Pattern.compile("(?s)^([A-Za-z_-]{0,40}+).+");

    private YamlTree() {}

    static ObjectNode parseMapping(String text) {
        var options = new LoaderOptions();
        options.setMergeOnCompose(true);
        options.setMaxAliasesForCollections(MAX_ALIAS_COUNT);
        try {
            if (new Yaml(options).compose(new StringReader(text)) instanceof MappingNode root) {
                return (ObjectNode) convertNode(root, "", 0);
            }
        } catch (MarkedYAMLException error) {
            // The parser's own message quotes the lines around the error, which can include key_hash_seed.
            throw new ConfigException("invalid YAML at line=%d: %s"
                    .formatted(error.getProblemMark().getLine() + 1, error.getProblem()));
        } catch (YAMLException error) {
            throw new ConfigException("invalid YAML: " + error.getMessage());
        }
        throw new ConfigException("the file must be a YAML mapping");
    }

    /** Omits what follows the name, because a missing space after a colon makes the value part of the key. */
    static String formatKey(String key) {
        return TEXT_AFTER_NAME.matcher(key).replaceFirst("$1...");
    }

    private static JsonNode convertNode(Node node, String path, int depth) {
        if (!node.getTag().startsWith(Tag.PREFIX)) {
            throw createError(node, path, "has a tag, which is not supported");
        }
        if (depth > MAX_DEPTH) {
            throw createError(node, path, "is nested too deeply");
        }
        return switch (node) {
            case MappingNode mapping -> convertMapping(mapping, path.isEmpty() ? "" : path + ".", depth);
            case SequenceNode sequence -> {
                ArrayNode list = JsonNodeFactory.instance.arrayNode();
                sequence.getValue()
                        .forEach(element -> list.add(convertNode(element, path + "[" + list.size() + "]", depth + 1)));
                yield list;
            }
            default ->
                JsonNodeFactory.instance.textNode(node.getTag().equals(Tag.NULL) ? "" : ((ScalarNode) node).getValue());
        };
    }

    private static ObjectNode convertMapping(MappingNode mapping, String prefix, int depth) {
        ObjectNode object = JsonNodeFactory.instance.objectNode();
        for (NodeTuple entry : mapping.getValue()) {
            if (!(entry.getKeyNode() instanceof ScalarNode key)) {
                throw createError(entry.getKeyNode(), prefix + "?", "has a key that is no name");
            }
            String path = prefix + formatKey(key.getValue());
            if (object.replace(key.getValue(), convertNode(entry.getValueNode(), path, depth + 1)) != null) {
                throw createError(key, path, "is a duplicate key");
            }
        }
        return object;
    }

    private static ConfigException createError(Node node, String path, String problem) {
        return new ConfigException(
                "%s %s, at line=%d".formatted(path, problem, node.getStartMark().getLine() + 1));
    }
}
