package io.sagaledger.cli.api;

import io.sagaledger.client.OperatorToken;
import io.sagaledger.client.SagaledgerClient;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code operator} commands. */
@Command(
        name = "operator",
        description = "Manage the operators' tokens.",
        subcommands = OperatorCommand.TokenCommand.class)
public final class OperatorCommand {
    @Command(name = "token", description = "Create and revoke an operator's tokens.")
    static final class TokenCommand {
        @Command(name = "create", description = "Create a token. It is shown only once.")
        int createToken(
                @Mixin ApiInvocation api,
                @Parameters(paramLabel = "NAME") String name,
                @Option(
                                names = "--role",
                                required = true,
                                paramLabel = "ROLE",
                                description = "admin, viewer or metrics.")
                        OperatorToken.Role role)
                throws IOException {
            return api.runOperation(
                    client -> client.createOperatorToken(name, role), ParticipantCommand::formatToken, _ -> true);
        }

        @Command(name = "revoke", description = "Revoke a token on every node.")
        int revokeToken(
                @Mixin ApiInvocation api,
                @Parameters(paramLabel = "NAME") String name,
                @Parameters(paramLabel = "TOKEN_ID") int tokenId)
                throws IOException {
            return api.runOperation(
                    client -> client.revokeOperatorToken(name, tokenId),
                    ParticipantCommand::formatRevocation,
                    _ -> true);
        }
    }

    @Command(name = "list", description = "List the valid tokens of all operators.")
    int listTokens(@Mixin ApiInvocation api) throws IOException {
        return api.runOperation(SagaledgerClient::listOperatorTokens, OperatorCommand::formatTokens, _ -> true);
    }

    private static String formatTokens(List<OperatorToken> tokens) {
        Table table = new Table("NAME", "TOKEN ID", "ROLE");
        tokens.forEach(token -> table.addRow(token.name(), token.id(), token.role()));
        return table.formatRows();
    }
}
