package io.sagaledger.cli.api;

import io.sagaledger.client.Alias;
import io.sagaledger.client.ApprovalType;
import io.sagaledger.client.KeyMatchPage;
import io.sagaledger.client.NewRecall;
import io.sagaledger.client.NewRefund;
import io.sagaledger.client.NewTransfer;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.Transfer;
import java.io.IOException;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code transfer} commands. */
@Command(
        name = "transfer",
        description = "Create, decide, refund, recall and read transfers.",
        subcommands = EventsCommand.class)
public final class TransferCommand {
    private static final int MIN_PRINTED_MATCH_COUNT = 100;

    static final class TransferOptions {
        @Option(names = "--payer", paramLabel = "ID", description = "The account to debit.")
        private long payer;

        @Option(
                names = "--payer-alias",
                paramLabel = "TYPE:VALUE",
                converter = AliasCommand.NameConverter.class,
                description = "Replaces --payer in a transfer with --transaction-id.")
        private Alias.@Nullable Name payerAlias;

        @Option(names = "--payee", paramLabel = "ID", description = "The account to credit.")
        private long payee;

        @Option(
                names = "--payee-alias",
                paramLabel = "TYPE:VALUE",
                converter = AliasCommand.NameConverter.class,
                description = "Replaces --payee, such as iban:DE89370400440532013000.")
        private Alias.@Nullable Name payeeAlias;

        @Option(
                names = "--timeout-ms",
                paramLabel = "MILLISECONDS",
                description = "The time until the deadline. Required for a hold.")
        private @Nullable Long timeoutMillis;

        @Mixin
        private TransferTextOptions texts = new TransferTextOptions();

        @Option(names = "--currency", paramLabel = "CODE", description = "Fail unless the payer has this currency.")
        private @Nullable String currency;

        @Mixin
        private KeyedAmount money = new KeyedAmount();

        /** {@code transactionId} replaces the key unless it is null. */
        NewTransfer toNewTransfer(@Nullable String transactionId) {
            if ((payer == 0) == (payerAlias == null)) {
                throw new IllegalArgumentException("expected exactly one of --payer and --payer-alias");
            }
            if ((payee == 0) == (payeeAlias == null)) {
                throw new IllegalArgumentException("expected exactly one of --payee and --payee-alias");
            }
            return new NewTransfer(
                    transactionId == null ? money.getOrGenerateKey() : money.getKeyOrDefault(transactionId),
                    payer,
                    payee,
                    money.getAmount(),
                    timeoutMillis,
                    texts.reference,
                    currency,
                    texts.metadata,
                    false,
                    payerAlias,
                    payeeAlias,
                    transactionId,
                    null);
        }
    }

    @Command(name = "create", description = "Run a transfer to its terminal state.")
    int createTransfer(
            @Mixin ApiInvocation api,
            @Mixin TransferOptions options,
            @Option(
                            names = "--transaction-id",
                            paramLabel = "ID",
                            description = "Replaces --key, and is unique among the bank's accounts.")
                    @Nullable
                    String transactionId,
            @Option(
                            names = "--deadline",
                            paramLabel = "TIME",
                            description = "The RFC 3339 time from which the transfer must not start or credit.")
                    @Nullable
                    OffsetDateTime deadline)
            throws IOException {
        return api.runTransfer(client -> {
            NewTransfer transfer = options.toNewTransfer(transactionId);
            return client.createTransfer(deadline == null ? transfer : transfer.withDeadline(deadline.toInstant()));
        });
    }

    @Command(name = "hold", description = "Hold an amount until it is accepted, rejected or expired.")
    int createHold(
            @Mixin ApiInvocation api,
            @Mixin TransferOptions options,
            @Option(names = "--voidable", description = "Let the payer's participant void the hold.") boolean voidable)
            throws IOException {
        return api.runTransfer(
                client -> client.createHold(options.toNewTransfer(null).withVoidable(voidable)));
    }

    @Command(name = "holds", description = "List open holds.")
    int listHolds(@Mixin ApiInvocation api, @Mixin OpenSagaListOptions list) throws IOException {
        return api.runOperation(
                client -> client.listHolds(list.toFilter(), list.limit, list.cursor),
                ResultTables::formatHolds,
                _ -> true);
    }

    @Command(name = "accept", description = "Capture a hold or return a recalled payment, or --amount of it.")
    int acceptHold(
            @Mixin ApiInvocation api,
            @Parameters(paramLabel = "ID") String id,
            @Option(names = "--amount", paramLabel = "MINOR_UNITS") @Nullable Long amount)
            throws IOException {
        return api.runTransfer(client -> amount == null ? client.acceptHold(id) : client.acceptHold(id, amount));
    }

    @Command(name = "reject", description = "Release a hold as the payee's participant, or refuse a recall.")
    int rejectHold(@Mixin ApiInvocation api, @Parameters(paramLabel = "ID") String id, @Mixin ReasonCodeOption reason)
            throws IOException {
        return api.runOperation(
                client -> client.rejectHold(id, reason.getReasonCode()),
                ResultTables::formatTransfer,
                TransferCommand::isReleased);
    }

    @Command(name = "void", description = "Release a voidable hold as the payer's participant.")
    int voidHold(@Mixin ApiInvocation api, @Parameters(paramLabel = "ID") String id) throws IOException {
        return api.runOperation(
                client -> client.voidHold(id), ResultTables::formatTransfer, TransferCommand::isReleased);
    }

    private static boolean isReleased(Transfer hold) {
        return hold.state() == Transfer.State.COMPENSATED;
    }

