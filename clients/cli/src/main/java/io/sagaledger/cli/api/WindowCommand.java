package io.sagaledger.cli.api;

import io.sagaledger.client.Window;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code window} commands. */
@Command(name = "window", description = "List, read and close settlement windows.")
public final class WindowCommand {
    @Command(name = "list", description = "List the windows, starting with the open one.")
    int listWindows(
            @Mixin ApiInvocation api,
            @Option(
                            names = "--limit",
                            paramLabel = "COUNT",
                            defaultValue = "20",
                            description = "At most 250. Default: ${DEFAULT-VALUE}.")
                    int limit,
            @Option(names = "--cursor", paramLabel = "CURSOR", description = "From the previous page.") @Nullable
                    String cursor)
            throws IOException {
        return api.runOperation(
                client -> client.listWindows(limit, cursor),
                page -> ResultTables.formatPage(createTable(page.windows()), page.nextCursor()),
                _ -> true);
    }

    @Command(name = "get", description = "Show a window, and its positions if it is closed.")
    int getWindow(
            @Mixin ApiInvocation api,
            @Parameters(paramLabel = "ID") int id,
            @Option(names = "--participant", paramLabel = "NAME", description = "Only this participant's positions.")
                    @Nullable
                    String participant)
            throws IOException {
        return api.runOperation(client -> client.getWindow(id, participant), WindowCommand::formatWindow, _ -> true);
    }

    @Command(
            name = "close",
            description = "Close a window, open the next, and show the final positions. It is safe to repeat.")
    int closeWindow(@Mixin ApiInvocation api, @Parameters(paramLabel = "ID") int id) throws IOException {
        return api.runOperation(client -> client.closeWindow(id), WindowCommand::formatWindow, _ -> true);
    }

    private static Table createTable(List<Window> windows) {
        Table table = new Table("WINDOW", "STATE", "OPENED", "CUTOFF", "CLOSED", "RECOVERED");
        windows.forEach(window -> table.addRow(
                window.id(),
                window.state(),
                window.openedAt(),
                window.cutoffAt(),
                window.closedAt(),
                window.recovered() ? "yes" : "no"));
        return table;
    }

    private static String formatWindow(Window window) {
        String summary = createTable(List.of(window)).formatRows();
        if (window.positions() == null) {
            return window.truncated() ? summary + "\n\nThe retention has deleted its positions." : summary;
        }
        Table table =
                new Table("PARTICIPANT", "CURRENCY", "SENT", "RECEIVED", "NET", "FEES", "SENT COUNT", "RECEIVED COUNT");
        for (Window.Position position : window.positions()) {
            table.addRow(
                    position.participant(),
                    position.currency(),
                    position.sent(),
                    position.received(),
                    position.net(),
                    position.fees(),
                    position.sentCount(),
                    position.receivedCount());
        }
        return summary + "\n\n" + table.formatRows();
    }
}
