package io.sagaledger.gateway;

import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.sagaledger.memory.MemoryBudget;
import io.sagaledger.model.AccountControls;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Limits;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.ParticipantRows;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.ResponseCodec;
import io.sagaledger.model.Retention;
import io.sagaledger.model.SagaStatistics;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Step;
import io.sagaledger.model.Tokens;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.api.RequestFormat;
import io.sagaledger.model.operation.account.GetAccounts;
import io.sagaledger.model.operation.account.GetPositions;
import io.sagaledger.model.operation.account.GetUsage;
import io.sagaledger.model.operation.account.ListAccounts;
import io.sagaledger.model.operation.account.ListEntries;
import io.sagaledger.model.operation.audit.RecordAction;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.model.operation.cluster.GetStatus;
import io.sagaledger.model.operation.fee.GetAccruedFees;
import io.sagaledger.model.operation.loss.BookLoss;
import io.sagaledger.model.operation.settings.CreateToken;
import io.sagaledger.model.operation.settings.GetSettings;
import io.sagaledger.model.operation.transfer.EventSubscribers;
import io.sagaledger.model.operation.transfer.FindRefundPayer;
import io.sagaledger.model.operation.transfer.FindTransfer;
import io.sagaledger.model.operation.transfer.GetRefundOriginal;
import io.sagaledger.model.operation.transfer.GetRefundTotal;
import io.sagaledger.model.operation.transfer.ListEvents;
import io.sagaledger.model.operation.transfer.ListHolds;
import io.sagaledger.replica.ShardStatus;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.routing.ClientSink;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A backend with canned responses. Accounts 1 to 3 belong to participants 1 to 3, and the one transfer goes from 1 to 2. */
class FakeBackend implements Backend {
    final List<RecordAction> deferredActions = new CopyOnWriteArrayList<>();
    static final HistoryOrigin HISTORY_ORIGIN = new HistoryOrigin("test", null);
    static final String OPERATOR_TOKEN = "operator-token";
    static final String PAYER_TOKEN = "payer-token";
    static final String PAYEE_TOKEN = "payee-token";
    static final String UNRELATED_TOKEN = "unrelated-token";
    static final int SHARD_COUNT = 3;
    static final TransferId TRANSFER_ID = new TransferId(1, 7, 0x1234);
    static final long TIME_MILLIS = Instant.parse("2027-01-08T03:04:05.067Z").toEpochMilli();
    static final Settings INITIAL_SETTINGS = Settings.EMPTY
            .withVersion(1)
            .withParticipant(new Settings.Participant(1, "bank", null, "secret"))
            .withParticipant(new Settings.Participant(2, "payee-bank", null, "secret"))
            .withRetention(Retention.DEFAULT)
            .withTokens(Map.of(
                    Tokens.hashToken(PAYER_TOKEN),
                    new Principal(1, 1),
                    Tokens.hashToken(PAYEE_TOKEN),
                    new Principal(2, 2),
                    Tokens.hashToken(UNRELATED_TOKEN),
                    new Principal(3, 3)))
            .withFees(Map.of("EUR", new Settings.FeeSchedule(1, 20)));
    private static final List<Step> STEPS = Stream.of(
                    Step.Name.HOLD, Step.Name.CHECK, Step.Name.CREDIT, Step.Name.SETTLE)
            .map(name -> new Step(name, 1, 7, TIME_MILLIS))
            .toList();

    final Queue<Request> requests = new ConcurrentLinkedQueue<>();
    final Queue<RequestRow> submittedRows = new ConcurrentLinkedQueue<>();
    /** The principals of those {@link ListEvents} in {@link #requests} that a shard queues by principal. */
    final Queue<Principal> eventReaders = new ConcurrentLinkedQueue<>();
    /** The envelopes of the writes in {@link #requests}. */
    final Queue<FencedWrite> fencedWrites = new ConcurrentLinkedQueue<>();
    /** The responses to requests that match {@link #deferredRequests}; running one delivers it. */
    final BlockingQueue<Runnable> deferredResponses = new LinkedBlockingQueue<>();
    /** How many events of each shard retention has deleted. */
    volatile LongSupplier nanoClock = System::nanoTime;

