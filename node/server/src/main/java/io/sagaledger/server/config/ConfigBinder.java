package io.sagaledger.server.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.deser.ContextualDeserializer;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Binds a {@link YamlTree} to records. An error names the key, and its value only if that is a short number, because any other can be a secret. */
final class ConfigBinder {
    /** The values of an integer key. Without it, they are the positive ones. */
    @Retention(RetentionPolicy.RUNTIME)
    @interface Range {
        long min();

        long max() default Integer.MAX_VALUE;
    }

    /** The values of a string key. Without it, they are all but the blank ones. */
    @Retention(RetentionPolicy.RUNTIME)
    @interface Format {
        String regex();

        /** Completes "must be" in an error, which otherwise shows {@link #regex}. */
        String description() default "";
    }

    private static final String SHORT_NUMBER_REGEX = "[-+]?[0-9_.]{1,12}";

    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .defaultPropertyInclusion(JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, null))
            .addModule(new SimpleModule()
                    .addDeserializer(String.class, new ScalarDeserializer<>(ConfigBinder::parseString))
                    .addDeserializer(Boolean.class, new ScalarDeserializer<>((text, _) -> parseBoolean(text)))
                    .addDeserializer(Long.class, new ScalarDeserializer<>(ConfigBinder::parseInteger))
                    .addDeserializer(
                            Integer.class,
                            new ScalarDeserializer<>(
                                    (text, property) -> Math.toIntExact(parseInteger(text, property)))))
            .build();

    private ConfigBinder() {}

    /** {@code rootPath} is the key of {@code tree}, or empty for the whole file. */
    static <T> T bindTree(String rootPath, JsonNode tree, Class<T> type) {
        try {
            return MAPPER.treeToValue(tree, type);
        } catch (JsonProcessingException error) {
            // Jackson's message can quote a value, so the error is no cause.
            throw new ConfigException(describeError(rootPath, tree, (JsonMappingException) error));
        }
    }

    /** Returns the keys that are set in {@code section}, with typed values. */
    static ObjectNode toTree(Record section) {
        return MAPPER.valueToTree(section);
    }

    private static String describeError(String rootPath, JsonNode tree, JsonMappingException error) {
        var path = new StringBuilder(rootPath);
        JsonNode value = tree;
        for (JsonMappingException.Reference step : error.getPath()) {
            String key = step.getFieldName();
            path.append(
                    key == null ? "[" + step.getIndex() + "]" : (path.isEmpty() ? "" : ".") + YamlTree.formatKey(key));
            value = key == null ? value.path(step.getIndex()) : value.path(key);
        }
        if (error instanceof UnrecognizedPropertyException unknown) {
            return "unknown key %s; expected one of %s"
                    .formatted(
                            path,
                            unknown.getKnownPropertyIds().stream()
                                    .map(String::valueOf)
                                    .sorted()
                                    .toList());
        }
        if (value.isMissingNode()) {
            return path + " is required";
        }
        if (error.getCause() instanceof ConfigException violation) {
            return path + (value.asText().matches(SHORT_NUMBER_REGEX) ? "=" + value.asText() : "") + " "
                    + violation.getMessage();
        }
        return path
                + (error instanceof MismatchedInputException mismatch
                                && mismatch.getTargetType() != null
                                && List.class.isAssignableFrom(mismatch.getTargetType())
                        ? " must be a list"
                        : " must be a YAML mapping");
    }

    private static String parseString(String text, @Nullable BeanProperty property) {
        Format format = property == null ? null : property.getAnnotation(Format.class);
        if (text.isBlank()) {
            throw new ConfigException("must be a non-empty string");
        }
        if (format != null && !text.matches(format.regex())) {
            throw new ConfigException(
                    format.description().isEmpty()
                            ? "must match " + format.regex()
                            : "must be " + format.description());
        }
        return text;
    }

    private static boolean parseBoolean(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "yes", "on" -> true;
            case "false", "no", "off" -> false;
            default -> throw new ConfigException("must be true or false");
        };
    }

    /** A leading zero does not make the number octal, as it would in YAML 1.1. */
    private static long parseInteger(String text, @Nullable BeanProperty property) {
        Range range = property == null ? null : property.getAnnotation(Range.class);
        long min = range == null ? 1 : range.min();
        long max = range == null ? Integer.MAX_VALUE : range.max();
        String digits = text.replace("_", "");
        try {
            long value = digits.startsWith("0x") ? Long.parseLong(digits.substring(2), 16) : Long.parseLong(digits);
            if (value >= min && value <= max) {
                return value;
            }
        } catch (NumberFormatException _) {
            // The error below also describes this case.
        }
        throw new ConfigException("must be an integer from %d to %d".formatted(min, max));
    }

    /** Passes a scalar's text to {@code parser}, and empty text for a mapping or a list. */
    private static final class ScalarDeserializer<T> extends JsonDeserializer<T> implements ContextualDeserializer {
        private final BiFunction<String, @Nullable BeanProperty, T> parser;
        private final @Nullable BeanProperty property;

        ScalarDeserializer(BiFunction<String, @Nullable BeanProperty, T> parser) {
            this(parser, null);
        }

        private ScalarDeserializer(
                BiFunction<String, @Nullable BeanProperty, T> parser, @Nullable BeanProperty property) {
            this.parser = parser;
            this.property = property;
        }

        @Override
        public JsonDeserializer<?> createContextual(DeserializationContext context, @Nullable BeanProperty target) {
            return new ScalarDeserializer<>(parser, target);
        }

        @Override
        public T deserialize(JsonParser input, DeserializationContext context) throws IOException {
            try {
                return parser.apply(input.hasToken(JsonToken.VALUE_STRING) ? input.getText() : "", property);
            } catch (ConfigException violation) {
                throw JsonMappingException.from(input, "invalid value", violation);
            }
        }
    }
}
