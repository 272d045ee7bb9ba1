package io.sagaledger.gateway.operation;

import io.sagaledger.gateway.Backend;
import io.sagaledger.gateway.RowChannel;
import io.sagaledger.gateway.http.Exchange;
import io.sagaledger.gateway.http.FlushQueue;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.json.EncodedProblem;
import io.sagaledger.gateway.json.ExportJson;
import io.sagaledger.gateway.json.Fields;
import io.sagaledger.gateway.json.LedgerJson;
import io.sagaledger.gateway.json.OperatorJson;
import io.sagaledger.gateway.json.ParticipantJson;
import io.sagaledger.gateway.json.ParticipantNames;
import io.sagaledger.gateway.json.Result;
import io.sagaledger.gateway.json.StatusJson;
import io.sagaledger.gateway.json.TransferResult;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.ResponseCodec;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferResponseRow;
import io.sagaledger.model.TransferView;
import io.sagaledger.model.View;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.api.RowHandler;
import io.sagaledger.model.api.RowOperation;
import io.sagaledger.model.operation.alias.CreateAlias;
import io.sagaledger.model.operation.alias.DeleteAlias;
import io.sagaledger.model.operation.alias.GetAlias;
import io.sagaledger.model.operation.alias.UpdateAlias;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.model.operation.settings.PutAvailability;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.machine.Sharding;
import io.sagaledger.replica.routing.ClientSink;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Authorizes, admits and executes operations, for single requests and batch lines alike. Confined to one event loop. */
public final class OperationExecutor {
    /** Encoded once, because an overloaded node writes it 100,000 times per second. */
    private static final Result OVERLOADED = EncodedProblem.encodeProblem(Backend.OVERLOADED);

    private static final Result QUEUE_FULL = EncodedProblem.encodeProblem(Problems.QUEUE_FULL);

    /** How long an operation waits in its {@link FanOutQueue}, unless it is a line of a batch that load only slows. */
    private static final long FAN_OUT_TIMEOUT_SECONDS = 10;

    /** Outlasts the backlog that the start of a flood leaves at the shards. */
    private static final long RETRY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A retry waits for this fraction of its operation's age, which bounds the attempts at 26. */
    private static final int RETRY_DELAY_DIVISOR = 4;

    private final GatewayContext gateway;
    private final BackendClient backendClient;
    private final ParticipantNames participantNames;
    private final Map<Integer, FanOutQueue> fanOutsByParticipantId = new HashMap<>();
    private final Sharding sharding;
    private final RequestRow requestRow = new RequestRow();
    private final OpenRows openRows = new OpenRows();
    private final FullQueues fullQueues = new FullQueues();
    private final RowChannel rowChannel;
    private final LoopClock clock;
    private final GatewayMetrics.DurationRecorder durations;
    private final FlushQueue.Flush durationFlush;

    public OperationExecutor(
            GatewayContext gateway,
            BackendClient backendClient,
            ParticipantNames participantNames,
            FlushQueue flushQueue) {
        clock = new LoopClock(flushQueue);
        durations = gateway.metrics().new DurationRecorder();
        durationFlush = flushQueue.createFlush(durations::publishDurations);
        this.gateway = gateway;

        this.backendClient = backendClient;
        this.participantNames = participantNames;
        sharding = new Sharding(gateway.config().shardCount());
        rowChannel = backendClient.openRowChannel(new RowReceiver());
    }

    /** Returns whether {@link #refreshSettings} must precede the encoding of {@code view}, because it has a new participant. */
    public boolean needsNewerSettings(View view) {
        return !participantNames.containsAll(view);
    }

    /** Runs {@code action} after a confirmed read of the settings, even a failed one, so that a committed result is still sent. */
    public void refreshSettings(Runnable action) {
        confirmSettings(action, _ -> action.run());
    }

    /** Runs {@code action} after a confirmed read of the settings, or passes that read's problem to {@code failureCallback}. */
    public void confirmSettings(Runnable action, Consumer<Response.Problem> failureCallback) {
        backendClient.submitRequest(Principal.OPERATOR, gateway.settings().createRefreshRequest(), response -> {
            if (response instanceof Response.CurrentSettings current) {
                gateway.settings().recordSettings(current.settings());
            }
            if (response instanceof Response.Problem problem) {
                failureCallback.accept(problem);
            } else {
                action.run();
            }
        });
    }

    /** Returns how many operations wait in the {@link FanOutQueue} of {@code principal}, or 0 if none of them belongs to {@code exchange}. */
    public int getWaitingFanOutCount(Principal principal, Exchange exchange) {
        FanOutQueue fanOuts = fanOutsByParticipantId.get(principal.participantId());
        return fanOuts == null ? 0 : fanOuts.getWaiterCount(principal.tokenId(), exchange);
    }

