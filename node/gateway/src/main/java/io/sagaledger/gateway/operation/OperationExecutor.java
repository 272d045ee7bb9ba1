package io.sagaledger.gateway.operation;

import io.sagaledger.gateway.Backend;
import io.sagaledger.gateway.http.Exchange;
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
import io.sagaledger.model.Problems;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.View;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.model.operation.settings.PutAvailability;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.Sharding;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Authorizes, admits and executes operations, for single requests and batch lines alike. Confined to one event loop. */
public final class OperationExecutor {
    /** Encoded once, because an overloaded node writes it 100,000 times per second. */
    public static final Result OVERLOADED = EncodedProblem.encodeProblem(Backend.OVERLOADED);

    /** How long an operation waits in its {@link FanOutQueue}, unless it is a line of a batch that load only slows. */
    private static final long FAN_OUT_TIMEOUT_SECONDS = 10;

    /** Outlasts the backlog that the start of a flood leaves at the shards. */
    private static final long RETRY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A retry waits for this fraction of its operation's age, which bounds the attempts at 26. */
    private static final int RETRY_DELAY_DIVISOR = 4;

    private final GatewayContext gateway;
    private final PayeeLookup payeeLookup;
    private final BackendClient backendClient;
    private final ParticipantNames participantNames;
    private final Map<Integer, FanOutQueue> fanOutsByParticipantId = new HashMap<>();

    /** Receives results on the event loop. */
    @FunctionalInterface
    public interface ResultListener {
        void onResult(long index, Result result);
    }

    public OperationExecutor(GatewayContext gateway, BackendClient backendClient, ParticipantNames participantNames) {
        this.gateway = gateway;
        payeeLookup = new PayeeLookup(gateway.settings());
        this.backendClient = backendClient;
        this.participantNames = participantNames;
    }

    /** Returns whether {@link #refreshSettings} must precede the encoding of {@code view}, because it has a new participant. */
    public boolean needsNewerSettings(View view) {
        return !participantNames.containsAll(view);
    }

    /** Runs {@code action} after a confirmed read of the settings, even a failed one, so that a committed result is still sent. */
    public void refreshSettings(Runnable action) {
        backendClient.submitRequest(Principal.OPERATOR, gateway.settings().createRefreshRequest(), response -> {
            if (response instanceof Response.CurrentSettings current) {
                gateway.settings().recordSettings(current.settings());
            }
            action.run();
        });
    }

    /** Returns how many operations wait in the {@link FanOutQueue} of {@code principal}, or 0 if none of them belongs to {@code exchange}. */
    public int getWaitingFanOutCount(Principal principal, Exchange exchange) {
        FanOutQueue fanOuts = fanOutsByParticipantId.get(principal.participantId());
        return fanOuts == null ? 0 : fanOuts.getWaiterCount(principal.tokenId(), exchange);
    }

    /**
     * Starts an operation, whose result reaches {@code listener} later, with {@code index}. Does not retain {@code fields}.
     *
     * @throws ApiException if the operation is refused, in which case nothing was submitted
     */
    public void executeOperation(
            RequestSubmitter client,
            Operation operation,
            Fields fields,
            Exchange exchange,
            Principal principal,
            ResultListener listener,
            long index) {
        operation
                .getAccess()
                .checkPrincipal(principal, operation.spec().workClass().isWrite(), gateway.settings());
        Execution execution = new Execution(client, exchange, principal, listener, index);
        if (operation.hasType(PutAvailability.class)) {
            execution.queue.acquireSettingsChange();
        }
        execution.queue.acquireOperation(execution.startNanos, client instanceof RetryingSubmitter);
        try {
            RouteCall call = operation.isFenced()
                    ? FencedCall.create(execution, fields, exchange, gateway.backend(), backendClient.getEventLoop())
                    : execution;
            operation.route().handler().executeRoute(fields, call);
        } catch (RuntimeException exception) {
            execution.queue.releaseOperation();
            throw exception;
        }
    }

