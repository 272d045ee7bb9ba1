package io.sagaledger.cli.compatibility;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;

/** Compares a response with a recorded one. Fields that the recorded one lacks are ignored, because versions may add fields. */
final class JsonSubset {
    private JsonSubset() {}

    static List<String> listDifferences(JsonNode expected, JsonNode actual) {
        List<String> differences = new ArrayList<>();
        compareValues("", expected, actual, differences);
        return differences;
    }

    private static void compareValues(String path, JsonNode expected, JsonNode actual, List<String> differences) {
        if (expected.isObject() && actual.isObject()) {
            expected.forEachEntry((name, value) -> {
                if (name.equals("steps") && isOpenSaga(expected)) {
                    // An upgrade may run further steps, such as the confirmation of a hold's payee.
                    compareElements(path + "/steps", value, actual.path(name), differences);
                } else {
                    compareValues(path + "/" + name, value, actual.path(name), differences);
                }
            });
        } else if (expected.isArray() && actual.isArray() && expected.size() == actual.size()) {
            compareElements(path, expected, actual, differences);
        } else if (!expected.equals(actual)
                && !(path.endsWith("/next_cursor") && expected.isTextual() && actual.isTextual())) {
            // A cursor is opaque, so only its presence must match.
            differences.add("%s=%s, expected %s".formatted(path, actual, expected));
        }
    }

    private static void compareElements(String path, JsonNode expected, JsonNode actual, List<String> differences) {
        for (int index = 0; index < expected.size(); index++) {
            compareValues(path + "/" + index, expected.get(index), actual.path(index), differences);
        }
    }

    private static boolean isOpenSaga(JsonNode transfer) {
        return List.of("approving", "held").contains(transfer.path("state").asText());
    }
}
