package io.sagaledger.cli.api;

import com.fasterxml.jackson.annotation.JsonValue;
import io.sagaledger.client.EndpointChanges;
import io.sagaledger.client.Participant;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.SagaledgerException;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

        @Option(
                names = "--credit-approval-url",
                paramLabel = "URL",
                description = "The endpoint that approves its credits.")
        private @Nullable String creditUrl;

        @Option(names = "--no-credit-approval", description = "Remove the credit approval URL.")
        private boolean noCreditApproval;

        @Option(
                names = "--delivery",
                paramLabel = "MODE",
                description = "push posts to its URLs; pull lets it read message streams.")
        private Participant.@Nullable Delivery delivery;

        @Option(
                names = "--approves-debits",
                arity = "0..1",
                fallbackValue = "true",
                paramLabel = "BOOLEAN",
                description = "With pull, whether it approves its debits.")
        private @Nullable Boolean approvesDebits;

        @Option(
                names = "--approves-credits",
                arity = "0..1",
                fallbackValue = "true",
                paramLabel = "BOOLEAN",
                description = "With pull, whether it approves its credits.")
        private @Nullable Boolean approvesCredits;

        @Option(
                names = "--max-streams",
                paramLabel = "COUNT",
                description = "The most message streams that it may have open.")
        private @Nullable Integer maxStreams;

        @Option(
                names = "--bic",
                paramLabel = "BIC",
                description = "Its name in ISO 20022 messages. An empty value removes it.")
        private @Nullable String bic;

        @Option(
                names = "--message-format",
                paramLabel = "FORMAT",
                description = "json, or iso20022, which also selects pull.")
        private Participant.@Nullable MessageFormat messageFormat;

        /** Throws if a URL is both set and removed. */
        EndpointChanges toChanges() {
            if (noApproval && url != null) {
                throw new IllegalArgumentException("--approval-url and --no-approval are mutually exclusive");
            }
            if (noCreditApproval && creditUrl != null) {
                throw new IllegalArgumentException(
                        "--credit-approval-url and --no-credit-approval are mutually exclusive");
            }
            EndpointChanges changes =
                    noApproval || url != null ? EndpointChanges.NONE.withApprovalUrl(url) : EndpointChanges.NONE;
            changes = noCreditApproval || creditUrl != null ? changes.withCreditApprovalUrl(creditUrl) : changes;
            changes = delivery == null ? changes : changes.withDelivery(delivery);
            changes = approvesDebits == null ? changes : changes.withApprovesDebits(approvesDebits);
            changes = approvesCredits == null ? changes : changes.withApprovesCredits(approvesCredits);
            changes = bic == null ? changes : changes.withBic(bic.isEmpty() ? null : bic);
            changes = messageFormat == null ? changes : changes.withMessageFormat(messageFormat);
            return maxStreams == null ? changes : changes.withMaxStreams(maxStreams);
        }
    }

    @Command(
            name = "put",
            description =
                    "Create a participant, or change how it is asked for approvals. It keeps what no option names.")
    int putParticipant(
            @Mixin ApiInvocation api,
            @Parameters(paramLabel = "NAME") String name,
            @Mixin ApprovalOptions approval,
            @Mixin KeyOption key)
            throws IOException {
        EndpointChanges changes = approval.toChanges();
        return api.runOperation(
                client -> key.applyTo(client).putEndpoints(name, changes),
                ParticipantCommand::formatParticipant,
                _ -> true);
    }

    @Command(name = "update", description = "Change how a participant that exists is asked for approvals.")
    int updateParticipant(
            @Mixin ApiInvocation api,
            @Parameters(paramLabel = "NAME") String name,
            @Mixin ApprovalOptions approval,
            @Mixin KeyOption key)
            throws IOException {
        EndpointChanges changes = approval.toChanges();
        if (changes.isEmpty()) {
            throw new IllegalArgumentException(
                    "one of --approval-url, --no-approval, --credit-approval-url, --no-credit-approval, --delivery, "
                            + "--approves-debits, --approves-credits, --max-streams, --bic and --message-format is required");
        }
        return api.runOperation(
                client -> key.applyTo(client).updateEndpoints(name, changes),
                ParticipantCommand::formatParticipant,
                _ -> true);
    }

    @Command(name = "quotas", description = "Change the quotas of a participant. An omitted one keeps its value.")
    int putQuotas(
            @Mixin ApiInvocation api,
            @Parameters(paramLabel = "NAME") String name,
            @Mixin QuotaOptions options,
            @Mixin KeyOption key)
            throws IOException {
        options.checkOptions();
        return api.runOperation(
                client -> client.listParticipants().thenCompose(participants -> {
                    Participant.Summary summary = participants.stream()
                            .filter(participant -> participant.name().equals(name))
                            .findFirst()
                            .orElse(null);
                    var noQuotas = new Participant.Quotas(null, null);
                    Participant.Quotas current =
                            summary == null ? noQuotas : Objects.requireNonNullElse(summary.quotas(), noQuotas);
                    Participant.Quotas updated = options.applyTo(current);
                    return key.applyTo(client)
                            .updateQuotas(name, options::applyTo)
                            .thenApply(participant -> new QuotaResult(participant, participant.quotas()))
                            // The body includes the omitted quotas, so a retry has another body once they have changed.
                            .exceptionallyCompose(
                                    failure -> summary != null && updated.equals(current) && isKeyReused(failure)
                                            ? CompletableFuture.completedFuture(
                                                    new QuotaResult(summary, summary.quotas()))
                                            : CompletableFuture.failedFuture(failure));
                }),
                result -> "Quotas: " + formatQuotas(result.quotas()),
                _ -> true);
    }

    private record QuotaResult(@JsonValue Record participant, Participant.@Nullable Quotas quotas) {}

    private static boolean isKeyReused(Throwable failure) {
        return failure.getCause() instanceof SagaledgerException refusal
                && refusal.getCode().equals("idempotency_key_reused");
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

    @Command(name = "set-status", description = "Set a participant's status: active or suspended.")
    int setStatus(
            @Mixin ApiInvocation api,
            @Parameters(paramLabel = "NAME") String name,
            @Parameters(paramLabel = "STATUS") Participant.Status status,
            @Mixin KeyOption key)
            throws IOException {
        return api.runOperation(
                client -> key.applyTo(client).setParticipantStatus(name, status),
                ParticipantCommand::formatControls,
                _ -> true);
    }

    @Command(name = "sign-off", description = "End new payments to a participant at once, with the code AB08.")
    int signOff(@Mixin ApiInvocation api, @Parameters(paramLabel = "NAME") String name, @Mixin KeyOption key)
            throws IOException {
        return setAvailability(api, name, key, false);
    }

    @Command(name = "sign-on", description = "Let a participant that has signed off receive payments again.")
    int signOn(@Mixin ApiInvocation api, @Parameters(paramLabel = "NAME") String name, @Mixin KeyOption key)
            throws IOException {
        return setAvailability(api, name, key, true);
    }

    private static int setAvailability(ApiInvocation api, String name, KeyOption key, boolean available)
            throws IOException {
        return api.runOperation(
                client -> key.applyTo(client).setAvailability(name, available),
                result -> result.name() + " is " + formatAvailability(result.available()),
                _ -> true);
    }

    private static String formatAvailability(boolean available) {
        return available ? "signed on" : "signed off";
    }

    private static String formatRoles(boolean approvesDebits, boolean approvesCredits) {
        if (approvesDebits) {
            return approvesCredits ? "debits,credits" : "debits";
        }
        return approvesCredits ? "credits" : "nothing";
    }

    @Command(name = "set-id-ranges", description = "Replace the account ids that are reserved for a participant.")
    int setIdRanges(
            @Mixin ApiInvocation api,
            @Parameters(paramLabel = "NAME") String name,
            @Parameters(paramLabel = "RANGES", description = "Such as 1000-1999,5000-5999, or none.") String text,
            @Mixin KeyOption key)
            throws IOException {
        List<Participant.IdRange> ranges = text.equals("none")
                ? List.of()
                : Stream.of(text.split(",", -1))
                        .map(ParticipantCommand::parseRange)
                        .toList();
        return api.runOperation(
                client -> key.applyTo(client).setAccountIdRanges(name, ranges),
                ParticipantCommand::formatControls,
                _ -> true);
    }

    private static Participant.IdRange parseRange(String text) {
        Matcher ends = Pattern.compile("(\\d{1,18})-(\\d{1,18})").matcher(text.strip());
        if (!ends.matches()) {
            throw new IllegalArgumentException("range=%s must be FROM-TO, such as 1000-1999".formatted(text));
        }
        return new Participant.IdRange(Long.parseLong(ends.group(1)), Long.parseLong(ends.group(2)));
    }

    private static String formatControls(Participant participant) {
        Table table = new Table("NAME", "STATUS", "ACCOUNT IDS");
        table.addRow(participant.name(), participant.status(), formatRanges(participant.accountIdRanges()));
        return table.formatRows();
    }

    private static String formatRanges(List<Participant.IdRange> ranges) {
        return ranges.isEmpty()
                ? "unreserved"
                : ranges.stream().map(range -> range.from() + "-" + range.to()).collect(Collectors.joining(","));
    }

    @Command(name = "usage", description = "Show each participant's request rate, refusals, accounts and open sagas.")
    int getUsage(@Mixin ApiInvocation api) throws IOException {
        return api.runOperation(SagaledgerClient::getUsage, ParticipantCommand::formatUsages, _ -> true);
    }

    private static String formatUsages(List<Participant.Usage> usages) {
        Table table = new Table(
                "NAME", "REQUESTS/S", "REQUESTS IN 1 MIN", "REFUSALS IN 1 MIN", "ACCOUNTS", "OPEN SAGAS", "ALIASES");
        usages.stream()
                .sorted(Comparator.comparingLong(Participant.Usage::requests).reversed())
                .forEach(usage -> table.addRow(
                        Objects.toString(usage.name(), "(operator)"),
                        usage.requestsPerS(),
                        usage.requests(),
                        usage.refusals(),
                        usage.accounts(),
                        usage.openSagas(),
                        usage.aliases()));
        return table.formatRows();
    }

    private static String formatParticipant(Participant participant) {
        Table table = new Table(
                "NAME",
                "APPROVAL URL",
                "SIGNING SECRET",
                "CREDIT APPROVAL URL",
                "DELIVERY",
                "APPROVES",
                "BIC",
                "FORMAT");
        table.addRow(
                participant.name(),
                participant.approvalUrl(),
                participant.signingSecret(),
                participant.creditApprovalUrl(),
                participant.delivery(),
                formatRoles(participant.approvesDebits(), participant.approvesCredits()),
                participant.bic(),
                participant.messageFormat());
        return table.formatRows();
    }

    private static String formatSecret(Participant.SigningSecret secret) {
        Table table = new Table("NAME", "SIGNING SECRET", "PREVIOUS SECRETS");
        table.addRow(secret.name(), secret.signingSecret(), secret.previousSecretCount());
        return table.formatRows();
    }

    private static String formatSummaries(List<Participant.Summary> summaries) {
        Table table = new Table(
                "NAME",
                "APPROVAL URL",
                "TOKEN IDS",
                "QUOTAS",
                "CREDIT APPROVAL URL",
                "STATUS",
                "ACCOUNT IDS",
                "DELIVERY",
                "APPROVES",
                "AVAILABILITY",
                "BIC",
                "FORMAT");
        summaries.forEach(summary -> table.addRow(
                summary.name(),
                summary.approvalUrl(),
                summary.tokenIds(),
                formatQuotas(summary.quotas()),
                summary.creditApprovalUrl(),
                summary.status(),
                formatRanges(summary.accountIdRanges()),
                summary.delivery(),
                formatRoles(summary.approvesDebits(), summary.approvesCredits()),
                formatAvailability(summary.available()),
                summary.bic(),
                summary.messageFormat()));
        return table.formatRows();
    }

    private static String formatQuotas(Participant.@Nullable Quotas quotas) {
        return quotas == null
                ? "none"
                : "accounts=%s open_sagas=%s aliases=%s"
                        .formatted(
                                Objects.toString(quotas.accounts(), "unlimited"),
                                Objects.toString(quotas.openSagas(), "unlimited"),
                                Objects.toString(quotas.aliases(), "unlimited"));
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
