package io.sagaledger.bench.trace;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.sagaledger.bench.check.AccountRange;
import io.sagaledger.bench.cluster.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;

/** The contents of a trace directory. Its accounts have the ids 1 to {@code accountCount}. */
record Trace(List<TraceRow> rows, List<Fault> faults, int accountCount, long openingBalance) {
    private static final int MAX_ACCOUNT_COUNT = 2_000_000_000;
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    /** Reads {@code trace.csv}, {@code expected.json} and, if it exists, {@code faults.json}. */
    static Trace readDirectory(Path directory) throws IOException {
        for (String name : List.of("trace.csv", "expected.json")) {
            if (!Files.isRegularFile(directory.resolve(name))) {
                throw new IOException("the trace directory %s has no file %s".formatted(directory, name));
            }
        }
        Path faultsFile = directory.resolve("faults.json");
        List<Fault> faults = Files.exists(faultsFile) ? readJson(faultsFile, Trace::parseFaults) : List.of();
        List<TraceRow> rows = TraceCsvReader.readRows(directory.resolve("trace.csv"));
        return readJson(directory.resolve("expected.json"), expected -> {
            int accountCount = (int) getInteger(expected, "accounts", 1, MAX_ACCOUNT_COUNT);
            return new Trace(
                    rows,
                    faults,
                    accountCount,
                    getInteger(expected, "opening_balance", 0, AccountRange.MAX_ID / accountCount));
        });
    }

    private static <T> T readJson(Path file, Function<JsonNode, T> converter) throws IOException {
        try {
            return converter.apply(JSON.readTree(file.toFile()));
        } catch (JsonProcessingException exception) {
            String line = exception.getLocation() == null
                    ? ""
                    : " line " + exception.getLocation().getLineNr();
            throw new IOException("%s%s: %s".formatted(file, line, exception.getOriginalMessage()), exception);
        } catch (IllegalArgumentException exception) {
            throw new IOException(file + ": " + exception.getMessage(), exception);
        }
    }

    private static long getInteger(JsonNode object, String name, long min, long max) {
        JsonNode value = object.path(name);
        if (!value.canConvertToExactIntegral()
                || !value.canConvertToLong()
                || value.asLong() < min
                || value.asLong() > max) {
            throw new IllegalArgumentException(
                    "%s=%s must be an integer from %d to %d".formatted(name, object.get(name), min, max));
        }
        return value.asLong();
    }

    private static List<Fault> parseFaults(JsonNode array) {
        if (!array.isArray()) {
            throw new IllegalArgumentException("expected an array of {at_s, action, target}");
        }
        return array.valueStream().map(Trace::parseFault).toList();
    }

    private static Fault parseFault(JsonNode fault) {
        if (!fault.path("at_s").isNumber()) {
            throw new IllegalArgumentException("at_s must be a number in " + fault);
        }
        JsonNode target = fault.path("target");
        List<String> targets = target.isArray()
                ? target.valueStream().map(JsonNode::asText).toList()
                : Fault.parseTargets(target.asText(""));
        return new Fault(fault.path("at_s").asDouble(), fault.path("action").asText(), targets);
    }
}