    private Result toResult(View view, Principal viewer) {
        return switch (view) {
            case Response.Transfer transfer ->
                (output, includeSteps) -> LedgerJson.writeTransfer(output, transfer, viewer, includeSteps);
            case View.RefundedTransfer(Response.Transfer transfer, long refundedAmount) ->
                (output, includeSteps) ->
                        LedgerJson.writeTransfer(output, transfer, refundedAmount, viewer, includeSteps);
            case Response.Account account -> (output, _) -> LedgerJson.writeAccount(output, account);
            case Response.Problem problem -> problem.equals(Backend.OVERLOADED) ? OVERLOADED : ApiException.of(problem);
            case Response.EntryPage page -> (output, _) -> LedgerJson.writeEntries(output, page);
            case Response.ExportPage page ->
                (output, _) ->
                        ExportJson.writePage(output, page, gateway.config().shardCount());
            case Response.HoldPage page ->
                (output, includeSteps) -> LedgerJson.writeHolds(output, page, viewer, includeSteps);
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

    /** One admitted operation. */
    private final class Execution implements RouteCall, RequestSubmitter, Consumer<Response> {
        private final RequestSubmitter client;
        private final Exchange exchange;
        private final Principal principal;
        private final ResultListener listener;
        private final long index;
        private final ParticipantQueue queue;
        private final long startNanos = System.nanoTime();
        private boolean reportsDuration;
        private @Nullable Runnable restartAction;
        private boolean restarted;

        /** The shards that the operation has reserved in its {@link FanOutQueue}, or 0. */
        private int fanOutShardCount;

        private @Nullable Future<?> fanOutTimer;

        Execution(
                RequestSubmitter client, Exchange exchange, Principal principal, ResultListener listener, long index) {
            this.client = client;
            this.exchange = exchange;
            this.principal = principal;
            this.listener = listener;
            this.index = index;
            this.queue = gateway.queues().getQueue(principal);
        }

        @Override
        public Principal getPrincipal() {
            return principal;
        }

        @Override
        public void submitRequest(Principal submitter, Request request, Consumer<Response> callback) {
            // A call with a restart action is repeated as a whole, and a fenced write has a shorter deadline.
            if (restartAction != null || !request.getWorkClass().isWrite() || request instanceof FencedWrite) {
                client.submitRequest(submitter, request, callback);
                return;
            }
            client.submitRequest(submitter, request, response -> {
                if (!tryRetryRefusal(response, () -> submitRequest(submitter, request, callback))) {
                    callback.accept(response);
                }
            });
        }

        /**
         * Schedules {@code retry} if {@code view} is a refusal for the load of all participants. Shards and workers do not know who has
         * caused their backlog, so only the heaviest participants get those refusals at once.
         */
        private boolean tryRetryRefusal(View view, Runnable retry) {
            if (!(Problems.SHARD_OVERLOADED.equals(view) || Backend.OVERLOADED.equals(view))) {
                return false;
            }
            long ageNanos = System.nanoTime() - startNanos;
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
                int shardCount = query.getShards(new Sharding(gateway.config().shardCount()))
                        .size();
                runFanOut(shardCount, () -> client.submitRequest(principal, request, this));
            } else {
                payeeLookup.submitRequest(this, principal, request, this);
            }
        }

        @Override
        public void accept(Response response) {
            if (reportsDuration
                    && response instanceof Response.Transfer transfer
                    && transfer.state().isTerminal()) {
                gateway.metrics().recordTransferDuration(System.nanoTime() - startNanos);
            }
            sendView(response);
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
            if (fanOutShardCount == 0 && !(client instanceof RetryingSubmitter)) {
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

        private void finishOperation(View view) {
            queue.releaseOperation();
            listener.onResult(index, toResult(view, principal));
            if (fanOutShardCount > 0) {
                getFanOuts().releaseRequests(fanOutShardCount);
            }
        }
    }
}
