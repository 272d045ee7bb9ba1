package io.sagaledger.server.dispatch;

import io.sagaledger.model.Response;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.routing.ClientSink;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The responses of one worker's current cycle, by API thread. Confined to that worker unless a method states otherwise. */
final class ResponseOutbox {
    /** Limits how long one task occupies an API thread, as when a takeover ends many sagas in one cycle. */
    private static final int MAX_BATCH_RESPONSE_COUNT = 512;

    private final List<Destination> pendingDestinations = new ArrayList<>();

    /** Thread-safe. {@code receiver} must be thread-safe too. */
    Destination createDestination(Consumer<ResponseBatch> receiver, RowExchange rowExchange) {
        return new Destination(receiver, rowExchange);
    }

    void flushResponses() {
        pendingDestinations.forEach(Destination::flushBatch);
        pendingDestinations.clear();
    }

    /** One API thread. */
    final class Destination implements ClientSink {
        private static final int NO_CLIENT = -1;

        private final RowExchange rowExchange;
        private final Consumer<ResponseBatch> receiver;
        private @Nullable ResponseBatch openBatch;
        private int client = NO_CLIENT;

        private Destination(Consumer<ResponseBatch> receiver, RowExchange rowExchange) {
            this.rowExchange = rowExchange;
            this.receiver = receiver;
        }

        /** Thread-safe. */
        void sendBatch(ResponseBatch batch) {
            receiver.accept(batch);
        }

        /** Thread-safe. */
        RowExchange getRowExchange() {
            return rowExchange;
        }

        /** Returns the number under which {@code host} knows this destination. */
        int getClient(ShardHost host) {
            if (client == NO_CLIENT) {
                client = host.addClient(this);
            }
            return client;
        }

        @Override
        public void sendRow(long requestId, ResponseRow response) {
            getOpenBatch().addRow(requestId, response);
        }

        @Override
        public void sendResponse(long requestId, MachineRequest request, MachineResponse response) {
            getOpenBatch().addResponse(requestId, request, (Response) response);
        }

        /** Returns a batch with room for one response. */
        private ResponseBatch getOpenBatch() {
            ResponseBatch batch = openBatch;
            if (batch == null || batch.getResponseCount() == MAX_BATCH_RESPONSE_COUNT) {
                flushBatch();
                batch = new ResponseBatch(rowExchange);
                openBatch = batch;
                pendingDestinations.add(this);
            }
            return batch;
        }

        private void flushBatch() {
            if (openBatch != null) {
                sendBatch(openBatch);
                openBatch = null;
            }
        }
    }
}
