package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the shell blocks of each tutorial in one shell, and compares their output with the text blocks that follow them. */
@Timeout(300)
class TutorialTest {
    private static final Path DOCS = Path.of("../../docs");
    private static final Pattern BLOCK = Pattern.compile("```sh\n(.*?)```\n(?:\n```text\n(.*?)```)?", Pattern.DOTALL);
    private static final Duration SCRIPT_TIMEOUT = Duration.ofMinutes(4);

    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "tutorial.md | {\"currency\":\"USD\",\"sum\":0}",
                "iso20022-tutorial.md | {\"amount\":100000,\"exposure\":0}"
            })
    void printsWhatTheTutorialShows(String fileName, String lastOutput) throws Exception {
        Executables.findExecutable("jq");
        List<MatchResult> blocks = BLOCK.matcher(replaceSharedResources(Files.readString(DOCS.resolve(fileName))))
                .results()
                .toList();
        var script = new StringBuilder("""
                set -eu
                trap 'exit 1' TERM
                trap '[ $? = 0 ] || { echo "Failed: $BASH_COMMAND" >&2; set +e; kill $(jobs -p); bin/sagaledger dev down --directory cluster; }' EXIT
                """);
        for (int index = 0; index < blocks.size(); index++) {
            script.append("{\n%s} >output-%d\n".formatted(blocks.get(index).group(1), index));
        }
        writeLauncher();

        runScript(script.toString());

        assertThat(blocks)
                .extracting(block -> block.group(2))
                .anyMatch(output -> output != null && output.contains(lastOutput));
        for (int index = 0; index < blocks.size(); index++) {
            if (blocks.get(index).group(2) != null) {
                assertThat(directory.resolve("output-" + index))
                        .as(blocks.get(index).group(1))
                        .hasContent(blocks.get(index).group(2));
            }
        }
    }

    /** Changes only the directory and the port, which a reader on this host may be using. */
    private String replaceSharedResources(String tutorial) throws IOException {
        Map<String, String> replacements = Map.of(
                "/tmp/tutorial",
                directory.resolve("cluster").toString(),
                "7301",
                String.valueOf(LoopbackPorts.reservePort()));
        return Pattern.compile(String.join("|", replacements.keySet()))
                .matcher(tutorial)
                .replaceAll(match -> Matcher.quoteReplacement(replacements.get(match.group())));
    }

    /** The repository's launcher would start a second build. */
    private void writeLauncher() throws IOException {
        Path launcher = Files.createDirectory(directory.resolve("bin")).resolve("sagaledger");
        Files.writeString(
                launcher,
                "#!/bin/sh\nexec '%s/bin/java' -XX:TieredStopAtLevel=1 %s \"$@\"\n"
                        .formatted(System.getProperty("java.home"), Main.class.getName()));
        assertThat(launcher.toFile().setExecutable(true)).isTrue();
    }

    private void runScript(String script) throws IOException, InterruptedException {
        Path log = directory.resolve("log");
        ProcessBuilder builder = new ProcessBuilder("bash", "-c", script)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        builder.environment().remove("SAGALEDGER_TOKEN");
        Process shell = builder.start();
        try {
            assertThat(shell.waitFor(SCRIPT_TIMEOUT) && shell.exitValue() == 0)
                    .as("%s", Files.readString(log))
                    .isTrue();
        } finally {
            // The shell runs its traps only after its current command has ended.
            List<ProcessHandle> children = shell.children().toList();
            shell.destroy();
            children.forEach(ProcessHandle::destroy);
            shell.waitFor();
        }
    }
}