    volatile int droppedEventCount;

    /** The history of every shard; the event with index i has offset i + 1. */
    final List<List<Response.Transfer>> events = Stream.<List<Response.Transfer>>generate(CopyOnWriteArrayList::new)
            .limit(SHARD_COUNT)
            .toList();

    volatile Settings peerTokenExcerpt = Settings.EMPTY;
    private volatile Settings tokenExcerpt = Settings.EMPTY;
    volatile Settings localSettings = INITIAL_SETTINGS;
    volatile Settings confirmedSettings = INITIAL_SETTINGS;
    final FakeMessageStreams messageStreams = new FakeMessageStreams();
    volatile boolean hasQuorum = true;
    volatile boolean caughtUp = true;
    volatile boolean slow;

    volatile Predicate<Request> deferredRequests = _ -> false;
    /** Returns null for the canned response. */
    volatile Function<Request, Response> override = _ -> null;

    static Response.Transfer createTransfer(String key, TransferState state, int payeeParticipantId, Reason reason) {
        return createTransfer(TransferKind.TRANSFER, key, state, payeeParticipantId, reason);
    }

    static Response.Transfer createTransfer(
            TransferKind kind, String key, TransferState state, int payeeParticipantId, Reason reason) {
        return new Response.Transfer(
                TRANSFER_ID,
                kind,
                PackedKey.of(key),
                kind == TransferKind.DEPOSIT ? 0 : 1,
                kind == TransferKind.WITHDRAWAL ? 0 : 2,
                1,
                payeeParticipantId,
                500,
                3,
                "EUR",
                state,
                state == TransferState.COMPLETED ? 400 : 0,
                reason,
                TIME_MILLIS,
                null,
                null,
                STEPS,
                TransferAttributes.NONE,
                false,
                0);
    }

    static Response.Transfer createCompletedTransfer(String key) {
        return createTransfer(key, TransferState.COMPLETED, 2, null);
    }

    static Settings createSettings(long version, Map<String, Principal> tokens) {
        return INITIAL_SETTINGS.withVersion(version).withTokens(tokens);
    }

    @Override
    public MessageStreams getMessageStreams() {
        return messageStreams;
    }

    @Override
    public RequestChannel openChannel(Executor eventLoop, ClientSink receiver) {
        return (row, requestId) -> {
            var request = (Request) row.decodeRequest(RequestFormat.INSTANCE);
            submittedRows.add(row.copy());
            if (request instanceof ListEvents list && list.subscribers() == null && list.offset() != Long.MAX_VALUE) {
                eventReaders.add(row.getPrincipal());
            }
            submitRequest(
                    request,
                    response -> eventLoop.execute(() -> deliverResponse(receiver, requestId, request, response)));
        };
    }

    /** Delivers {@code response} as a row if it has one. */
    static void deliverResponse(ClientSink receiver, long requestId, Request request, Response response) {
        var row = new ResponseRow();
        if (ResponseCodec.tryEncodeRow(response, row)) {
            receiver.sendRow(requestId, row);
        } else {
            receiver.sendResponse(requestId, request, response);
        }
    }

    /** Calls {@code callback} on any thread. */
    void submitRequest(Request request, Consumer<Response> callback) {
        if (request instanceof FencedWrite fenced) {
            fencedWrites.add(fenced);
            submitRequest(fenced.write(), callback);
            return;
        }
        requests.add(request);
        Response selected = Objects.requireNonNullElseGet(override.apply(request), () -> createResponse(request));
        Response response = request instanceof GetRefundOriginal && selected instanceof Response.Transfer original
                ? new Response.RefundOriginal(original, 0)
                : selected;
        if (deferredRequests.test(request)) {
            deferredResponses.add(() -> callback.accept(response));
        } else {
            callback.accept(response);
        }
    }

    /** Delivers deferred responses until {@code budget} has no reservation, or for 30 s. Returns the reserved bytes. */
    long waitUntilReleased(MemoryBudget budget) throws InterruptedException {
        for (int attempt = 0; attempt < 3_000 && budget.getReservedBytes() != 0; attempt++) {
            for (Runnable response; (response = deferredResponses.poll()) != null; ) {
                response.run();
            }
            Thread.sleep(10);
        }
        return budget.getReservedBytes();
    }

