package io.sagaledger.cli.api;

import io.sagaledger.client.Settlement;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code settlement} commands. */
@Command(name = "settlement", description = "Book and list the participants' pay-ins and payouts.")
public final class SettlementCommand {
    @Command(name = "book", description = "Book a pay-in, or with a negative amount a payout.")
    int bookSettlement(
            @Mixin ApiInvocation api,
            @Parameters(paramLabel = "PARTICIPANT") String participant,
            @Parameters(paramLabel = "CURRENCY") String currency,
            @Option(names = "--amount", paramLabel = "MINOR_UNITS", required = true) long amount,
            @Option(names = "--window", paramLabel = "ID", description = "The settlement window that it settles.")
                    @Nullable
                    Integer window,
            @Option(
                            names = "--key",
                            paramLabel = "KEY",
                            description =
                                    "The idempotency key. Required without --window. Default: window-ID-CURRENCY.")
                    @Nullable
                    String key)
            throws IOException {
        if (key == null && window == null) {
            throw new IllegalArgumentException(
                    "--key is required without --window, so that a repeated command cannot book twice");
        }
        String bookingKey = key != null ? key : "window-%d-%s".formatted(window, currency);
        return api.runOperation(
                client -> client.bookSettlement(participant, bookingKey, currency, window, amount),
                settlement -> formatPage(new Settlement.Page(List.of(settlement), null)),
                _ -> true);
    }

    @Command(name = "list", description = "List a participant's settlements, oldest first.")
    int listSettlements(
            @Mixin ApiInvocation api,
            @Parameters(paramLabel = "PARTICIPANT") String participant,
            @Option(
                            names = "--limit",
                            paramLabel = "COUNT",
                            defaultValue = "100",
                            description = "Default: ${DEFAULT-VALUE}.")
                    int limit,
            @Option(names = "--cursor", paramLabel = "CURSOR", description = "Continues a previous page.") @Nullable
                    String cursor)
            throws IOException {
        return api.runOperation(
                client -> client.listSettlements(participant, limit, cursor), SettlementCommand::formatPage, _ -> true);
    }

    private static String formatPage(Settlement.Page page) {
        Table table = new Table("TIME", "PARTICIPANT", "KEY", "CURRENCY", "WINDOW", "AMOUNT");
        for (Settlement settlement : page.settlements()) {
            table.addRow(
                    settlement.time(),
                    settlement.participant(),
                    settlement.key(),
                    settlement.currency(),
                    settlement.window(),
                    settlement.amount());
        }
        return ResultTables.formatPage(table, page.nextCursor());
    }
}
