package io.sagaledger.cli;

import io.sagaledger.approval.ApprovalEndpointCommand;
import io.sagaledger.bench.BenchCommand;
import io.sagaledger.checker.VerifyCommand;
import io.sagaledger.cli.api.AccountCommand;
import io.sagaledger.cli.api.AuditCommand;
import io.sagaledger.cli.api.FeeCommand;
import io.sagaledger.cli.api.ParticipantCommand;
import io.sagaledger.cli.api.StatusCommand;
import io.sagaledger.cli.api.TransferCommand;
import io.sagaledger.cli.backup.BackupCommand;
import io.sagaledger.cli.backup.RestoreCommand;
import io.sagaledger.cli.cluster.ClusterCommand;
import io.sagaledger.cli.demo.DemoCommand;
import io.sagaledger.cli.node.InitCommand;
import io.sagaledger.cli.node.NodeCommand;
import io.sagaledger.devcluster.NetworkProfile;
import io.sagaledger.simulator.SimulateCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of the {@code sagaledger} command. */
@Command(
        name = "sagaledger",
        description = "A payment platform whose transfers finish correctly when a whole site dies.",
        version = "sagaledger 0.1.0",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        usageHelpAutoWidth = true)
public final class Main {
    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            DevCommand.class,
            VerifyCommand.class,
            InitCommand.class,
            NodeCommand.class,
            ClusterCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            StatusCommand.class,
            AuditCommand.class,
            AccountCommand.class,
            TransferCommand.class,
            ParticipantCommand.class,
            FeeCommand.class,
            BenchCommand.class,
            ApprovalEndpointCommand.class,
            SimulateCommand.class);

    private Main() {}

    public static void main(String[] arguments) {
        System.exit(executeCommand(arguments));
    }

    /** Runs a command and returns its exit code. */
    public static int executeCommand(String... arguments) {
        CommandLine root = new CommandLine(new Main());
        selectCommands(arguments.length == 0 ? "" : arguments[0]).forEach(root::addSubcommand);
        return root.registerConverter(NetworkProfile.class, NetworkProfile::parse)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setExecutionExceptionHandler((exception, commandLine, _) -> reportFailure(exception, commandLine))
                .execute(arguments);
    }

    /** Returns only the command called {@code name} if it exists, because picocli's reflection over all of them delays each start. */
    private static List<Class<?>> selectCommands(String name) {
        List<Class<?>> matches = COMMANDS.stream()
                .filter(type -> type.getAnnotation(Command.class).name().equals(name))
                .toList();
        return matches.isEmpty() ? COMMANDS : matches;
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
