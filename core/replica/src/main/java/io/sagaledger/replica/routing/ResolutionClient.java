package io.sagaledger.replica.routing;

import io.sagaledger.replica.machine.MachineProtocol;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.RequestSource;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.machine.WriteCall;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.IdMap;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Runs the writes that {@link WriteLookup#needsResolution}. Their client gets one response, as for any other request. */
public final class ResolutionClient implements ClientSink {
    private final HostContext context;
    private final Router router;
    private final CallbackClient requests;
    private final LookupClient writes;
    private final int ownClient;
    private final IdMap<Attempt> attempts = new IdMap<>();
    private long lastAttemptId;

    private record Attempt(Resolution resolution, Predicate<ResponseRow> isFinal, Consumer<MachineResponse> callback) {}

    public ResolutionClient(HostContext context, Router router, CallbackClient requests, LookupClient writes) {
        this.context = context;
        this.router = router;
        this.requests = requests;
        this.writes = writes;
        ownClient = router.addClient(this);
    }

    /** See {@link Router#routeRequest}. */
    public void routeRequest(RequestRow request, int client, long requestId) {
        MachineProtocol protocol = context.getProtocol();
        MachineRequest write = request.decodeRequest(protocol.getRequestFormat());
        protocol.getWriteLookup()
                .resolveWrite(
                        write,
                        new Resolution(
                                request.getPrincipal(),
                                write,
                                request.getSource(),
                                router.getClient(client),
                                requestId));
    }

    @Override
    public void sendRow(long attemptId, ResponseRow response) {
        Attempt attempt = Objects.requireNonNull(attempts.remove(attemptId));
        if (attempt.isFinal().test(response)) {
            attempt.resolution().client.sendRow(attempt.resolution().requestId, response);
        } else {
            attempt.callback().accept(context.getProtocol().decodeResponse(response));
        }
    }

    @Override
    public void sendResponse(long attemptId, MachineRequest write, MachineResponse response) {
        Objects.requireNonNull(attempts.remove(attemptId)).callback().accept(response);
    }

    private final class Resolution implements WriteCall {
        private final Principal principal;
        private final MachineRequest unresolvedWrite;
        private final RequestSource source;
        private final ClientSink client;
        private final long requestId;
        private final long startNanos = context.getNowNanos();

        Resolution(
                Principal principal,
                MachineRequest unresolvedWrite,
                RequestSource source,
                ClientSink client,
                long requestId) {
            this.source = source;
            this.principal = principal;
            this.unresolvedWrite = unresolvedWrite;
            this.client = client;
            this.requestId = requestId;
        }

        @Override
        public Principal getPrincipal() {
            return principal;
        }

        @Override
        public long getAgeNanos() {
            return context.getNowNanos() - startNanos;
        }

        @Override
        public long getClusterTimeMillis() {
            return context.getClusterTimeMillis();
        }

        @Override
        public void submitRequest(MachineRequest request, Consumer<MachineResponse> callback) {
            requests.submitRequest(principal, request, getShard(request), source, callback);
        }

        @Override
        public void submitWrite(
                MachineRequest write, Predicate<ResponseRow> isFinal, Consumer<MachineResponse> callback) {
            attempts.add(++lastAttemptId, new Attempt(this, isFinal, callback));
            RequestRow row = RequestRow.of(
                    principal, write, getShard(write), context.getProtocol().getRequestFormat());
            row.setSource(source);
            writes.routeRequest(row, ownClient, lastAttemptId);
        }

        /** A client that repeats the write resolves it again. */
        @Override
        public void sendResponse(MachineResponse response) {
            client.sendResponse(requestId, unresolvedWrite, response);
        }

        private int getShard(MachineRequest request) {
            return request.getShard(context.getTopology().sharding());
        }
    }
}
