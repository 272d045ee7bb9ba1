package io.sagaledger.cli.api;

import io.sagaledger.client.AccruedFees;
import io.sagaledger.client.FeeSchedule;
import io.sagaledger.client.SagaledgerClient;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code fee} commands. */
@Command(name = "fee", description = "Set, list and collect fees.")
public final class FeeCommand {
    @Command(name = "put", description = "Replace the fee of a currency.")
    int putFee(
            @Mixin ApiInvocation api,
            @Parameters(paramLabel = "CURRENCY") String currency,
            @Option(names = "--fixed", paramLabel = "MINOR_UNITS", required = true) long fixed,
            @Option(
                            names = "--basis-points",
                            paramLabel = "COUNT",
                            required = true,
                            description = "Ten-thousandths of the captured amount.")
                    int basisPoints,
            @Mixin KeyOption key)
            throws IOException {
        return api.runOperation(
                client -> key.applyTo(client).putFee(new FeeSchedule(currency, fixed, basisPoints)),
                fee -> formatFees(List.of(fee)),
                _ -> true);
    }

    @Command(name = "list", description = "List the fees of all currencies.")
    int listFees(@Mixin ApiInvocation api) throws IOException {
        return api.runOperation(SagaledgerClient::listFees, FeeCommand::formatFees, _ -> true);
    }

    @Command(name = "accrued", description = "Sum the fees that no sweep has moved to an account.")
    int getAccruedFees(@Mixin ApiInvocation api, @Parameters(paramLabel = "CURRENCY") String currency)
            throws IOException {
        return api.runOperation(client -> client.getAccruedFees(currency), FeeCommand::formatAccruedFees, _ -> true);
    }

    @Command(name = "sweep", description = "Move the accrued fees to an account.")
    int sweepFees(
            @Mixin ApiInvocation api,
            @Parameters(paramLabel = "CURRENCY") String currency,
            @Option(names = "--account", paramLabel = "ID", required = true, description = "The account to credit.")
                    long account,
            @Mixin KeyOption key)
            throws IOException {
        return api.runTransfer(client -> client.sweepFees(currency, account, key.getOrGenerateKey()));
    }

    private static String formatAccruedFees(AccruedFees fees) {
        Table table = new Table("CURRENCY", "AMOUNT");
        table.addRow(fees.currency(), fees.amount());
        return table.formatRows();
    }

    private static String formatFees(List<FeeSchedule> fees) {
        Table table = new Table("CURRENCY", "FIXED", "BASIS POINTS");
        fees.forEach(fee -> table.addRow(fee.currency(), fee.fixed(), fee.basisPoints()));
        return table.formatRows();
    }
}
