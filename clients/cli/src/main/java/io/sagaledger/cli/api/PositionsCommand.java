package io.sagaledger.cli.api;

import io.sagaledger.client.Positions;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code positions} command. */
@Command(name = "positions", description = "Show what each participant has sent, received and paid in fees.")
public final class PositionsCommand implements Callable<Integer> {
    @Mixin
    private ApiInvocation api = new ApiInvocation();

    @Option(names = "--participant", paramLabel = "NAME", description = "Only this participant's positions.")
    private @Nullable String participant;

    @Override
    public Integer call() throws IOException {
        return api.runOperation(
                client -> client.getPositions(participant), PositionsCommand::formatPositions, _ -> true);
    }

    private static String formatPositions(Positions result) {
        Table table = new Table("PARTICIPANT", "CURRENCY", "SENT", "RECEIVED", "NET", "FEES");
        for (Positions.Position position : result.positions()) {
            table.addRow(
                    position.participant(),
                    position.currency(),
                    position.sent(),
                    position.received(),
                    position.net(),
                    position.fees());
        }
        return table.formatRows() + "\nAt " + result.time();
    }
}