    /**
     * Starts an operation, whose result reaches {@code source}, possibly during this call, with {@code index} and {@code reservedBytes}. Does not retain {@code fields}.
     *
     * @throws ApiException if the operation is refused, in which case nothing was submitted
     */
    public void executeOperation(
            OperationSource source, Operation operation, Fields fields, long index, long reservedBytes) {
        operation
                .getAccess()
                .checkPrincipal(
                        source.getPrincipal(), operation.spec().workClass().isWrite(), gateway.settings());
        var start = new OperationStart(source, index, reservedBytes, clock.getNanos());
        if (operation.hasType(PutAvailability.class)) {
            source.getQueue().acquireSettingsChange();
        }
        source.getQueue()
                .acquireOperation(start.startNanos(), source.getRequestSource().canWait());
        try {
            if (operation.route().handler() instanceof RowHandler handler && handler.isRow(fields)) {
                submitRow(start, handler.parseRow(fields, requestRow));
            } else {
                var execution = new Execution(start);
                execution.changesAlias = operation.hasType(UpdateAlias.class) || operation.hasType(DeleteAlias.class);
                execution.createsAlias = operation.hasType(CreateAlias.class);
                execution.readsAlias = operation.hasType(GetAlias.class);
                RouteCall call = operation.isFenced()
                        ? FencedCall.create(
                                execution,
                                fields,
                                source.getExchange(),
                                gateway.backend(),
                                backendClient.getEventLoop())
                        : execution;
                operation.route().handler().executeRoute(fields, call);
            }
        } catch (RuntimeException exception) {
            source.getQueue().releaseOperations(1);
            throw exception;
        }
    }

    /** Like {@link #executeOperation}, for an operation of a participant that has no route. {@code task} ends the call, and does not throw. */
    public void executeCall(OperationSource source, long index, Consumer<RouteCall> task) {
        var start = new OperationStart(source, index, 0, clock.getNanos());
        source.getQueue()
                .acquireOperation(start.startNanos(), source.getRequestSource().canWait());
        task.accept(new Execution(start));
    }

    /** Like {@link #executeCall}, for an operation that is one {@code request}. */
    public void executeRow(OperationSource source, long index, RowOperation request) {
        var start = new OperationStart(source, index, 0, clock.getNanos());
        source.getQueue()
                .acquireOperation(start.startNanos(), source.getRequestSource().canWait());
        request.copyTo(requestRow);
        submitRow(start, request);
    }

    /** Submits {@code request}, whose body is in {@link #requestRow}. */
    private void submitRow(OperationStart start, RowOperation request) {
        requestRow.setEnvelope(start.source().getPrincipal(), request, request.getShard(sharding));
        requestRow.setSource(start.source().getRequestSource());
        if (fullQueues.isFull(requestRow, start.startNanos())) {
            start.finishOperation(QUEUE_FULL);
        } else {
            rowChannel.submitRow(requestRow, openRows.addRow(start, request.reportsDuration()));
        }
    }

    private RequestSubmitter getSubmitter(OperationStart start) {
        return Objects.requireNonNullElse(start.source().getSubmitter(), backendClient);
    }

    private void recordDuration(OperationStart start, TransferView transfer) {
        if (transfer.state().isTerminal()) {
            durations.recordTransferDuration(clock.getNanos() - start.startNanos());
            durationFlush.scheduleFlush();
        }
    }

    /** Ends an operation whose response is a row. Any other continues as an {@link Execution}. */
    private final class RowReceiver implements ClientSink {
        @Override
        public void sendRow(long requestId, ResponseRow row) {
            boolean reportsDuration = openRows.reportsDuration(requestId);
            OperationStart start = openRows.removeRow(requestId);
            Principal viewer = start.source().getPrincipal();
            getSubmitter(start).recordProgress();
            if (row.getTypeCode() != TransferResponseRow.TYPE_CODE) {
                start.finishOperation(toResult(ResponseCodec.decodeRow(row), viewer));
                return;
            }
            var transfer = new TransferResponseRow(row);
            if (reportsDuration) {
                recordDuration(start, transfer);
            }
            if (participantNames.containsParties(transfer)) {
                start.finishOperation(new TransferResult(transfer, viewer));
            } else {
                new Execution(start).sendView(transfer.toResponse());
            }
        }

        @Override
        public void sendResponse(long requestId, MachineRequest request, MachineResponse response) {
            OperationStart start = openRows.removeRow(requestId);
            OperationSource source = start.source();
            if (Problems.QUEUE_FULL.equals(response)
                    && !source.getRequestSource().canWait()) {
                fullQueues.recordRefusal(
                        source.getPrincipal().participantId(),
                        request.getShard(sharding),
                        request.getWorkClass(),
                        source.getRequestSource(),
                        clock.getNanos());
            }
            new Execution(start).resumeCall((RowOperation) request, (Response) response);
        }
    }