    Response createResponse(Request request) {
        return switch (request) {
            case Request.KeyedWrite write -> createCompletedTransfer(write.key());
            case Request.ForTransfer _, FindTransfer _, BookLoss _ -> createCompletedTransfer("key");
            case GetRefundTotal _ -> Response.RefundTotal.UNREAD;
            case ListEntries _ ->
                new Response.EntryPage(
                        List.of(
                                new AccountEntry(2, TRANSFER_ID, AccountEntry.Type.HOLD, 10, 90, 10, TIME_MILLIS, 0)
                                        .withDetails(new AccountEntry.Details(2, 1, "reference")),
                                new AccountEntry(1, null, AccountEntry.Type.OPENING, 100, 100, 0, TIME_MILLIS, 0)),
                        42,
                        false);
            case Request.ForAccount forAccount -> createAccount(forAccount.account());
            case GetAccounts(long[] ids) ->
                new Response.Accounts(
                        Arrays.stream(ids).mapToObj(FakeBackend::createAccount).toList());
            case ListAccounts list -> new Response.AccountPage(List.of(createAccount(list.shard() + 1)), 0);
            case GetUsage _ -> new Response.Usage(new ParticipantRows(Map.of(1, "bank"), new long[] {1, 2, 3, 4}));
            case GetPositions _ -> new Response.Positions(TIME_MILLIS, new ParticipantRows(Map.of(), new long[0]));
            case GetAudit _ -> new Response.Audit(Map.of("EUR", new Response.Audit.Totals(100, 90, 10)), 1);
            case GetStatus _ -> new Response.SiteStatus(List.of(createShardStatus(1, -1), createShardStatus(0, 2)));
            case FindRefundPayer _ -> new Response.Problem(ErrorCode.TRANSFER_NOT_FOUND, "");
            case ListEvents list -> listEvents(list);
            case CreateToken token -> {
                confirmedSettings = createSettings(2, Map.of(token.tokenHash(), new Principal(1, 9)));
                yield new Response.SettingsExcerpt(confirmedSettings);
            }
            case ListHolds list ->
                new Response.HoldPage(
                        list.shard() == 1 ? List.of(createTransfer("key", TransferState.HELD, 2, null)) : List.of(), 0);
            case GetAccruedFees(String currency) -> new Response.AccruedFees(currency, 5);
            case GetSettings _ -> new Response.CurrentSettings(confirmedSettings);
            default -> new Response.SettingsExcerpt(confirmedSettings);
        };
    }

    private Response listEvents(ListEvents request) {
        List<Response.Transfer> history = List.copyOf(events.get(request.shard()));
        if (request.offset() > 0 && request.offset() <= droppedEventCount) {
            return new Response.Problem(ErrorCode.CURSOR_EXPIRED, "");
        }
        int start = request.offset() < 0
                ? history.size()
                : Math.clamp(request.offset() - 1, droppedEventCount, history.size());
        int end = Math.min(history.size(), start + request.limit());
        EventSubscribers subscribers = request.subscribers();
        List<Long> offsets = LongStream.rangeClosed(start + 1, end)
                .filter(offset -> subscribers == null || isSelected(history.get((int) offset - 1), subscribers))
                .boxed()
                .toList();
        return new Response.EventPage(
                offsets.stream()
                        .map(offset -> history.get(offset.intValue() - 1))
                        .toList(),
                offsets,
                end + 1L,
                end == 0 ? 1 : history.get(end - 1).key().hashCode() | 1,
                end < history.size(),
                end - start);
    }

    private static boolean isSelected(Response.Transfer event, EventSubscribers subscribers) {
        return event.state().isTerminal()
                ? subscribers.selectsOutcome(event.payerParticipantId(), event.payeeParticipantId())
                : subscribers.selectsHoldNotice(event.payerParticipantId(), event.payeeParticipantId());
    }

