package io.sagaledger.gateway.operation;

import io.sagaledger.gateway.Access;
import io.sagaledger.gateway.Backend;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.json.EncodedProblem;
import io.sagaledger.gateway.json.Fields;
import io.sagaledger.gateway.json.LedgerJson;
import io.sagaledger.gateway.json.OperatorJson;
import io.sagaledger.gateway.json.Result;
import io.sagaledger.gateway.json.StatusJson;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.replica.machine.Principal;
import java.util.function.Consumer;

/** Authorizes, admits and executes operations, for single requests and batch lines alike. Confined to one event loop. */
public final class OperationExecutor {
    /** Encoded once, because an overloaded node writes it 100,000 times per second. */
    public static final Result OVERLOADED = EncodedProblem.encodeProblem(Backend.OVERLOADED);

    private final GatewayContext gateway;
    private final BackendClient client;
    private final TransferAuthorizer authorizer;
    private final SettingsOperations settingsOperations;
    private final int shardCount;

    /** Receives results on the event loop. */
    @FunctionalInterface
    public interface ResultListener {
        void onResult(long index, Result result);
    }

    public OperationExecutor(GatewayContext gateway, BackendClient client, TransferAuthorizer authorizer) {
        this.gateway = gateway;
        this.client = client;
        this.authorizer = authorizer;
        this.settingsOperations = new SettingsOperations(client, gateway.settings());
        this.shardCount = gateway.config().shardCount();
    }

    /**
     * Starts an operation, whose result reaches {@code listener} later, with {@code index}. Does not retain {@code fields}.
     *
     * @throws ApiException if the operation is refused, in which case nothing was submitted
     */
    public void executeOperation(
            Operation operation, Fields fields, Principal principal, ResultListener listener, long index) {
        if (operation.getAccess() == Access.OPERATOR && !principal.isOperator()) {
            throw ApiException.of(ErrorCode.FORBIDDEN, operation.getName() + " needs the operator token");
        }
        Execution execution = new Execution(operation, principal, listener, index);
        execution.quota.acquireOperation(execution.startNanos);
        try {
            execution.startOperation(fields);
        } catch (RuntimeException exception) {
            execution.quota.releaseOperation();
            throw exception;
        }
    }

    private Result toResult(Response response) {
        return switch (response) {
            case Response.Transfer transfer ->
                (output, includeSteps) -> LedgerJson.writeTransfer(output, transfer, includeSteps);
            case Response.Account account -> (output, _) -> LedgerJson.writeAccount(output, account);
            case Response.Problem problem -> problem.equals(Backend.OVERLOADED) ? OVERLOADED : ApiException.of(problem);
            case Response.EntryPage page -> (output, _) -> LedgerJson.writeEntries(output, page);
            case Response.Accounts accounts -> (output, _) -> LedgerJson.writeAccounts(output, accounts);
            case Response.Audit audit -> (output, _) -> OperatorJson.writeAudit(output.getGenerator(), audit);
            case Response.SiteStatus status ->
                (output, _) -> StatusJson.writeStatus(
                        output.getGenerator(),
                        gateway.config().node(),
                        gateway.backend().getClusterView(),
                        status);
            default ->
                throw new IllegalStateException("no operation has a response of type "
                        + response.getClass().getSimpleName());
        };
    }

    /** One admitted operation. */
    private final class Execution implements Consumer<Response> {
        private final Operation operation;
        private final Principal principal;
        private final ResultListener listener;
        private final long index;
        private final Admission.Quota quota;
        private final long startNanos = System.nanoTime();

        Execution(Operation operation, Principal principal, ResultListener listener, long index) {
            this.operation = operation;
            this.principal = principal;
            this.listener = listener;
            this.index = index;
            this.quota = gateway.admission().getQuota(principal);
        }

        void startOperation(Fields fields) {
            switch (operation) {
                case CREATE_TRANSFER -> submitRequest(RequestFactory.createTransfer(fields, false));
                case CREATE_HOLD -> submitRequest(RequestFactory.createTransfer(fields, true));
                case GET_ACCOUNT -> submitRequest(RequestFactory.getAccount(fields));
                case FIND_TRANSFER -> submitRequest(RequestFactory.findTransfer(fields));
                case SUBMIT_VERDICT ->
                    authorizer.submitVerdict(principal, RequestFactory.submitVerdict(fields, shardCount), this);
                case CREATE_ACCOUNT -> submitRequest(RequestFactory.createAccount(fields, principal));
                case UPDATE_ACCOUNT -> submitRequest(RequestFactory.updateAccount(fields));
                case DEPOSIT -> submitRequest(RequestFactory.depositFunds(fields));
                case WITHDRAW -> submitRequest(RequestFactory.withdrawFunds(fields));
                case LIST_ENTRIES -> submitRequest(RequestFactory.listEntries(fields));
                case GET_ACCOUNTS -> submitRequest(RequestFactory.getAccounts(fields));
                case GET_AUDIT -> submitRequest(RequestFactory.getAudit(fields));
                case GET_STATUS -> submitRequest(new Request.GetStatus());
                case GET_TRANSFER ->
                    authorizer.readTransfer(principal, RequestFactory.getTransfer(fields, shardCount), this);
                case ACCEPT_TRANSFER ->
                    authorizer.decideHold(principal, RequestFactory.acceptHold(fields, shardCount), this);
                case REJECT_TRANSFER ->
                    authorizer.decideHold(principal, RequestFactory.rejectHold(fields, shardCount), this);
                case CREATE_REFUND ->
                    authorizer.refundTransfer(principal, RequestFactory.createRefund(fields, shardCount), this);
                case LIST_PARTICIPANTS -> settingsOperations.listParticipants(fields, this::completeOperation);
                case PUT_PARTICIPANT -> settingsOperations.putParticipant(fields, this::completeOperation);
                case CREATE_TOKEN -> settingsOperations.createToken(fields, this::completeOperation);
                case REVOKE_TOKEN -> settingsOperations.revokeToken(fields, this::completeOperation);
                case LIST_FEES -> settingsOperations.listFees(fields, this::completeOperation);
                case PUT_FEE -> settingsOperations.putFee(fields, this::completeOperation);
            }
        }

        private void submitRequest(Request request) {
            client.submitRequest(principal, request, this);
        }

        @Override
        public void accept(Response response) {
            if (operation == Operation.CREATE_TRANSFER
                    && response instanceof Response.Transfer transfer
                    && transfer.state().isTerminal()) {
                gateway.metrics().recordTransferDuration(System.nanoTime() - startNanos);
            }
            completeOperation(toResult(response));
        }

        private void completeOperation(Result result) {
            quota.releaseOperation();
            listener.onResult(index, result);
        }
    }
}
