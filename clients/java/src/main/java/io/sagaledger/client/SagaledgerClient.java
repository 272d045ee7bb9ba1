package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe client. It batches concurrent operations, retries them with backoff under the same key, and fails over between
 * nodes. A future fails with {@link SagaledgerException}; a declined transfer is a result, not a failure.
 *
 * <p>Cancelling a future, or a stage that depends on it, ends the retries, and returns true only if the operation has no
 * effect. Completing it, as {@link CompletableFuture#orTimeout} does, also ends the retries, but leaves the outcome unknown.
 */
public final class SagaledgerClient implements AutoCloseable {
    /** A batch line that is serialized from the caller's record, without an intermediate tree. */
    private record CreationLine(
            String op,
            @JsonUnwrapped Record fields,
            @JsonProperty("wait") @Nullable String waitMode) {}

    /** Shared, because the garbage collector copies every object of an unfinished operation while the client is paused. */
    private static final Map<Class<?>, Operation.ResultReader<?>> READERS_BY_TYPE = new ConcurrentHashMap<>();

    private static final byte[] NO_BODY = {};

    private final Dispatcher dispatcher;
    private final boolean readsLocally;
    private final @Nullable String updateKey;

    public SagaledgerClient(ClientConfig config) {
        this(new Dispatcher(config), false, null);
    }

    private SagaledgerClient(Dispatcher dispatcher, boolean readsLocally, @Nullable String updateKey) {
        this.dispatcher = dispatcher;
        this.readsLocally = readsLocally;
        this.updateKey = updateKey;
    }

    /** Returns a view of this client whose reads need no quorum and may be stale. Closing either closes both. */
    public SagaledgerClient withLocalReads() {
        return new SagaledgerClient(dispatcher, true, updateKey);
    }

    /**
     * Returns a view of this client for one update of an account, a participant, a fee or the retention, which it sends with
     * {@code key} instead of a random one. Repeating the call with that key is safe after an unknown outcome.
     */
    public SagaledgerClient withUpdateKey(String key) {
        return new SagaledgerClient(dispatcher, readsLocally, key);
    }

    public CompletableFuture<Account> createAccount(NewAccount account) {
        return submitWrite(new CreationLine("create_account", account, null), Account.class);
    }

    public CompletableFuture<Account> getAccount(long id) {
        return submitRead(createLine("get_account").put("id", id), Account.class);
    }

    /** Reads up to 1,000 accounts at one consistent cut. */
    public CompletableFuture<List<Account>> getAccounts(List<Long> ids) {
        String path = ids.stream().map(String::valueOf).collect(Collectors.joining(",", "/v1/accounts?ids=", ""));
        return readList(path, "accounts", Account[].class);
    }

    /**
     * Lists up to {@code limit} accounts, at most 1,000.
     *
     * @param participant null for all that the caller may see
     * @param cursor null for the first page
     */
    public CompletableFuture<AccountPage> listAccounts(
            @Nullable String participant, int limit, @Nullable String cursor) {
        return submitRead(
                createLine("list_accounts")
                        .put("participant", participant)
                        .put("limit", limit)
                        .put("cursor", cursor),
                AccountPage.class);
    }

    /** Reads the positions of {@code participant}, or all that the caller may see if it is null. */
    public CompletableFuture<Positions> getPositions(@Nullable String participant) {
        return submitLine(
                createLine("get_positions").put("participant", participant), Operation.Kind.READ, Positions.class);
    }

    /** Lists up to {@code limit} settlement windows, at most 250. The first page has no {@code cursor}, and starts with the open window. */
    public CompletableFuture<Window.Page> listWindows(int limit, @Nullable String cursor) {
        return submitLine(
                createLine("list_windows").put("limit", limit).put("cursor", cursor),
                Operation.Kind.READ,
                Window.Page.class);
    }

    /** Reads a window with the positions of {@code participant}, or all that the caller may see if it is null. */
    public CompletableFuture<Window> getWindow(int id, @Nullable String participant) {
        return submitLine(
                createLine("get_window").put("id", id).put("participant", participant),
                Operation.Kind.READ,
                Window.class);
    }

    /** Opens the next window unless {@code id} is already closing or closed, and completes once it is closed. */
    public CompletableFuture<Window> closeWindow(int id) {
        return submitWrite(createLine("close_window").put("id", id), Window.class);
    }

    /** Writes the camt.053 of a closed window to {@code file}, which it replaces. {@code participant} is null for the caller's own. */
    public CompletableFuture<Path> saveWindowStatement(int id, @Nullable String participant, Path file) {
        String path = "/v1/windows/" + id + "/statement"
                + (participant == null ? "" : "?participant=" + URLEncoder.encode(participant, StandardCharsets.UTF_8));
        return dispatcher.submitXmlRequest(
                "GET",
                path,
                NO_BODY,
                Operation.Kind.LONG_READ,
                (head, body) -> XmlResponses.saveDocument(head, body, file));
    }

    /**
     * Sends one ISO 20022 message, again while one of its transactions has a temporary error. The result is a pacs.002 with the status of
     * each transaction, or with the rejection of the whole message.
     */
    public CompletableFuture<String> sendIsoMessage(byte[] message, IsoOptions options) {
        Operation.Kind kind =
                options.waitsForOutcome() ? Operation.Kind.LONG_IDEMPOTENT_WRITE : Operation.Kind.IDEMPOTENT_WRITE;
        return dispatcher.submitXmlRequest(
                "POST", options.createPath(), message.clone(), kind, XmlResponses::readStatusReport);
    }

    /** Opening an account fails with status 412 if it was frozen or closed during the call. */
    public CompletableFuture<Account> setAccountStatus(long id, Account.Status status) {
        return status == Account.Status.OPEN
                ? submitConditionally(
                        getTargets().forUnfreeze(id), createAccountLine(id, "status", status), Account.class)
                : updateAccount(id, "status", status, null);
    }

    /** Fails with status 412 unless the account has {@code expectedVersion}. */
    public CompletableFuture<Account> setAccountStatus(long id, Account.Status status, long expectedVersion) {
        return updateAccount(id, "status", status, expectedVersion);
    }

    /** Fails with status 412 if it would raise a limit that was set during the call. */
    public CompletableFuture<Account> setAccountLimits(long id, Account.Limits limits) {
        return submitConditionally(
                getTargets().forLimits(id, limits), createAccountLine(id, "limits", limits), Account.class);
    }

    /** Fails with status 412 unless the account has {@code expectedVersion}. */
    public CompletableFuture<Account> setAccountLimits(long id, Account.Limits limits, long expectedVersion) {
        return updateAccount(id, "limits", limits, expectedVersion);
    }

    public CompletableFuture<Transfer> deposit(long account, String key, long amount) {
        return submitWrite(
                createLine("deposit").put("id", account).put("key", key).put("amount", amount), Transfer.class);
    }

    public CompletableFuture<Transfer> withdraw(long account, String key, long amount) {
        return submitWrite(
                createLine("withdraw").put("id", account).put("key", key).put("amount", amount), Transfer.class);
    }

    /** Lists entries, newest first; {@code cursor} is null for the first page. */
    public CompletableFuture<EntryPage> listEntries(long account, int limit, @Nullable String cursor) {
        return listEntries(account, TimeRange.ALL, limit, cursor);
    }

    /** Lists the entries of {@code range}, newest first. Every page needs the same {@code range}. */
    public CompletableFuture<EntryPage> listEntries(long account, TimeRange range, int limit, @Nullable String cursor) {
        ObjectNode line = createLine("list_entries").put("id", account).put("limit", limit);
        range.toParameters().forEach(line::put);
        return submitRead(cursor == null ? line : line.put("cursor", cursor), EntryPage.class);
    }

    /** Reads a page of terminal transfers and opening entries: all, or those of {@code account}. */
    public CompletableFuture<ExportPage> exportTransfers(ExportQuery query, @Nullable Long account) {
        return submitGet(
                "/v1/export/transfers" + query.formatQuery() + (account == null ? "" : "&account=" + account),
                ExportPage.class);
    }

    /** Reads a page of the entries of all accounts. {@code includeDetails} looks up each counterparty, fee and reference, which is slower. */
    public CompletableFuture<ExportPage> exportEntries(ExportQuery query, boolean includeDetails) {
        return submitGet("/v1/export/entries" + query.formatQuery() + "&details=" + includeDetails, ExportPage.class);
    }

    /** Reads a page of the balances at the end of the query's range, which has no start. */
    public CompletableFuture<ExportPage> exportBalances(ExportQuery query) {
        return submitGet("/v1/export/balances" + query.formatQuery(), ExportPage.class);
    }

    /** Completes when the transfer is terminal. */
    public CompletableFuture<Transfer> createTransfer(NewTransfer transfer) {
        return submitWrite(new CreationLine("create_transfer", transfer, null), Transfer.class);
    }

    /** Completes after the transfer's first commit, from which on it survives the loss of a site. */
    public CompletableFuture<Transfer> startTransfer(NewTransfer transfer) {
        return submitWrite(new CreationLine("create_transfer", transfer, "accepted"), Transfer.class);
    }

    /** Completes when every leg is terminal. */
    public CompletableFuture<TransferGroup> createTransferGroup(NewTransferGroup group) {
        return submitWrite(new CreationLine("create_transfer_group", group, null), TransferGroup.class);
    }

    /** Completes once every leg exists, from which on the group survives the loss of a site. */
    public CompletableFuture<TransferGroup> startTransferGroup(NewTransferGroup group) {
        return submitWrite(new CreationLine("create_transfer_group", group, "accepted"), TransferGroup.class);
    }

    public CompletableFuture<TransferGroup> getTransferGroup(String id) {
        return submitRead(createLine("get_transfer_group").put("id", id), TransferGroup.class);
    }

    /** Completes when the hold is held or terminal. */
    public CompletableFuture<Transfer> createHold(NewTransfer hold) {
        return submitWrite(new CreationLine("create_hold", hold, null), Transfer.class);
    }

    /** Completes after the hold's first commit. */
    public CompletableFuture<Transfer> startHold(NewTransfer hold) {
        return submitWrite(new CreationLine("create_hold", hold, "accepted"), Transfer.class);
    }

    /** Lists up to {@code limit} open holds, at most 200; {@code cursor} is null for the first page. */
    public CompletableFuture<HoldPage> listHolds(HoldFilter filter, int limit, @Nullable String cursor) {
        ObjectNode line = createLine("list_holds").put("limit", limit);
        line.setAll(ApiJson.MAPPER.<ObjectNode>valueToTree(filter));
        return submitRead(cursor == null ? line : line.put("cursor", cursor), HoldPage.class);
    }

    public CompletableFuture<Transfer> acceptHold(String id) {
        return submitWrite(createLine("accept_transfer").put("id", id), Transfer.class);
    }

    /** Captures {@code amount} and releases the rest. */
    public CompletableFuture<Transfer> acceptHold(String id, long amount) {
        return submitWrite(createLine("accept_transfer").put("id", id).put("amount", amount), Transfer.class);
    }

    public CompletableFuture<Transfer> rejectHold(String id) {
        return rejectHold(id, null);
    }

    /** Releases a hold as its payee's participant, with a {@code reasonCode} such as {@code AC04}. */
    public CompletableFuture<Transfer> rejectHold(String id, @Nullable String reasonCode) {
        return submitWrite(putReasonCode(createLine("reject_transfer").put("id", id), reasonCode), Transfer.class);
    }

    /** Releases a voidable hold as its payer's participant. The result is completed if an accept came first. */
    public CompletableFuture<Transfer> voidHold(String id) {
        return submitWrite(createLine("void_transfer").put("id", id), Transfer.class);
    }

    /** Answers a pending request to the payer's participant. */
    public CompletableFuture<Transfer> submitVerdict(String id, boolean approved, long epoch) {
        return submitVerdict(id, ApprovalType.APPROVE, approved, epoch, null);
    }

    /** Answers the pending request with {@code type} and {@code epoch}. Only a decline stores {@code reasonCode}. */
    public CompletableFuture<Transfer> submitVerdict(
            String id, ApprovalType type, boolean approved, long epoch, @Nullable String reasonCode) {
        return submitVerdict(id, type, approved, epoch, reasonCode, null);
    }

    CompletableFuture<Transfer> submitVerdict(
            String id,
            ApprovalType type,
            boolean approved,
            long epoch,
            @Nullable String reasonCode,
            @Nullable NodeConnection firstNode) {
        ObjectNode line = createLine("submit_verdict")
                .put("id", id)
                .put("approved", approved)
                .put("epoch", epoch);
        if (type == ApprovalType.APPROVE_CREDIT) {
            line.put("type", type.toString());
        }
        return dispatcher.submitLine(
                ApiJson.serialize(putReasonCode(line, reasonCode)),
                Operation.Kind.VERDICT,
                getReader(Transfer.class),
                firstNode);
    }

    public CompletableFuture<Transfer> createRefund(String id, String key, long amount) {
        return createRefund(id, key, amount, null);
    }

    public CompletableFuture<Transfer> createRefund(String id, String key, long amount, @Nullable String reasonCode) {
        return createRefund(id, key, amount, reasonCode, null);
    }

    /** A null {@code timeoutMillis} selects the default of 10 s. */
    public CompletableFuture<Transfer> createRefund(
            String id, String key, long amount, @Nullable String reasonCode, @Nullable Long timeoutMillis) {
        return createRefund(new NewRefund(id, key, amount, reasonCode, timeoutMillis, null, Map.of()));
    }

    public CompletableFuture<Transfer> createRefund(NewRefund refund) {
        return submitWrite(createLine("create_refund", refund), Transfer.class);
    }

    /** Completes with the held recall, whose id the payee's participant passes to {@link #acceptRecall} or {@link #rejectRecall}. */
    public CompletableFuture<Transfer> createRecall(NewRecall recall) {
        return submitWrite(createLine("create_recall", recall), Transfer.class);
    }

    /** Returns the recalled amount. Without funds it fails with the code {@code insufficient_funds}, and the recall stays open. */
    public CompletableFuture<Transfer> acceptRecall(String id) {
        return acceptHold(id);
    }

    /** Returns only {@code amount}, which ends the recall too. */
    public CompletableFuture<Transfer> acceptRecall(String id, long amount) {
        return acceptHold(id, amount);
    }

    public CompletableFuture<Transfer> rejectRecall(String id, @Nullable String reasonCode) {
        return rejectHold(id, reasonCode);
    }

    /** Like {@link #listHolds}. The {@code payer} of a recall is the account that would return the money. */
    public CompletableFuture<RecallPage> listRecalls(HoldFilter filter, int limit, @Nullable String cursor) {
        ObjectNode line = createLine("list_recalls", filter).put("limit", limit);
        return submitRead(cursor == null ? line : line.put("cursor", cursor), RecallPage.class);
    }

    public CompletableFuture<Transfer> getTransfer(String id) {
        return submitRead(createLine("get_transfer").put("id", id), Transfer.class);
    }

    public CompletableFuture<Transfer> getTransferByKey(long payer, String key) {
        return submitRead(createLine("get_transfer").put("payer", payer).put("key", key), Transfer.class);
    }

    /**
     * Finds the transfer with a transaction id of {@code participant}, or of the caller if that is null. After the request's deadline,
     * {@code transfer_not_found} is final.
     */
    public CompletableFuture<Transfer> getTransferByTransactionId(@Nullable String participant, String transactionId) {
        ObjectNode line = createLine("get_transfer").put("transaction_id", transactionId);
        return submitRead(participant == null ? line : line.put("participant", participant), Transfer.class);
    }

    /**
     * Looks {@code key} up in the next accounts of {@code participant}, or of all if that is null. Needs an operator's token.
     * {@code cursor} is null for the first page.
     */
    public CompletableFuture<KeyMatchPage> searchKey(
            String key, @Nullable String participant, @Nullable String cursor) {
        ObjectNode line = createLine("search_key").put("key", key);
        if (participant != null) {
            line.put("participant", participant);
        }
        return submitRead(cursor == null ? line : line.put("cursor", cursor), KeyMatchPage.class);
    }

    /**
     * Reads terminal transfers from the event stream, without waiting for new ones.
     *
     * @param cursor that of the previous page, {@code now}, or null for the oldest retained transfer
     * @param targetCount the page ends at the first cursor after this many transfers, so it can have more
     */
    public CompletableFuture<EventPage> listEvents(@Nullable String cursor, int targetCount) {
        return listEvents(cursor, targetCount, false);
    }

    /** If {@code includeHolds}, each hold also appears when it becomes held, with that state. */
    public CompletableFuture<EventPage> listEvents(@Nullable String cursor, int targetCount, boolean includeHolds) {
        return listEvents(cursor, targetCount, EventSelection.ALL.withHolds(includeHolds));
    }

    public CompletableFuture<EventPage> listEvents(@Nullable String cursor, int targetCount, EventSelection selection) {
        if (targetCount < 1) {
            throw new IllegalArgumentException("targetCount=%s must be at least 1".formatted(targetCount));
        }
        String path = selection.createPath(cursor, false);
        return dispatcher.submitRequest(
                "GET", path, NO_BODY, Operation.Kind.READ, parser -> EventPage.readPage(parser, targetCount));
    }

    /**
     * Follows the event stream until the reader is closed.
     *
     * @param cursor that of the last processed page, {@code now}, or null for the oldest retained transfer
     */
    public EventReader openEventReader(@Nullable String cursor) {
        return openEventReader(cursor, false);
    }

    /** If {@code includeHolds}, each hold also appears when it becomes held, with that state. */
    public EventReader openEventReader(@Nullable String cursor, boolean includeHolds) {
        return openEventReader(cursor, EventSelection.ALL.withHolds(includeHolds));
    }

    public EventReader openEventReader(@Nullable String cursor, EventSelection selection) {
        return dispatcher.openEventReader(cursor, selection);
    }

    /** Passes the approval requests and notices of the token's participant to {@code handler}, until the consumer is closed. Its delivery must be pull. */
    public MessageConsumer openMessageConsumer(MessageHandler handler) {
        return dispatcher.openMessageConsumer(this, handler);
    }

    /** Sums all currencies at one consistent cut; if {@code deep}, from the account and hold records themselves. */
    public CompletableFuture<Audit> getAudit(boolean deep) {
        return submitRequest(
                "GET",
                "/v1/audit?deep=" + deep,
                NO_BODY,
                deep ? Operation.Kind.LONG_READ : Operation.Kind.READ,
                Audit.class);
    }

    /** Lists the caller's transfers that lost one side in a forced recovery. {@code cursor} is null for the first page. */
    public CompletableFuture<LossPage> listLosses(int limit, @Nullable String cursor) {
        return submitRequest(
                "GET",
                "/v1/losses?limit=" + limit
                        + (cursor == null ? "" : "&cursor=" + URLEncoder.encode(cursor, StandardCharsets.UTF_8)),
                NO_BODY,
                Operation.Kind.LONG_READ,
                LossPage.class);
    }

    /** Books the loss {@code id} to {@code account}, or to its payer if that is null, and returns the deposit or withdrawal. */
    public CompletableFuture<Transfer> resolveLoss(String id, @Nullable Long account) {
        ObjectNode line = createLine("resolve_loss").put("id", id);
        return submitWrite(account == null ? line : line.put("account", account), Transfer.class);
    }

    public CompletableFuture<ClusterStatus> getStatus() {
        return submitGet("/v1/status", ClusterStatus.class);
    }

    /** Creates a participant without an approval URL, or returns the existing one unchanged. */
    public CompletableFuture<Participant> putParticipant(String name) {
        return submitUpdate(createParticipantLine(name), Participant.class);
    }

    /** Creates a participant or replaces its approval URL; null removes the URL, so that its debits need no approval. */
    public CompletableFuture<Participant> putParticipant(String name, @Nullable String approvalUrl) {
        return changeParticipant(createParticipantLine(name).put("approval_url", approvalUrl));
    }

    /** Creates a participant or replaces its approval URL and its quotas. */
    public CompletableFuture<Participant> putParticipant(
            String name, @Nullable String approvalUrl, Participant.Quotas quotas) {
        return changeParticipant(
                createParticipantLine(name).put("approval_url", approvalUrl).putPOJO("quotas", quotas));
    }

    /** Replaces the approval URL of a participant that exists; null removes it. */
    public CompletableFuture<Participant> setApprovalUrl(String name, @Nullable String approvalUrl) {
        return updateParticipant(name, "approval_url", approvalUrl);
    }

    /** Replaces the URL that approves the credits of a participant that exists; null removes it. */
    public CompletableFuture<Participant> setCreditApprovalUrl(String name, @Nullable String creditApprovalUrl) {
        return updateParticipant(name, "credit_approval_url", creditApprovalUrl);
    }

    /** Creates a participant or changes its endpoints, in one update. */
    public CompletableFuture<Participant> putEndpoints(String name, EndpointChanges changes) {
        return changeParticipant(changes.addTo(createParticipantLine(name)));
    }

    /** Changes the endpoints of a participant that exists, in one update. */
    public CompletableFuture<Participant> updateEndpoints(String name, EndpointChanges changes) {
        return changeParticipant(changes.addTo(createLine("update_participant").put("name", name)));
    }

    /** Signs a participant off or on, with its own token or an admin's. While it is signed off, new payments to it end with {@code AB08}. */
    public CompletableFuture<Participant.Availability> setAvailability(String name, boolean available) {
        ObjectNode line = createLine("put_availability").put("name", name).put("available", available);
        return available
                ? submitConditionally(getTargets().forSignOn(), line, Participant.Availability.class)
                : submitUpdate(line, Participant.Availability.class);
    }

    /** Fails with status 409 if the alias exists. */
    public CompletableFuture<Alias> createAlias(Alias.Name alias, long account) {
        return submitUpdate(createAliasLine("create_alias", alias).put("account", account), Alias.class);
    }

    /** Reads an alias of any participant, or fails with status 404. Each node limits the rate of these calls. */
    public CompletableFuture<Alias> lookupAlias(Alias.Name alias) {
        return submitRead(createAliasLine("lookup_alias", alias), Alias.class);
    }

    /** Moves an alias to {@code account}, and completes when no new payment can use the previous one. Fails with status 412 if it moved during the call. */
    public CompletableFuture<Alias> updateAlias(Alias.Name alias, long account) {
        return submitConditionally(
                getTargets().forAlias(alias),
                createAliasLine("update_alias", alias).put("account", account),
                Alias.class);
    }

    /** Completes when no new payment can use the alias. Fails with status 412 if it moved during the call. */
    public CompletableFuture<Alias> deleteAlias(Alias.Name alias) {
        return submitConditionally(getTargets().forAlias(alias), createAliasLine("delete_alias", alias), Alias.class);
    }

    /**
     * Lists up to {@code limit} aliases, at most 1,000, without their values.
     *
     * @param participant null for all that the caller holds, which for the operator are all
     * @param cursor null for the first page
     */
    public CompletableFuture<Alias.Page> listAliases(@Nullable String participant, int limit, @Nullable String cursor) {
        return submitRead(
                createLine("list_aliases")
                        .put("participant", participant)
                        .put("limit", limit)
                        .put("cursor", cursor),
                Alias.Page.class);
    }

    private static ObjectNode createAliasLine(String operation, Alias.Name alias) {
        return createLine(operation).put("type", alias.type()).put("value", alias.value());
    }

    /** Sets a net debit cap, and completes when every shard enforces it. Fails with status 412 if a lower one was set during the call. */
    public CompletableFuture<Cap> putCap(String participant, String currency, long amount) {
        ObjectNode line = createCapLine("put_cap", participant, currency).put("amount", amount);
        return amount == 0
                ? submitUpdate(line, Cap.class)
                : submitConditionally(getTargets().forCap(participant, currency, amount), line, Cap.class);
    }

    public CompletableFuture<Cap> deleteCap(String participant, String currency) {
        return submitConditionally(
                getTargets().forCap(participant, currency, null),
                createCapLine("delete_cap", participant, currency),
                Cap.class);
    }

    /** Fails with status 404 if the participant has no cap in {@code currency}. */
    public CompletableFuture<Cap.Usage> getCap(String participant, String currency) {
        return submitLine(createCapLine("get_cap", participant, currency), Operation.Kind.READ, Cap.Usage.class);
    }

    /** Reads the caps and exposures of {@code participant}, or all that the caller may see if it is null. */
    public CompletableFuture<List<Cap.Usage>> listCaps(@Nullable String participant) {
        return submitListRequest(
                "/v1/caps" + (participant == null ? "" : "?participant=" + ApiUrls.encodeComponent(participant)),
                "caps",
                Cap.Usage[].class);
    }

    /** Books a pay-in, or a payout if {@code amount} is negative. A payout beyond the headroom of a cap fails with status 409. */
    public CompletableFuture<Settlement> bookSettlement(
            String participant, String key, String currency, @Nullable Integer window, long amount) {
        return submitWrite(
                createCapLine("book_settlement", participant, currency)
                        .put("key", key)
                        .put("window", window)
                        .put("amount", amount),
                Settlement.class);
    }

    /** Lists up to {@code limit} settlements, at most 1,000, oldest first; {@code cursor} is null for the first page. */
    public CompletableFuture<Settlement.Page> listSettlements(String participant, int limit, @Nullable String cursor) {
        return submitLine(
                createLine("list_settlements")
                        .put("name", participant)
                        .put("limit", limit)
                        .put("cursor", cursor),
                Operation.Kind.READ,
                Settlement.Page.class);
    }

    /** Ending a suspension fails with status 412 if the participant was suspended during the call. */
    public CompletableFuture<Participant> setParticipantStatus(String name, Participant.Status status) {
        ObjectNode line = createLine("update_participant").put("name", name).putPOJO("status", status);
        return status == Participant.Status.ACTIVE ? changeParticipant(line) : submitUpdate(line, Participant.class);
    }

    /** Replaces the ids that the participant's new accounts must have, and that no other's may have. An empty list removes them. */
    public CompletableFuture<Participant> setAccountIdRanges(String name, List<Participant.IdRange> ranges) {
        return updateParticipant(name, "account_id_ranges", ranges);
    }

    /** Replaces all quotas of a participant that exists. */
    public CompletableFuture<Participant> putQuotas(String name, Participant.Quotas quotas) {
        return updateParticipant(name, "quotas", quotas);
    }

    /** Replaces the quotas of a participant with {@code change} of its present ones, and keeps a concurrent change of another quota. {@code change} can run several times. */
    public CompletableFuture<Participant> updateQuotas(String name, UnaryOperator<Participant.Quotas> change) {
        var target = new QuotaTarget(getTargets().client(), name, change);
        ObjectNode line = createLine("update_participant").put("name", name);
        addUpdateKey(line);
        Function<@Nullable Long, CompletableFuture<Participant>> sender = version -> submitWrite(
                addCondition(line.deepCopy().putPOJO("quotas", target.getUpdatedQuotas()), version), Participant.class);
        return ConditionalUpdate.submitUpdate(
                target,
                version -> version == null
                        ? target.readQuotas().thenCompose(quotas -> sender.apply(null))
                        : sender.apply(version));
    }

    /** Creates a new signing secret. Posts also have the signatures of the earlier ones until {@link #retireSigningSecrets}. */
    public CompletableFuture<Participant.SigningSecret> rotateSigningSecret(String participant) {
        return submitUpdate(
                createLine("rotate_signing_secret").put("name", participant), Participant.SigningSecret.class);
    }

    public CompletableFuture<Participant.SigningSecret> retireSigningSecrets(String participant) {
        return submitUpdate(
                createLine("retire_signing_secrets").put("name", participant), Participant.SigningSecret.class);
    }

    /** Rejects every undecided hold on the accounts of {@code participant}. The count omits those of an interrupted attempt. */
    public CompletableFuture<Participant.ReleasedHolds> releaseHolds(String participant) {
        return submitRequest(
                "POST",
                getParticipantPath(participant) + "/holds/release",
                NO_BODY,
                Operation.Kind.LONG_IDEMPOTENT_WRITE,
                Participant.ReleasedHolds.class);
    }

    public CompletableFuture<List<Participant.Summary>> listParticipants() {
        return readList("/v1/participants", "participants", Participant.Summary[].class);
    }

    public CompletableFuture<List<Participant.Usage>> getUsage() {
        return new SagaledgerClient(dispatcher, false, null)
                .readList("/v1/usage", "participants", Participant.Usage[].class);
    }

    public CompletableFuture<Participant.Token> createToken(String participant) {
        String path = getParticipantPath(participant) + "/tokens";
        return submitRequest("POST", path, NO_BODY, Operation.Kind.NON_IDEMPOTENT_WRITE, Participant.Token.class);
    }

    public CompletableFuture<Participant.Revocation> revokeToken(String participant, int tokenId) {
        String path = getParticipantPath(participant) + "/tokens/" + tokenId;
        return submitRequest("DELETE", path, NO_BODY, Operation.Kind.IDEMPOTENT_WRITE, Participant.Revocation.class);
    }

    /** Lists up to {@code limit} records of the audit log, at most 200; {@code cursor} is null for the first page. */
    public CompletableFuture<AuditLogPage> listAuditLog(int limit, @Nullable String cursor) {
        ObjectNode line = createLine("list_audit_log").put("limit", limit);
        return submitLine(cursor == null ? line : line.put("cursor", cursor), Operation.Kind.READ, AuditLogPage.class);
    }

    public CompletableFuture<List<OperatorToken>> listOperatorTokens() {
        return readList("/v1/operators", "tokens", OperatorToken[].class);
    }

    public CompletableFuture<Participant.Token> createOperatorToken(String name, OperatorToken.Role role) {
        byte[] body = ApiJson.serialize(Map.of("role", role));
        return submitRequest(
                "POST",
                getOperatorTokensPath(name),
                body,
                Operation.Kind.NON_IDEMPOTENT_WRITE,
                Participant.Token.class);
    }

    /** Revokes a token on every node. That of {@code init} has the name {@code init} and the id 1. */
    public CompletableFuture<Participant.Revocation> revokeOperatorToken(String name, int tokenId) {
        String path = getOperatorTokensPath(name) + "/" + tokenId;
        return submitRequest("DELETE", path, NO_BODY, Operation.Kind.IDEMPOTENT_WRITE, Participant.Revocation.class);
    }

    public CompletableFuture<Currencies> listCurrencies() {
        return submitRead(createLine("list_currencies"), Currencies.class);
    }

    /** Allows new accounts in a currency outside ISO 4217. */
    public CompletableFuture<Currencies> registerCurrency(String currency) {
        return submitUpdate(createLine("register_currency").put("currency", currency), Currencies.class);
    }

    /** Refuses further accounts in a registered currency. Its existing accounts keep working. */
    public CompletableFuture<Currencies> unregisterCurrency(String currency) {
        return submitUpdate(createLine("unregister_currency").put("currency", currency), Currencies.class);
    }

    public CompletableFuture<FeeSchedule> putFee(FeeSchedule fee) {
        return submitUpdate(
                createLine("put_fee")
                        .put("currency", fee.currency())
                        .put("fixed", fee.fixed())
                        .put("basis_points", fee.basisPoints()),
                FeeSchedule.class);
    }

    public CompletableFuture<List<FeeSchedule>> listFees() {
        return readList("/v1/fees", "fees", FeeSchedule[].class);
    }

    /** Sums the fees that no sweep has moved to an account, at one consistent cut. */
    public CompletableFuture<AccruedFees> getAccruedFees(String currency) {
        return submitLine(
                createLine("get_accrued_fees").put("currency", currency), Operation.Kind.READ, AccruedFees.class);
    }

    /** Completes when the accrued fees are in {@code account}. The result's captured amount is their sum. */
    public CompletableFuture<Transfer> sweepFees(String currency, long account, String key) {
        return submitWrite(
                createLine("sweep_fees")
                        .put("currency", currency)
                        .put("account", account)
                        .put("key", key),
                Transfer.class);
    }

    public CompletableFuture<Retention> getRetention() {
        return submitRead(createLine("get_retention"), Retention.class);
    }

    public CompletableFuture<SettingsVersion> getSettingsVersion() {
        return submitLine(createLine("get_settings_version"), Operation.Kind.READ, SettingsVersion.class);
    }

    public CompletableFuture<Retention> putRetention(RetentionUpdate update) {
        return submitUpdate(createLine("put_retention").setAll(update.copyFields()), Retention.class);
    }

    /** Fails unfinished operations with an unknown outcome, without waiting for responses. Repeating it has no effect. */
    @Override
    public void close() {
        dispatcher.close();
    }

    private CompletableFuture<Participant> updateParticipant(String name, String field, @Nullable Object value) {
        return changeParticipant(
                createLine("update_participant").put("name", name).putPOJO(field, value));
    }

    private CompletableFuture<Participant> changeParticipant(ObjectNode line) {
        return submitConditionally(getTargets().forParticipant(line), line, Participant.class);
    }

    private CompletableFuture<Account> updateAccount(
            long id, String field, Object value, @Nullable Long expectedVersion) {
        return submitUpdate(addCondition(createAccountLine(id, field, value), expectedVersion), Account.class);
    }

    private static ObjectNode createAccountLine(long id, String field, Object value) {
        return createLine("update_account").put("id", id).putPOJO(field, value);
    }

    private static ObjectNode addCondition(ObjectNode line, @Nullable Long expectedVersion) {
        return expectedVersion == null ? line : line.deepCopy().put("if_match", expectedVersion);
    }

    private UpdateTargets getTargets() {
        return new UpdateTargets(new SagaledgerClient(dispatcher, false, null));
    }

    private <T> CompletableFuture<T> submitConditionally(
            ConditionalUpdate.Target<?> target, ObjectNode line, Class<T> type) {
        addUpdateKey(line);
        return ConditionalUpdate.submitUpdate(target, version -> submitWrite(addCondition(line, version), type));
    }

    private <T> CompletableFuture<T> submitRead(ObjectNode line, Class<T> type) {
        return submitLine(readsLocally ? line.put("consistency", "local") : line, Operation.Kind.READ, type);
    }

    private <T> CompletableFuture<T> submitWrite(Object line, Class<T> type) {
        return submitLine(line, Operation.Kind.IDEMPOTENT_WRITE, type);
    }

    private <T> CompletableFuture<T> submitLine(Object line, Operation.Kind kind, Class<T> type) {
        return dispatcher.submitLine(ApiJson.serialize(line), kind, getReader(type), null);
    }

    private <T> CompletableFuture<List<T>> readList(String path, String field, Class<T[]> type) {
        String suffix = readsLocally ? (path.contains("?") ? "&" : "?") + "consistency=local" : "";
        return submitListRequest(path + suffix, field, type);
    }

    private <T> CompletableFuture<List<T>> submitListRequest(String path, String field, Class<T[]> type) {
        return dispatcher.submitRequest("GET", path, NO_BODY, Operation.Kind.READ, parser -> {
            JsonNode body = parser.readValueAsTree();
            return List.of(ApiJson.MAPPER.treeToValue(body.path(field), type));
        });
    }

    private <T> CompletableFuture<T> submitGet(String path, Class<T> type) {
        return submitRequest("GET", path, NO_BODY, Operation.Kind.READ, type);
    }

    private <T> CompletableFuture<T> submitUpdate(ObjectNode line, Class<T> type) {
        addUpdateKey(line);
        return submitWrite(line, type);
    }

    private void addUpdateKey(ObjectNode line) {
        line.put("key", updateKey == null ? UUID.randomUUID().toString() : updateKey);
    }

    private <T> CompletableFuture<T> submitRequest(
            String method, String path, byte[] json, Operation.Kind kind, Class<T> type) {
        return dispatcher.submitRequest(method, path, json, kind, getReader(type));
    }

    @SuppressWarnings("unchecked") // Each reader is stored under the type that it reads.
    private static <T> Operation.ResultReader<T> getReader(Class<T> type) {
        return (Operation.ResultReader<T>)
                READERS_BY_TYPE.computeIfAbsent(type, key -> ApiJson.MAPPER.readerFor(key)::readValue);
    }

    private static String getOperatorTokensPath(String name) {
        return "/v1/operators/" + ApiUrls.encodeComponent(name) + "/tokens";
    }

    private static String getParticipantPath(String name) {
        return "/v1/participants/" + ApiUrls.encodeComponent(name);
    }

    private static ObjectNode putReasonCode(ObjectNode line, @Nullable String reasonCode) {
        return reasonCode == null ? line : line.put("reason_code", reasonCode);
    }

    private static ObjectNode createCapLine(String operation, String participant, String currency) {
        return createLine(operation).put("name", participant).put("currency", currency);
    }

    private static ObjectNode createParticipantLine(String name) {
        return createLine("put_participant").put("name", name);
    }

    private static ObjectNode createLine(String operation, Record fields) {
        return createLine(operation).setAll(ApiJson.MAPPER.<ObjectNode>valueToTree(fields));
    }

    private static ObjectNode createLine(String operation) {
        return ApiJson.MAPPER.createObjectNode().put("op", operation);
    }
}
