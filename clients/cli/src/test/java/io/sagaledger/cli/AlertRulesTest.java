package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Checks the alert rules and the dashboard's queries with promtool. NodeTest checks that nodes export the metrics. */
@Timeout(120)
class AlertRulesTest {
    private static final Path RULES_FILE = Path.of("../../deploy/alerts.yml");
    private static final Path TESTS_FILE = Path.of("src/test/resources/alert-tests.yml");

    @Test
    void rulesFireOnlyDuringTheirFaults() throws Exception {
        runPromtool("test", "rules", TESTS_FILE.toString());
    }

    @Test
    void everyRuleHasFiringAndInactiveTest() throws IOException {
        List<String> alerts = new YAMLMapper().readTree(RULES_FILE.toFile()).findValuesAsText("alert");
        String tests = Files.readString(TESTS_FILE);

        // The first test of a rule defines a YAML anchor for its query, and expects no alert.
        assertThat(alerts).isNotEmpty().allSatisfy(alert -> {
            String anchor = alert.replace("Sagaledger", "");
            assertThat(tests)
                    .containsPattern("&%s .*alertname=\"%s\".*\n.*\n +exp_samples: \\[]".formatted(anchor, alert))
                    .containsPattern("\\*%s, .*exp_samples: \\[\\{".formatted(anchor));
        });
    }

    @Test
    void everyRuleHasARunbookEntry() throws IOException {
        List<String> alerts = new YAMLMapper().readTree(RULES_FILE.toFile()).findValuesAsText("alert");
        String runbook = Files.readString(Path.of("../../docs/runbook.md"));
        String entries = runbook.substring(runbook.indexOf("\n## Alerts\n"));

        assertThat(alerts).isNotEmpty().allMatch(alert -> entries.contains("`" + alert + "`"));
    }

    @Test
    void dashboardQueriesAreValid(@TempDir Path directory) throws Exception {
        YAMLMapper yaml = new YAMLMapper();
        List<String> queries = yaml.readTree(
                        Path.of("../../deploy/grafana-dashboard.json").toFile())
                .findValuesAsText("expr");
        List<Map<String, String>> rules = queries.stream()
                .map(query -> Map.of("record", "panel", "expr", query.replace("$__rate_interval", "1m")))
                .toList();
        Path rulesFile = directory.resolve("rules.yml");
        yaml.writeValue(rulesFile.toFile(), Map.of("groups", List.of(Map.of("name", "dashboard", "rules", rules))));

        assertThat(queries).isNotEmpty();
        runPromtool("check", "rules", "--lint=none", rulesFile.toString());
    }

    private static void runPromtool(String... arguments) throws Exception {
        List<String> command = new ArrayList<>(List.of(arguments));
        command.addFirst(Executables.findExecutable("promtool").getPath());
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }
}