    private Result toResult(View view, Principal viewer) {
        return switch (view) {
            case Response.Transfer transfer -> new TransferResult(transfer, viewer);
            case View.RefundedTransfer(Response.Transfer transfer, long refundedAmount) ->
                (output, includeSteps) ->
                        LedgerJson.writeTransfer(output, transfer, refundedAmount, viewer, includeSteps);
            case Response.Account account -> (output, _) -> LedgerJson.writeAccount(output, account);
            case Response.Problem problem when problem.equals(Problems.QUEUE_FULL) -> QUEUE_FULL;
            case Response.Problem problem -> problem.equals(Backend.OVERLOADED) ? OVERLOADED : ApiException.of(problem);
            case Response.EntryPage page -> (output, _) -> LedgerJson.writeEntries(output, page);
            case Response.ExportPage page ->
                (output, _) ->
                        ExportJson.writePage(output, page, gateway.config().shardCount());
            case Response.HoldPage page ->
                (output, includeSteps) -> LedgerJson.writeHolds(output, page, viewer, includeSteps);
            case View.RecallPage(Response.HoldPage page) ->
                (output, includeSteps) -> LedgerJson.writeRecalls(output, page, viewer, includeSteps);
            case Response.AccountPage page -> (output, _) -> LedgerJson.writeAccountPage(output, page);
            case View.TransferGroup group ->
                (output, includeSteps) -> LedgerJson.writeGroup(output, group, viewer, includeSteps);
            case Response.Accounts accounts -> (output, _) -> LedgerJson.writeAccounts(output, accounts);
            case Response.Usage usage ->
                (output, _) -> output.writeWithGenerator(json -> ParticipantJson.writeUsage(
                        json, usage, gateway.backend().getRequestUsages()));
            case Response.SiteStatus status ->
                (output, _) -> output.writeWithGenerator(json -> StatusJson.writeStatus(
                        json, gateway.config().node(), gateway.backend().getClusterView(), status));
            default -> (output, _) -> output.writeWithGenerator(json -> OperatorJson.writeView(json, view));
        };
    }

    /** Returns whether {@code view}, as the answer to a change of an alias, can tell another participant's alias from an unknown one. */
    private static boolean revealsExistence(View view) {
        return view instanceof Response.Problem problem
                && switch (problem.code()) {
                    case FORBIDDEN, ALIAS_NOT_FOUND, PRECONDITION_FAILED -> true;
                    default -> false;
                };
    }

    private static boolean isRefusedForCapacity(View view) {
        return view instanceof Response.Problem problem
                && (problem.code() == ErrorCode.QUOTA_EXCEEDED || problem.code() == ErrorCode.CAPACITY_EXCEEDED);
    }

    /** One admitted operation. */
    private final class Execution implements RouteCall, RequestSubmitter {
        private final RequestSubmitter client;
        private final Exchange exchange;
        private final Principal principal;
        private final OperationStart start;
        private final ParticipantQueue queue;

        private boolean reportsDuration;
        private boolean changesAlias;
        private boolean createsAlias;
        private boolean readsAlias;
        private @Nullable Runnable restartAction;
        private boolean restarted;

        /** The shards that the operation has reserved in its {@link FanOutQueue}, or 0. */
        private int fanOutShardCount;

        private @Nullable Future<?> fanOutTimer;

        Execution(OperationStart start) {
            this.start = start;
            client = getSubmitter(start);
            exchange = start.source().getExchange();
            principal = start.source().getPrincipal();
            queue = start.source().getQueue();
        }

        /** Continues after {@code request} has got {@code response} as a row's first attempt. */
        void resumeCall(RowOperation request, Response response) {
            reportsDuration = request.reportsDuration();
            client.wrapCallback(
                            principal,
                            request,
                            wrapCallback(principal, request, last -> request.continueCall(last, this)))
                    .accept(response);
        }

        @Override
        public Principal getPrincipal() {
            return principal;
        }

        @Override
        public void submitRequest(Principal submitter, Request request, Consumer<Response> callback) {
            client.submitRequest(submitter, request, wrapCallback(submitter, request, callback));
        }

        @Override
        public Consumer<Response> wrapCallback(Principal submitter, Request request, Consumer<Response> callback) {
            // A call with a restart action is repeated as a whole, and a fenced write has a shorter deadline.
            if (restartAction != null || !request.getWorkClass().isWrite() || request instanceof FencedWrite) {
                return callback;
            }
            return response -> {
                if (!tryRetryRefusal(response, () -> submitRequest(submitter, request, callback))) {
                    callback.accept(response);
                }
            };
        }