    @Command(name = "verdict", description = "Resolve a pending approval.")
    int submitVerdict(
            @Mixin ApiInvocation api,
            @Parameters(paramLabel = "ID") String id,
            @Option(names = "--approved", paramLabel = "true|false", arity = "1", required = true) boolean approved,
            @Option(
                            names = "--epoch",
                            paramLabel = "EPOCH",
                            required = true,
                            description = "That of the approval request.")
                    long epoch,
            @Option(
                            names = "--type",
                            paramLabel = "TYPE",
                            defaultValue = "approve",
                            description = "That of the approval request: approve (default) or approve_credit.")
                    ApprovalType type,
            @Mixin ReasonCodeOption reason)
            throws IOException {
        return api.runOperation(
                client -> client.submitVerdict(id, type, approved, epoch, reason.getReasonCode()),
                ResultTables::formatTransfer,
                transfer -> approved != (transfer.state() == Transfer.State.COMPENSATED));
    }

    @Command(name = "refund", description = "Return money of a completed transfer.")
    int createRefund(
            @Mixin ApiInvocation api,
            @Parameters(paramLabel = "ID") String id,
            @Mixin KeyedAmount money,
            @Mixin ReasonCodeOption reason,
            @Mixin TransferTextOptions texts,
            @Option(
                            names = "--timeout-ms",
                            paramLabel = "MILLIS",
                            description = "How long the approvals may take (default: 10000).")
                    @Nullable
                    Long timeoutMillis)
            throws IOException {
        return api.runTransfer(client -> client.createRefund(new NewRefund(
                id,
                money.getOrGenerateKey(),
                money.getAmount(),
                reason.getReasonCode(),
                timeoutMillis,
                texts.reference,
                texts.metadata)));
    }

    @Command(name = "recall", description = "Ask the payee's participant to return a completed transfer.")
    int createRecall(
            @Mixin ApiInvocation api,
            @Parameters(paramLabel = "ID") String id,
            @Mixin KeyOption key,
            @Option(
                            names = "--reason-code",
                            required = true,
                            paramLabel = "CODE",
                            description = "The reason, such as FRAD or DUPL of ISO 20022.")
                    String reasonCode,
            @Mixin TransferTextOptions texts,
            @Option(
                            names = "--timeout-ms",
                            paramLabel = "MILLIS",
                            description = "How long the decision may take (default: 21 days).")
                    @Nullable
                    Long timeoutMillis)
            throws IOException {
        return api.runTransfer(client -> client.createRecall(
                new NewRecall(id, key.getOrGenerateKey(), reasonCode, timeoutMillis, texts.reference, texts.metadata)));
    }

    @Command(name = "recalls", description = "List open recalls.")
    int listRecalls(@Mixin ApiInvocation api, @Mixin OpenSagaListOptions list) throws IOException {
        return api.runOperation(
                client -> client.listRecalls(list.toFilter(), list.limit, list.cursor),
                ResultTables::formatRecalls,
                _ -> true);
    }

    @Command(name = "search", description = "Find the transfers that have a key, in any account.")
    int searchKey(
            @Mixin ApiInvocation api,
            @Parameters(paramLabel = "KEY") String key,
            @Option(names = "--participant", paramLabel = "NAME", description = "Only its accounts, which is faster.")
                    @Nullable
                    String participant,
            @Option(
                            names = "--cursor",
                            paramLabel = "CURSOR",
                            description = "The cursor that the previous page printed.")
                    @Nullable
                    String cursor)
            throws IOException {
        return api.runOperation(
                client -> CompletableFuture.completedFuture(collectKeyMatches(client, key, participant, cursor)),
                ResultTables::formatKeyMatches,
                page -> !page.matches().isEmpty());
    }

    /** Reads pages until the search ends or has {@link #MIN_PRINTED_MATCH_COUNT} matches. */
    private static KeyMatchPage collectKeyMatches(
            SagaledgerClient client, String key, @Nullable String participant, @Nullable String firstCursor) {
        List<KeyMatchPage.Match> matches = new ArrayList<>();
        String cursor = firstCursor;
        do {
            KeyMatchPage page = client.searchKey(key, participant, cursor).join();
            matches.addAll(page.matches());
            cursor = page.nextCursor();
        } while (cursor != null && matches.size() < MIN_PRINTED_MATCH_COUNT);
        return new KeyMatchPage(matches, cursor);
    }

    @Command(name = "find", description = "Read a transfer by its transaction id.")
    int findTransfer(
            @Mixin ApiInvocation api,
            @Parameters(paramLabel = "TRANSACTION_ID") String transactionId,
            @Option(
                            names = "--participant",
                            paramLabel = "NAME",
                            description = "The payer's bank. Default: the caller.")
                    @Nullable
                    String participant)
            throws IOException {
        return api.runOperation(
                client -> client.getTransferByTransactionId(participant, transactionId),
                ResultTables::formatTransfer,
                _ -> true);
    }

    @Command(name = "get", description = "Read a transfer by id, or by key if --payer is given.")
    int getTransfer(
            @Mixin ApiInvocation api,
            @Parameters(paramLabel = "ID_OR_KEY") String idOrKey,
            @Option(names = "--payer", paramLabel = "ID") @Nullable Long payer)
            throws IOException {
        return api.runOperation(
                client -> payer == null ? client.getTransfer(idOrKey) : client.getTransferByKey(payer, idOrKey),
                ResultTables::formatTransfer,
                _ -> true);
    }
}
