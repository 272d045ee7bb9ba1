package io.sagaledger.server.command;

import io.sagaledger.gateway.BuildVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.List;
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

    private RootCommand() {}

    public static CommandLine createCommandLine(List<Class<?>> subcommands) {
        CommandLine root = new CommandLine(new RootCommand());
        subcommands.forEach(root::addSubcommand);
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
        return exception instanceof IllegalArgumentException
                ? CommandLine.ExitCode.USAGE
                : CommandLine.ExitCode.SOFTWARE;
    }
}
