package io.sagaledger.server.command;

import io.sagaledger.gateway.BuildVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/** The root of the {@code sagaledger} command, with the parsing and error conventions of all subcommands. */
@Command(
        name = "sagaledger",
        description = "A payment platform whose transfers finish correctly when a whole site dies.",
        versionProvider = RootCommand.VersionProvider.class,
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        usageHelpAutoWidth = true)
public final class RootCommand {
    static final class VersionProvider implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"sagaledger " + BuildVersion.getVersion()};
        }
    }

    /** The caller cannot tell whether the command had an effect. */
    public static final int EXIT_OUTCOME_UNKNOWN = 4;

    /** The JVM substitutes this for the bytes of an argument that it cannot decode. */
    private static final char REPLACEMENT_CHARACTER = '\uFFFD';

    private RootCommand() {}

    /** Runs a command, and returns its exit code, which is 0 only if its standard output was written. */
    public static int executeCommand(CommandLine commandLine, String... arguments) {
        // Numbers in messages, file names and object keys must not have the locale's digits.
        Locale.setDefault(Locale.ROOT);
        for (String argument : arguments) {
            if (argument.indexOf(REPLACEMENT_CHARACTER) >= 0) {
                return reportFailure(
                        new IllegalArgumentException(
                                "argument=%s is not valid UTF-8, or the system lacks the locale C.UTF-8"
                                        .formatted(argument)),
                        commandLine);
            }
        }
        CommandLine.IExecutionStrategy strategy = commandLine.getExecutionStrategy();
        int exitCode = commandLine
                .setExecutionStrategy(parsed -> {
                    OptionValues.checkValues(parsed, List.of(arguments));
                    return strategy.execute(parsed);
                })
                .execute(arguments);
        commandLine.getOut().flush();
        if (System.out.checkError()) {
            commandLine
                    .getErr()
                    .println("error: cannot write to the standard output; the command may have taken effect");
            return exitCode == CommandLine.ExitCode.OK ? EXIT_OUTCOME_UNKNOWN : exitCode;
        }
        return exitCode;
    }

    public static CommandLine createCommandLine(List<Class<?>> subcommands) {
        CommandLine root = new CommandLine(new RootCommand());
        subcommands.forEach(root::addSubcommand);
        OptionValues.allowLeadingHyphens(root);
        return root.setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setExecutionExceptionHandler((exception, commandLine, _) -> reportFailure(exception, commandLine));
    }

    /** Prints one line for a fault of the input or the environment, and a stack trace for a defect. */
    private static int reportFailure(Exception exception, CommandLine commandLine) {
        switch (exception) {
            case FileSystemException failure ->
                commandLine
                        .getErr()
                        .println("error: " + failure.getClass().getSimpleName() + ": " + failure.getMessage());
            case IllegalArgumentException _, IOException _, UncheckedIOException _ ->
                commandLine.getErr().println("error: " + exception.getMessage());
            default -> exception.printStackTrace(commandLine.getErr());
        }
        if (exception instanceof CommandLine.IExitCodeGenerator generator) {
            return generator.getExitCode();
        }
        return exception instanceof IllegalArgumentException
                ? CommandLine.ExitCode.USAGE
                : CommandLine.ExitCode.SOFTWARE;
    }
}
