package io.sagaledger.cli.api;

import io.sagaledger.client.Cap;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code cap} commands. */
@Command(name = "cap", description = "Set and read net debit caps.")
public final class CapCommand {
    @Command(name = "put", description = "Set a participant's cap in a currency.")
    int putCap(
            @Mixin ApiInvocation api,
            @Parameters(paramLabel = "PARTICIPANT") String participant,
            @Parameters(paramLabel = "CURRENCY") String currency,
            @Option(names = "--amount", paramLabel = "MINOR_UNITS", required = true) long amount,
            @Mixin KeyOption key)
            throws IOException {
        return api.runOperation(
                client -> key.applyTo(client).putCap(participant, currency, amount), CapCommand::formatCap, _ -> true);
    }

    @Command(name = "delete", description = "Remove a participant's cap in a currency.")
    int deleteCap(
            @Mixin ApiInvocation api,
            @Parameters(paramLabel = "PARTICIPANT") String participant,
            @Parameters(paramLabel = "CURRENCY") String currency,
            @Mixin KeyOption key)
            throws IOException {
        return api.runOperation(
                client -> key.applyTo(client).deleteCap(participant, currency), CapCommand::formatCap, _ -> true);
    }

    @Command(name = "get", description = "Show a cap with its exposure and headroom.")
    int getCap(
            @Mixin ApiInvocation api,
            @Parameters(paramLabel = "PARTICIPANT") String participant,
            @Parameters(paramLabel = "CURRENCY") String currency)
            throws IOException {
        return api.runOperation(
                client -> client.getCap(participant, currency), usage -> formatUsages(List.of(usage)), _ -> true);
    }

    @Command(name = "list", description = "Show every cap and exposure.")
    int listCaps(
            @Mixin ApiInvocation api,
            @Option(names = "--participant", paramLabel = "NAME", description = "Only this participant's.") @Nullable
                    String participant)
            throws IOException {
        return api.runOperation(client -> client.listCaps(participant), CapCommand::formatUsages, _ -> true);
    }

    private static String formatCap(Cap cap) {
        Table table = new Table("PARTICIPANT", "CURRENCY", "CAP");
        table.addRow(cap.participant(), cap.currency(), cap.amount());
        return table.formatRows();
    }

    private static String formatUsages(List<Cap.Usage> usages) {
        Table table = new Table("PARTICIPANT", "CURRENCY", "CAP", "EXPOSURE", "HEADROOM", "RESERVED", "SETTLED");
        usages.forEach(usage -> table.addRow(
                usage.participant(),
                usage.currency(),
                usage.amount(),
                usage.exactExposure(),
                usage.exactHeadroom(),
                usage.reserved(),
                usage.settled()));
        return table.formatRows();
    }
}
