package io.sagaledger.server.dispatch;

import io.sagaledger.codec.RecordQueue;
import io.sagaledger.model.Response;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.ResponseRow;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Responses that one worker collects and then passes to one API thread. */
final class ResponseBatch {
    private static final Logger LOGGER = LoggerFactory.getLogger(ResponseBatch.class);

    private record ObjectResponse(long requestId, MachineRequest request, Response response) {}

    private final List<ObjectResponse> responses = new ArrayList<>(0);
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
        responses.add(new ObjectResponse(requestId, request, response));
    }

    int getResponseCount() {
        return responses.size() + rowCount;
    }

    /** Runs on the API thread. */
    void deliverResponses() {
        deliverRows();
        for (ObjectResponse entry : responses) {
            try {
                rowExchange.getReceiver().sendResponse(entry.requestId(), entry.request(), entry.response());
            } catch (RuntimeException exception) {
                LOGGER.error(
                        "Cannot process a response of type {}",
                        entry.response().getClass().getSimpleName(),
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
