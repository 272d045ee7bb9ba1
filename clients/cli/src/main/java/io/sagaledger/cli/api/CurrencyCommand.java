package io.sagaledger.cli.api;

import io.sagaledger.client.Currencies;
import io.sagaledger.client.SagaledgerClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code currency} commands. */
@Command(name = "currency", description = "List and register the currencies of new accounts.")
public final class CurrencyCommand {
    @Command(name = "list", description = "List the currencies that a new account may have.")
    int listCurrencies(@Mixin ApiInvocation api) throws IOException {
        return api.runOperation(
                SagaledgerClient::listCurrencies,
                currencies -> formatRegistered(currencies) + "\nISO 4217: " + String.join(" ", currencies.iso()),
                _ -> true);
    }

    @Command(name = "register", description = "Allow new accounts in a currency outside ISO 4217.")
    int registerCurrency(@Mixin ApiInvocation api, @Parameters(paramLabel = "CODE") String code, @Mixin KeyOption key)
            throws IOException {
        return api.runOperation(
                client -> key.applyTo(client).registerCurrency(code), CurrencyCommand::formatRegistered, _ -> true);
    }

    @Command(name = "unregister", description = "Refuse further accounts in a registered currency.")
    int unregisterCurrency(@Mixin ApiInvocation api, @Parameters(paramLabel = "CODE") String code, @Mixin KeyOption key)
            throws IOException {
        return api.runOperation(
                client -> key.applyTo(client).unregisterCurrency(code), CurrencyCommand::formatRegistered, _ -> true);
    }

    private static String formatRegistered(Currencies currencies) {
        return "Registered: "
                + (currencies.registered().isEmpty() ? "none" : String.join(" ", currencies.registered()));
    }
}