        /**
         * Schedules {@code retry} if {@code view} is a refusal for the load of all participants. The limits of an owner or a worker do not
         * know who has caused the backlog, so only the heaviest participants get those refusals at once.
         */
        private boolean tryRetryRefusal(View view, Runnable retry) {
            if (!(Problems.SHARD_OVERLOADED.equals(view) || Backend.OVERLOADED.equals(view))) {
                return false;
            }
            long ageNanos = System.nanoTime() - start.startNanos();
            if (!queue.isBelowHeaviest() || ageNanos >= RETRY_TIMEOUT_NANOS || exchange.isClosed()) {
                return false;
            }
            long delayNanos = Math.max(MIN_RETRY_DELAY_NANOS, ageNanos / RETRY_DELAY_DIVISOR);
            var _ = backendClient
                    .getEventLoop()
                    .schedule(retry, Math.min(delayNanos, RETRY_TIMEOUT_NANOS - ageNanos), TimeUnit.NANOSECONDS);
            return true;
        }

        @Override
        public void submitRequest(Request request) {
            reportsDuration = request.reportsDuration();
            if (request instanceof Request.CutQuery query) {
                int shardCount = query.getShards(sharding).size();
                runFanOut(shardCount, () -> client.submitRequest(principal, request, this::sendView));
            } else {
                submitRequest(principal, request, this::sendView);
            }
        }

        @Override
        public void runFanOut(int shardCount, Runnable task) {
            if (fanOutShardCount > 0) {
                task.run();
                return;
            }
            Runnable startAction = () -> {
                fanOutShardCount = shardCount;
                if (fanOutTimer != null) {
                    fanOutTimer.cancel(false);
                }
                if (exchange.isClosed()) {
                    finishOperation(Backend.OVERLOADED);
                } else {
                    task.run();
                }
            };
            getFanOuts().reserveRequests(principal.tokenId(), exchange, shardCount, startAction);
            if (fanOutShardCount == 0 && !start.source().getRequestSource().canWait()) {
                Runnable timeoutAction = () -> {
                    getFanOuts().cancelReservation(principal.tokenId(), exchange, startAction);
                    finishOperation(Backend.OVERLOADED);
                };
                fanOutTimer =
                        backendClient.getEventLoop().schedule(timeoutAction, FAN_OUT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            }
        }

        private FanOutQueue getFanOuts() {
            return fanOutsByParticipantId.computeIfAbsent(principal.participantId(), _ -> new FanOutQueue());
        }

        @Override
        public void setRestartAction(Runnable restartAction) {
            this.restartAction = restartAction;
        }

        private boolean tryRestart(View view) {
            if (restartAction == null) {
                return false;
            }
            if (restarted) {
                return client.tryScheduleRetry(restartAction) || tryRetryRefusal(view, restartAction);
            }
            restarted = true;
            restartAction.run();
            return true;
        }

        @Override
        public void sendView(View view) {
            if (createsAlias && isRefusedForCapacity(view)) {
                queue.recordRefusedAliasCreation();
            }
            if (countsAsLookup(view) && !queue.tryAcquireAliasLookup()) {
                finishOperation(ParticipantQueue.ALIAS_LOOKUPS_EXCEEDED);
                return;
            }
            if (reportsDuration && view instanceof Response.Transfer transfer) {
                recordDuration(start, transfer);
            }
            if (!Problems.isOverloaded(view)) {
                client.recordProgress();
            } else if (tryRestart(view)) {
                return;
            }
            if (needsNewerSettings(view)) {
                refreshSettings(() -> finishOperation(view));
            } else {
                finishOperation(view);
            }
        }

        /** A participant learns nothing from its own aliases, and reads each before it moves it. */
        private boolean countsAsLookup(View view) {
            if (readsAlias && view instanceof View.AliasWithValue found) {
                String holderName = found.alias().participant();
                Settings.Participant holder = holderName == null
                        ? null
                        : gateway.settings().getNewest().participants().get(holderName);
                return holder == null || holder.id() != principal.participantId();
            }
            // While a miss leaves no alias, creations are lookups. Both results must count, or the 429 would
            // distinguish them.
            if (createsAlias && view instanceof Response.Problem problem) {
                return isRefusedForCapacity(problem)
                        || (problem.code() == ErrorCode.ALIAS_EXISTS && queue.hasRecentRefusedAliasCreation());
            }
            return (readsAlias || changesAlias) && revealsExistence(view);
        }

        private void finishOperation(View view) {
            start.finishOperation(toResult(view, principal));
            if (fanOutShardCount > 0) {
                getFanOuts().releaseRequests(fanOutShardCount);
            }
        }
    }
}
