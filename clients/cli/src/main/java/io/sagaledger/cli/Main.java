package io.sagaledger.cli;

import io.sagaledger.approval.ApprovalEndpointCommand;
import io.sagaledger.bench.BenchCommand;
import io.sagaledger.bench.TrainCommand;
import io.sagaledger.bench.library.ClientBenchCommand;
import io.sagaledger.checker.VerifyCommand;
import io.sagaledger.cli.api.AccountCommand;
import io.sagaledger.cli.api.AliasCommand;
import io.sagaledger.cli.api.AuditCommand;
import io.sagaledger.cli.api.CapCommand;
import io.sagaledger.cli.api.CurrencyCommand;
import io.sagaledger.cli.api.FeeCommand;
import io.sagaledger.cli.api.IsoCommand;
import io.sagaledger.cli.api.MessagesCommand;
import io.sagaledger.cli.api.OperatorCommand;
import io.sagaledger.cli.api.ParticipantCommand;
import io.sagaledger.cli.api.PositionsCommand;
import io.sagaledger.cli.api.RetentionCommand;
import io.sagaledger.cli.api.SettlementCommand;
import io.sagaledger.cli.api.StatusCommand;
import io.sagaledger.cli.api.TransferCommand;
import io.sagaledger.cli.api.TransferGroupCommand;
import io.sagaledger.cli.api.WindowCommand;
import io.sagaledger.cli.backup.ArchiveCommand;
import io.sagaledger.cli.backup.BackupCommand;
import io.sagaledger.cli.backup.RestoreCommand;
import io.sagaledger.cli.cluster.ClusterCommand;
import io.sagaledger.cli.demo.DemoCommand;
import io.sagaledger.cli.export.ExportCommand;
import io.sagaledger.cli.node.InitCommand;
import io.sagaledger.devcluster.NetworkProfile;
import io.sagaledger.server.command.NodeCommand;
import io.sagaledger.server.command.RootCommand;
import io.sagaledger.simulator.SimulateCommand;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of the {@code sagaledger} command. */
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
            ArchiveCommand.class,
            StatusCommand.class,
            AuditCommand.class,
            AccountCommand.class,
            TransferCommand.class,
            ExportCommand.class,
            TransferGroupCommand.class,
            ParticipantCommand.class,
            MessagesCommand.class,
            IsoCommand.class,
            PositionsCommand.class,
            AliasCommand.class,
            CapCommand.class,
            SettlementCommand.class,
            WindowCommand.class,
            CurrencyCommand.class,
            OperatorCommand.class,
            FeeCommand.class,
            RetentionCommand.class,
            BenchCommand.class,
            ClientBenchCommand.class,
            TrainCommand.class,
            ApprovalEndpointCommand.class,
            SimulateCommand.class);

    private Main() {}

    public static void main(String[] arguments) {
        System.exit(executeCommand(arguments));
    }

    /** Runs a command and returns its exit code. */
    public static int executeCommand(String... arguments) {
        CompletableFuture<Void> preloading = ClientPreloader.startPreloading();
        CommandLine commandLine = RootCommand.createCommandLine(
                        selectCommands(arguments.length == 0 ? "" : arguments[0]))
                .registerConverter(NetworkProfile.class, NetworkProfile::parse)
                .setExecutionStrategy(parsed -> {
                    preloading.join();
                    return new CommandLine.RunLast().execute(parsed);
                });
        return RootCommand.executeCommand(commandLine, arguments);
    }

    /** Returns only the command called {@code name} if it exists, because picocli's reflection over all of them delays each start. */
    private static List<Class<?>> selectCommands(String name) {
        List<Class<?>> matches = COMMANDS.stream()
                .filter(type -> type.getAnnotation(Command.class).name().equals(name))
                .toList();
        return matches.isEmpty() ? COMMANDS : matches;
    }
}