    /** Returns a page that has {@code transfers} from {@code offset} on, and that more follow. */
    static Response.EventPage createFullPage(List<Response.Transfer> transfers, long offset) {
        long nextOffset = offset + transfers.size();
        return new Response.EventPage(
                transfers,
                LongStream.range(offset, nextOffset).boxed().toList(),
                nextOffset,
                1,
                true,
                transfers.size());
    }

    static Response.Account createAccount(long id) {
        return new Response.Account(
                id,
                "EUR",
                (int) id,
                90,
                10,
                2,
                new AccountControls(AccountStatus.OPEN, new Limits(2_000, 0)),
                new AccountControls(AccountStatus.OPEN, new Limits(1_000, 0)),
                "bank",
                1,
                10);
    }

    private static ShardStatus createShardStatus(int shard, int ownerSite) {
        return new ShardStatus(
                shard,
                0,
                ownerSite,
                4,
                true,
                0,
                false,
                true,
                true,
                31,
                2,
                2,
                new SagaStatistics(1, 2, 3, 4, 0, 5, 6, 7, 8, 0, 0, 0, 0, 0, 0, 0, 0));
    }

    @Override
    public Settings getSettings() {
        return localSettings;
    }

    @Override
    public long getNanoTime() {
        return nanoClock.getAsLong();
    }

    @Override
    public long getLogTimeMillis() {
        return TIME_MILLIS;
    }

    @Override
    public ClusterView getClusterView() {
        return new ClusterView(
                hasQuorum, List.of(new ClusterView.Node(0, Release.CURRENT), new ClusterView.Node(1, null)));
    }

    @Override
    public boolean isReady() {
        return hasQuorum && !slow;
    }

    @Override
    public boolean isCaughtUp() {
        return hasQuorum && caughtUp;
    }

    @Override
    public MetricSnapshots collectMetrics() {
        return MetricSnapshots.of(GaugeSnapshot.builder()
                .name("node_metric")
                .dataPoint(
                        GaugeSnapshot.GaugeDataPointSnapshot.builder().value(1).build())
                .build());
    }

    @Override
    public Settings getOperatorTokenExcerpt() {
        return tokenExcerpt;
    }

    @Override
    public CompletableFuture<Boolean> refreshOperatorTokens() {
        tokenExcerpt = peerTokenExcerpt;
        return CompletableFuture.completedFuture(true);
    }

    @Override
    public List<ExtraRoute> getExtraRoutes() {
        return List.of(
                new ExtraRoute(
                                "POST",
                                "/v1/deferred",
                                Access.OPERATOR,
                                (_, body, _) ->
                                        CompletableFuture.completedFuture(HttpReply.ofContent("text/plain", body)))
                        .withDeferredAuditing("deferred")
                        .withFencing(),
                new ExtraRoute(
                                "POST",
                                "/v1/audited",
                                Access.OPERATOR,
                                (_, body, _) ->
                                        CompletableFuture.completedFuture(HttpReply.ofContent("text/plain", body)))
                        .withAuditing("audited")
                        .withFencing(),
                new ExtraRoute(
                        "POST",
                        "/echo/{type}",
                        Access.OPERATOR,
                        (parameters, body, _) -> CompletableFuture.supplyAsync(
                                () -> HttpReply.ofContent("text/" + parameters.get("type"), body))),
                new ExtraRoute(
                        "GET",
                        "/large",
                        Access.OPERATOR,
                        (_, _, _) -> CompletableFuture.completedFuture(
                                HttpReply.ofContent("text/plain", new byte[1 << 20]))),
                new ExtraRoute(
                        "GET",
                        "/public",
                        Access.PUBLIC,
                        (_, body, _) -> CompletableFuture.completedFuture(HttpReply.ofContent("text/plain", body))),
                new ExtraRoute(
                        "GET",
                        "/unavailable",
                        Access.OPERATOR,
                        (_, _, _) ->
                                CompletableFuture.completedFuture(HttpReply.ofProblem(ErrorCode.NO_QUORUM, "detail"))));
    }

    @Override
    public void recordActionLater(RecordAction action) {
        deferredActions.add(action);
    }
}
