package io.sagaledger.server.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

class RootCommandTest {
    @Command(name = "pay")
    static final class PayCommand implements Runnable {
        @Option(names = "--key")
        String key = "";

        @Option(names = "--json")
        boolean json;

        @Option(names = "--tls", negatable = true)
        boolean tls;

        @Option(names = "--metadata")
        Map<String, String> metadata = new HashMap<>();

        @Parameters(arity = "0..*")
        List<String> ids = List.of();

        String result = "";

        @Override
        public void run() {
            result = "%s %s %s %s".formatted(key, json, metadata, ids);
        }
    }

    @Command(name = "merge")
    static final class MergeCommand implements Runnable {
        @Option(names = "--files", arity = "1..*")
        List<String> files = List.of();

        @Option(names = "--json")
        boolean json;

        String result = "";

        @Override
        public void run() {
            result = files + " " + json;
        }
    }

    private final CommandLine root = RootCommand.createCommandLine(List.of(PayCommand.class, MergeCommand.class));
    private final PayCommand command = root.getSubcommands().get("pay").getCommand();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            --key=-Vabc                         | -Vabc false {} []
            --key -habc --json                  | -habc true {} []
            --key=--json                        | --json false {} []
            --key a --metadata a=1 --metadata b=1 | a false {a=1, b=1} []
            1 2 --key c --json                  | c true {} [1, 2]
            """)
    void passesEachValueToItsOption(String arguments, String expectedResult) {
        assertThat(RootCommand.executeCommand(root, ("pay " + arguments).split(" ")))
                .isZero();
        assertThat(command.result).isEqualTo(expectedResult);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            --key --json                  | --key
            --key --metadata=a=1          | --key
            --key --no-tls                | --key
            --key -h                      | --key
            --key --                      | --key
            --metadata a=1 --metadata a=2 | --metadata
            """)
    void refusesAMissingValueOrARepeatedKey(String arguments, String expectedOption) {
        var errors = new StringWriter();
        root.setErr(new PrintWriter(errors));

        assertThat(RootCommand.executeCommand(root, ("pay " + arguments).split(" ")))
                .isEqualTo(CommandLine.ExitCode.USAGE);
        assertThat(errors.toString().lines()).first().asString().contains(expectedOption);
        assertThat(command.result).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"-Vabc", "-habc", "-hV", "-xabc"})
    void refusesAPositionalValueWithALeadingHyphenUnlessItFollowsTheDelimiter(String value) {
        var output = new StringWriter();
        var errors = new StringWriter();
        root.setOut(new PrintWriter(output)).setErr(new PrintWriter(errors));

        assertThat(RootCommand.executeCommand(root, "pay", value)).isEqualTo(CommandLine.ExitCode.USAGE);
        assertThat(errors.toString().lines()).first().asString().contains(value);
        assertThat(output.toString()).isEmpty();
        assertThat(command.result).isEmpty();

        assertThat(RootCommand.executeCommand(root, "pay", "--", value)).isZero();
        assertThat(command.ids).containsExactly(value);
    }

    @ParameterizedTest
    @CsvSource({"-h,Usage: sagaledger pay", "-V,sagaledger"})
    void acceptsASingleShortOption(String option, String expectedPrefix) {
        var output = new StringWriter();
        root.setOut(new PrintWriter(output));

        assertThat(RootCommand.executeCommand(root, "pay", option)).isZero();
        assertThat(output.toString()).startsWith(expectedPrefix);
    }

    @Test
    void endsAListOfValuesAtTheNextOption() {
        MergeCommand merge = root.getSubcommands().get("merge").getCommand();

        assertThat(RootCommand.executeCommand(root, "merge", "--files", "a", "b", "--json"))
                .isZero();
        assertThat(merge.result).isEqualTo("[a, b] true");
    }
}
