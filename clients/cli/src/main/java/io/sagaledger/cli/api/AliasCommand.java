package io.sagaledger.cli.api;

import io.sagaledger.client.Alias;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code alias} commands. */
@Command(name = "alias", description = "Name accounts by IBAN, phone number or e-mail address.")
public final class AliasCommand {
    static final class NameParameters {
        @Parameters(index = "0", paramLabel = "TYPE", description = "iban, phone or email.")
        private String type = "";

        /** An IBAN or a phone number is often typed in groups, without quotes. */
        @Parameters(index = "1..*", arity = "1..*", paramLabel = "VALUE")
        private List<String> words = List.of();

        Alias.Name toName() {
            return new Alias.Name(type.toLowerCase(Locale.ROOT), String.join(" ", words));
        }
    }

    /** Parses {@code TYPE:VALUE}. */
    static final class NameConverter implements CommandLine.ITypeConverter<Alias.Name> {
        @Override
        public Alias.Name convert(String text) {
            int separatorIndex = text.indexOf(':');
            if (separatorIndex < 0) {
                throw new CommandLine.TypeConversionException(
                        "expected TYPE:VALUE, where TYPE is iban, phone or email");
            }
            return new Alias.Name(
                    text.substring(0, separatorIndex).toLowerCase(Locale.ROOT), text.substring(separatorIndex + 1));
        }
    }

    @Command(name = "create", description = "Give an account an alias.")
    int createAlias(
            @Mixin ApiInvocation api,
            @Mixin NameParameters name,
            @Option(names = "--account", paramLabel = "ID", required = true) long account,
            @Mixin KeyOption key)
            throws IOException {
        return api.runOperation(
                client -> key.applyTo(client).createAlias(name.toName(), account),
                AliasCommand::formatAlias,
                _ -> true);
    }

    @Command(name = "lookup", description = "Show the account of an alias.")
    int lookupAlias(@Mixin ApiInvocation api, @Mixin NameParameters name) throws IOException {
        return api.runOperation(client -> client.lookupAlias(name.toName()), AliasCommand::formatAlias, _ -> true);
    }

    @Command(name = "update", description = "Move an alias to another account.")
    int updateAlias(
            @Mixin ApiInvocation api,
            @Mixin NameParameters name,
            @Option(names = "--account", paramLabel = "ID", required = true) long account,
            @Mixin KeyOption key)
            throws IOException {
        return api.runOperation(
                client -> key.applyTo(client).updateAlias(name.toName(), account),
                AliasCommand::formatAlias,
                _ -> true);
    }

    @Command(name = "delete", description = "Delete an alias.")
    int deleteAlias(@Mixin ApiInvocation api, @Mixin NameParameters name, @Mixin KeyOption key) throws IOException {
        return api.runOperation(
                client -> key.applyTo(client).deleteAlias(name.toName()), AliasCommand::formatAlias, _ -> true);
    }

    private static String formatAlias(Alias alias) {
        Table table = new Table("TYPE", "VALUE", "ACCOUNT", "PARTICIPANT", "VERSION", "HASH");
        table.addRow(alias.type(), alias.value(), alias.account(), alias.participant(), alias.version(), alias.hash());
        return table.formatRows();
    }
}
