package io.sagaledger.cli.rules;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Map.entry;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.cli.Main;
import io.sagaledger.devcluster.ClusterFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs the command for a batch line. A word in braces is a positional field, and every other field becomes an option. */
final class CommandLineAdapter {
    private static final Map<String, String> COMMANDS_BY_OP = Map.ofEntries(
            entry("create_account", "account create {id}"),
            entry("get_account", "account get {id}"),
            entry("list_entries", "account entries {id}"),
            entry("update_account", "account set-status {id} {status}"),
            entry("create_transfer", "transfer create"),
            entry("create_hold", "transfer hold"),
            entry("accept_transfer", "transfer accept {id}"),
            entry("reject_transfer", "transfer reject {id}"),
            entry("void_transfer", "transfer void {id}"),
            entry("submit_verdict", "transfer verdict {id}"),
            entry("create_refund", "transfer refund {id}"),
            entry("get_transfer", "transfer get {id}"),
            entry("list_holds", "transfer holds"),
            entry("get_accrued_fees", "fee accrued {currency}"),
            entry("sweep_fees", "fee sweep {currency}"),
            entry("put_participant", "participant put {name}"),
            entry("get_retention", "retention get"),
            entry("put_retention", "retention put"));

    private static final Map<String, String> OPTIONS_BY_NULL_FIELD = Map.of(
            "approval_url",
            "--no-approval",
            "credit_approval_url",
            "--no-credit-approval",
            "history_days",
            "--keep-history");

    private CommandLineAdapter() {}

    static JsonNode runCommand(ClusterFile cluster, String token, ObjectNode line) throws IOException {
        // A test cannot set SAGALEDGER_TOKEN in its own process.
        Path tokenFile = Files.createTempFile("cluster", ".json");
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        PrintStream originalOutput = System.out;
        System.setOut(new PrintStream(output, true, UTF_8));
        try {
            ObjectNode content = ApiUser.MAPPER.createObjectNode().put("operator_token", token);
            var nodes = content.putArray("nodes");
            cluster.getNodes()
                    .forEach(node -> nodes.addObject().put("url", node.url().toString()));
            Files.writeString(tokenFile, content.toString());
            List<String> arguments = createArguments(line);
            arguments.addAll(List.of("--json", "--retry-timeout-s=60", "--cluster=" + tokenFile));
            Main.executeCommand(arguments.toArray(String[]::new));
        } finally {
            System.setOut(originalOutput);
            Files.delete(tokenFile);
        }
        return ApiUser.MAPPER.readTree(output.toByteArray());
    }

    private static List<String> createArguments(ObjectNode line) {
        String command = COMMANDS_BY_OP.get(line.remove("op").asText());
        if (line.remove("limits") instanceof ObjectNode limits) {
            command = "account set-limits {id}";
            line.setAll(limits);
        } else if (!line.has("id")) {
            command = command.replace("{id}", "{key}");
        }
        List<String> arguments = new ArrayList<>();
        for (String word : command.split(" ", -1)) {
            arguments.add(
                    word.startsWith("{")
                            ? line.remove(word.substring(1, word.length() - 1)).asText()
                            : word);
        }
        if (line.remove("metadata") instanceof ObjectNode metadata) {
            metadata.forEachEntry((key, value) -> arguments.add("--metadata=" + key + "=" + value.asText()));
        }
        line.forEachEntry((name, value) -> arguments.add(
                value.isNull()
                        ? OPTIONS_BY_NULL_FIELD.get(name)
                        : "--" + name.replace('_', '-') + "=" + value.asText()));
        return arguments;
    }
}
