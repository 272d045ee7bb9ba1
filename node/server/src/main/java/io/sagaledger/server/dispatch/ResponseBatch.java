package io.sagaledger.server.dispatch;

import io.sagaledger.codec.RecordQueue;
import io.sagaledger.model.Response;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.ResponseRow;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Responses that one worker collects and then passes to one API thread. */
final class ResponseBatch {
    private static final Logger LOGGER = LoggerFactory.getLogger(ResponseBatch.class);

    private final List<Consumer<Response>> callbacks = new ArrayList<>();
    private final List<Response> responses = new ArrayList<>();

    private final RowExchange rowExchange;

    /** For each row, its request id and the response. */
    private final RecordQueue rows;

    private int rowCount;

    ResponseBatch(RowExchange rowExchange) {
        this.rowExchange = rowExchange;
        rows = rowExchange.takeQueue();
    }

    void addRow(long requestId, ResponseRow response) {
        rows.addValue(requestId);
        rows.addRecord(response);
        rowCount++;
    }

    /** Adds a response that is no row to the request row {@code requestId}. */
    void addResponse(long requestId, MachineRequest request, Response response) {
        addResponse(_ -> rowExchange.getReceiver().sendResponse(requestId, request, response), response);
    }

    void addResponse(Consumer<Response> callback, Response response) {
        callbacks.add(callback);
        responses.add(response);
    }

    int getResponseCount() {
        return responses.size() + rowCount;
    }

    /** Runs on the API thread. */
    void deliverResponses() {
        deliverRows();
        for (int index = 0; index < responses.size(); index++) {
            Response response = responses.get(index);
            try {
                callbacks.get(index).accept(response);
            } catch (RuntimeException exception) {
                LOGGER.error(
                        "Cannot process a response of type {}",
                        response.getClass().getSimpleName(),
                        exception);
            }
        }
    }

    private void deliverRows() {
        ResponseRow response = rowExchange.getWorkingRow();
        while (!rows.isEmpty()) {
            long requestId = rows.removeValue();
            rows.removeRecord(response);
            try {
                rowExchange.getReceiver().sendRow(requestId, response);
            } catch (RuntimeException exception) {
                LOGGER.error("Cannot process a response row with typeCode={}", response.getTypeCode(), exception);
            }
        }
        rowExchange.recycleQueue(rows);
    }
}
