package io.sagaledger.cli.api;

import io.sagaledger.client.FeeSchedule;
import io.sagaledger.client.SagaledgerClient;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code fee} commands. */
@Command(name = "fee", description = "Set and list fees.")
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
                    int basisPoints)
            throws IOException {
        return api.runOperation(
                client -> client.putFee(new FeeSchedule(currency, fixed, basisPoints)),
                fee -> formatFees(List.of(fee)),
                _ -> true);
    }

    @Command(name = "list", description = "List the fees of all currencies.")
    int listFees(@Mixin ApiInvocation api) throws IOException {
        return api.runOperation(SagaledgerClient::listFees, FeeCommand::formatFees, _ -> true);
    }

    private static String formatFees(List<FeeSchedule> fees) {
        Table table = new Table("CURRENCY", "FIXED", "BASIS POINTS");
        fees.forEach(fee -> table.addRow(fee.currency(), fee.fixed(), fee.basisPoints()));
        return table.formatRows();
    }
}
