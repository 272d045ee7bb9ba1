package io.sagaledger.cli.api;

import io.sagaledger.client.Participant;
import io.sagaledger.client.SagaledgerClient;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code participant} commands. */
@Command(
        name = "participant",
        description = "Manage participants and their tokens.",
        subcommands = ParticipantCommand.TokenCommand.class)
public final class ParticipantCommand {
    @Command(name = "token", description = "Create and revoke a participant's tokens.")
    static final class TokenCommand {
        @Command(name = "create", description = "Create a token. It is shown only once.")
        int createToken(@Mixin ApiInvocation api, @Parameters(paramLabel = "NAME") String name) throws IOException {
            return api.runOperation(client -> client.createToken(name), ParticipantCommand::formatToken, _ -> true);
        }

        @Command(name = "revoke", description = "Revoke a token.")
        int revokeToken(
                @Mixin ApiInvocation api,
                @Parameters(paramLabel = "NAME") String name,
                @Parameters(paramLabel = "TOKEN_ID") int tokenId)
                throws IOException {
            return api.runOperation(
                    client -> client.revokeToken(name, tokenId), ParticipantCommand::formatRevocation, _ -> true);
        }
    }

    static final class ApprovalOptions {
        @Option(names = "--approval-url", paramLabel = "URL", description = "The endpoint that approves its debits.")
        private @Nullable String url;

        @Option(names = "--no-approval", description = "Remove the approval URL.")
        private boolean noApproval;

        /** Throws if both options are given. */
        boolean changesUrl() {
            if (noApproval && url != null) {
                throw new IllegalArgumentException("--approval-url and --no-approval are mutually exclusive");
            }
            return noApproval || url != null;
        }
    }

    @Command(
            name = "put",
            description = "Create a participant, or replace its approval URL. Without an option, it keeps the URL.")
    int putParticipant(
            @Mixin ApiInvocation api,
            @Parameters(paramLabel = "NAME") String name,
            @Mixin ApprovalOptions approval,
            @Mixin KeyOption key)
            throws IOException {
        boolean keepsUrl = !approval.changesUrl();
        return api.runOperation(
                client -> keepsUrl
                        ? key.applyTo(client).putParticipant(name)
                        : key.applyTo(client).putParticipant(name, approval.url),
                ParticipantCommand::formatParticipant,
                _ -> true);
    }

    @Command(name = "update", description = "Set or remove the approval URL of a participant that exists.")
    int updateParticipant(
            @Mixin ApiInvocation api,
            @Parameters(paramLabel = "NAME") String name,
            @Mixin ApprovalOptions approval,
            @Mixin KeyOption key)
            throws IOException {
        if (!approval.changesUrl()) {
            throw new IllegalArgumentException("exactly one of --approval-url and --no-approval is required");
        }
        return api.runOperation(
                client -> key.applyTo(client).setApprovalUrl(name, approval.url),
                ParticipantCommand::formatParticipant,
                _ -> true);
    }

    @Command(name = "quotas", description = "Replace both quotas of a participant. An omitted one is unlimited.")
    int putQuotas(
            @Mixin ApiInvocation api,
            @Parameters(paramLabel = "NAME") String name,
            @Option(names = "--accounts", paramLabel = "COUNT", description = "The most accounts that it may have.")
                    @Nullable
                    Long accounts,
            @Option(
                            names = "--open-sagas",
                            paramLabel = "COUNT",
                            description = "The most unfinished transfers, holds and refunds that it may have.")
                    @Nullable
                    Long openSagas,
            @Mixin KeyOption key)
            throws IOException {
        return api.runOperation(
                client -> key.applyTo(client).putQuotas(name, new Participant.Quotas(accounts, openSagas)),
                participant -> "Quotas: " + formatQuotas(participant.quotas()),
                _ -> true);
    }

    @Command(
            name = "rotate-secret",
            description = "Create a new signing secret. The earlier ones sign too until they are retired.")
    int rotateSecret(@Mixin ApiInvocation api, @Parameters(paramLabel = "NAME") String name, @Mixin KeyOption key)
            throws IOException {
        return api.runOperation(
                client -> key.applyTo(client).rotateSigningSecret(name), ParticipantCommand::formatSecret, _ -> true);
    }

    @Command(name = "retire-secrets", description = "Stop signing with any secret but the newest.")
    int retireSecrets(@Mixin ApiInvocation api, @Parameters(paramLabel = "NAME") String name, @Mixin KeyOption key)
            throws IOException {
        return api.runOperation(
                client -> key.applyTo(client).retireSigningSecrets(name), ParticipantCommand::formatSecret, _ -> true);
    }

    @Command(name = "release-holds", description = "Reject every undecided hold on a participant's accounts.")
    int releaseHolds(@Mixin ApiInvocation api, @Parameters(paramLabel = "NAME") String name) throws IOException {
        return api.runOperation(
                client -> client.releaseHolds(name), result -> "Released holds: " + result.released(), _ -> true);
    }

    @Command(name = "list", description = "List the participants and their token ids.")
    int listParticipants(@Mixin ApiInvocation api) throws IOException {
        return api.runOperation(SagaledgerClient::listParticipants, ParticipantCommand::formatSummaries, _ -> true);
    }

    private static String formatParticipant(Participant participant) {
        Table table = new Table("NAME", "APPROVAL URL", "SIGNING SECRET");
        table.addRow(participant.name(), participant.approvalUrl(), participant.signingSecret());
        return table.formatRows();
    }

    private static String formatSecret(Participant.SigningSecret secret) {
        Table table = new Table("NAME", "SIGNING SECRET", "PREVIOUS SECRETS");
        table.addRow(secret.name(), secret.signingSecret(), secret.previousSecretCount());
        return table.formatRows();
    }

    private static String formatSummaries(List<Participant.Summary> summaries) {
        Table table = new Table("NAME", "APPROVAL URL", "TOKEN IDS", "QUOTAS");
        summaries.forEach(summary -> table.addRow(
                summary.name(), summary.approvalUrl(), summary.tokenIds(), formatQuotas(summary.quotas())));
        return table.formatRows();
    }

    private static String formatQuotas(Participant.@Nullable Quotas quotas) {
        return quotas == null
                ? "none"
                : "accounts=%s open_sagas=%s"
                        .formatted(
                                Objects.toString(quotas.accounts(), "unlimited"),
                                Objects.toString(quotas.openSagas(), "unlimited"));
    }

    static String formatRevocation(Participant.Revocation revocation) {
        return "Remaining token ids: " + revocation.remainingTokenIds();
    }

    static String formatToken(Participant.Token token) {
        Table table = new Table("ID", "TOKEN");
        table.addRow(token.id(), token.token());
        return table.formatRows();
    }
}
