package io.sagaledger.checker.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.Caller;
import io.sagaledger.checker.history.Json;
import io.sagaledger.checker.history.Micros;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Sends single batch lines with {@code token}, or as the operator if that is null. Each attempt goes to a random node. */
record LineSender(HttpApi api, Random random, @Nullable String token) {
    LineSender(HttpApi api, Random random) {
        this(api, random, null);
    }

    /** Repeats {@code line} until its answer is definite, and returns that body, or a missing node. */
    JsonNode sendLine(ObjectNode line) throws InterruptedException {
        long deadlineMicros = Micros.readClock() + RecordingClient.RETRY_TIMEOUT_MICROS;
        boolean mayHaveEffect = false;
        while (Micros.readClock() < deadlineMicros) {
            JsonNode result = sendAttempt(line);
            int status = result.path("status").asInt(Call.NO_RESPONSE);
            if (status == 200 || (status >= 400 && status < 500 && status != 429)) {
                // A refused payout leaves its key unused, so an earlier attempt can still book it.
                return status != 200 && mayHaveEffect ? MissingNode.getInstance() : result.path("body");
            }
            mayHaveEffect |= status != 429 && status != 503;
            Thread.sleep(RecordingClient.RETRY_DELAY);
        }
        return MissingNode.getInstance();
    }

    private JsonNode sendAttempt(ObjectNode line) throws InterruptedException {
        HttpRequest.Builder request = api.createBatch(api.chooseNode(random), Caller.OPERATOR, line + "\n");
        try {
            return Json.MAPPER.readTree(api.sendRequest(
                            token == null ? request : request.setHeader("Authorization", "Bearer " + token),
                            HttpApi.REQUEST_TIMEOUT)
                    .body());
        } catch (IOException _) {
            return MissingNode.getInstance();
        }
    }
}
