package io.sagaledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpMethod;
import io.sagaledger.model.Problems;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.RequestSource;
import io.sagaledger.replica.machine.WorkClass;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(booleans = {false, true})
class BatchTest extends GatewayTestBase {
    private static final String READ_LINE = "{'op':'get_account','id':1}\n";

    @Parameter
    boolean http2;

    @Test
    void writesEachResultWhenItIsReady() throws Exception {
        backend.deferredRequests = request -> request.getWorkClass().isWrite();
        DuplexClient batch = openBatch("");

        batch.writeJson("{'op':'create_transfer','key':'é\\n','payer':1,'payee':2,'amount':5}\n" + READ_LINE);
        assertThat(batch.readLine().get("index").asInt()).isEqualTo(1);
        batch.endRequest();
        backend.deferredResponses.take().run();

        JsonNode transfer = batch.readLine().get("body");
        assertThat(transfer.get("key").asText()).isEqualTo("é\n");
        assertThat(transfer.has("steps")).isFalse();
        assertThat(batch.readLine()).isNull();
    }

    @Test
    void startsChangesOfTheSettingsAsEarlierOnesEndWithoutDelayingAnotherBatch() throws Exception {
        String line = "{'op':'put_participant','name':'bank'}\n";
        backend.deferredRequests = request -> request.getWorkClass().isWrite();
        DuplexClient bulk = openStream(http2, FakeBackend.OPERATOR_TOKEN, HttpMethod.POST, "/v1/batch");
        bulk.writeJson(line.repeat(16) + READ_LINE + line.repeat(84));
        bulk.endRequest();
        assertThat(bulk.readRawLine()).startsWith("{\"index\":16,");

        DuplexClient urgent = openStream(http2, FakeBackend.OPERATOR_TOKEN, HttpMethod.POST, "/v1/batch");
        urgent.writeJson(line + READ_LINE);
        assertThat(urgent.readLine().get("index").asInt()).isEqualTo(1);
        assertThat(backend.deferredResponses).hasSize(17);

        for (int count = 0; count < 101; count++) {
            backend.deferredResponses.take().run();
        }
        assertThat(bulk.countRemainingLines("\"status\":200")).isEqualTo(100);
    }

    @Test
    void includesStepsOnRequest() throws Exception {
        DuplexClient batch = openBatch("?steps=true");
        batch.writeJson("{'op':'get_transfer','payer':1,'key':'a'}\n");

        assertThat(batch.readLine().at("/body/steps")).hasSize(4);
    }

    @Test
    void ignoresByteOrderMarkBlankLinesAndChunkBoundaries() throws Exception {
        DuplexClient batch = openBatch("");
        String content = "\uFEFF" + READ_LINE.replace("\n", "\r\n") + "\r\n \t\n" + READ_LINE + READ_LINE.strip();
        content.chars().forEach(character -> batch.writeJson(Character.toString(character)));
        batch.endRequest();

        assertThat(readStatuses(batch)).isEqualTo(Map.of(0, 200, 1, 200, 2, 200));
    }

    @Test
    void invalidLinesFailSeparately() throws Exception {
        DuplexClient batch = openBatch("");
        String longLine = " ".repeat(GatewayLimits.DEFAULT.maxLineBytes() * 10) + READ_LINE;
        batch.writeJson("{'op':'get_account',\n'id':1}\n" + READ_LINE + longLine
                + "{'op':'get_audit'}\n{'op':'get_account','id':1,'amount':1}\n" + READ_LINE);
        batch.endRequest();

        assertThat(readStatuses(batch)).isEqualTo(Map.of(0, 400, 1, 400, 2, 200, 3, 413, 4, 400, 5, 400, 6, 200));
        assertThat(backend.requests).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[\nLINE,\nLINE\n]",
                "\uFEFF\r\n [LINE,\nLINE\n]",
                "{'ops': [LINE,\nLINE\n]}",
                "{\n 'ops': [\nLINE\n]\n}"
            })
    void executesNothingOfAJsonArray(String template) throws Exception {
        String content = template.replace("LINE", READ_LINE.strip());
        DuplexClient stream = openBatch("");
        content.chars().forEach(character -> stream.writeJson(Character.toString(character)));
        stream.endRequest();

        Reply file = sendRequest(FakeBackend.PAYER_TOKEN, "POST /v1/batch", content);

        assertThat(file.status()).isEqualTo(400);
        assertThat(file.body().get("detail").asText()).contains("inside a JSON array");
        assertThat(stream.readRemainingLines())
                .allMatch(result -> result.get("status").asInt() == 400)
                .anyMatch(result -> result.at("/body/detail").asText().contains("inside a JSON array"));
        assertThat(backend.requests).isEmpty();
    }

    @Test
    void executesTheOtherLinesAfterBracketsInAStringOrInALaterLine() throws Exception {
        DuplexClient batch = openBatch("");
        batch.writeJson("{'op':'get_account','id':'\\'['}\n[\n" + READ_LINE);
        batch.endRequest();

        assertThat(readStatuses(batch)).isEqualTo(Map.of(0, 400, 1, 400, 2, 200));
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-16", "UTF-16LE", "UTF-16BE", "x-UTF-16LE-BOM", "UTF-32LE"})
    void namesTheEncodingOfABodyThatIsNotUtf8(Charset charset) throws Exception {
        for (String route : List.of("POST /v1/batch", "POST /v1/transfers")) {
            Reply reply = sendRequest(buildRequest(FakeBackend.PAYER_TOKEN, route, "")
                    .POST(BodyPublishers.ofByteArray(toJson(READ_LINE).getBytes(charset))));

            assertThat(reply.status()).isEqualTo(400);
            assertThat(reply.body().get("detail").asText()).contains("UTF-16");
        }
    }

    @Test
    void givesNoIndexToALongBlankLine() throws Exception {
        DuplexClient batch = openBatch("");
        String padding = " \t".repeat(GatewayLimits.DEFAULT.maxLineBytes());
        batch.writeJson(padding + "\r\n" + READ_LINE + READ_LINE.strip());
        batch.writeJson(padding + "\n" + READ_LINE + padding);
        batch.endRequest();

        assertThat(readStatuses(batch)).isEqualTo(Map.of(0, 200, 1, 413, 2, 200));
    }

    @Test
    void overloadRefusesNewOperationsInAnyLayoutButNotDecisions() throws Exception {
        sendRequest(FakeBackend.PAYER_TOKEN, "GET /v1/accounts/1", "");
        backend.override = request -> request.getWorkClass() == WorkClass.READ ? Problems.QUEUE_FULL : null;
        DuplexClient batch = openBatch("");
        String verdictLine = "{'op':'submit_verdict','id':'%s','approved':true,'epoch':1}\n"
                .formatted(FakeBackend.TRANSFER_ID.toApiString());

        batch.writeJson(READ_LINE + "\n{ 'id':1, 'op':'get_account' }\n" + verdictLine);
        batch.endRequest();

        assertThat(readStatuses(batch)).isEqualTo(Map.of(0, 429, 1, 429, 2, 200));
    }

    @Test
    void revocationEndsTheStreamAfterTheOutstandingResults() throws Exception {
        backend.deferredRequests = _ -> true;
        DuplexClient batch = openBatch("");
        batch.writeJson(READ_LINE);
        Runnable outstandingResponse = backend.deferredResponses.take();

        backend.localSettings = FakeBackend.createSettings(2, Map.of());
        batch.writeJson(READ_LINE);
        assertThat(batch.readLine().get("status").asInt()).isEqualTo(401);
        outstandingResponse.run();

        assertThat(readStatuses(batch)).isEqualTo(Map.of(0, 200));
    }

    @Test
    void revocationEndsAnIdleStream() throws Exception {
        DuplexClient batch = openBatch("");
        batch.writeJson(READ_LINE);
        batch.readLine();

        backend.localSettings = FakeBackend.createSettings(2, Map.of());

        assertThat(batch.readLine()).isNull();
    }

    @Test
    void stopsReadingWhileTooManyLinesAreOutstanding() throws Exception {
        int lineCount = 220_000;
        backend.deferredRequests = _ -> true;
        DuplexClient batch = openBatch("");
        batch.writeJson(READ_LINE.repeat(lineCount));
        batch.endRequest();
        List<Runnable> responses = new ArrayList<>();
        while (responses.size() < 200_000) {
            responses.add(backend.deferredResponses.take());
        }

        // The rest of the last socket read is still executed. A slow host can only shorten this loop.
        for (Runnable response; (response = backend.deferredResponses.poll(300, TimeUnit.MILLISECONDS)) != null; ) {
            responses.add(response);
        }
        assertThat(responses.size()).isLessThan(lineCount);

        responses.forEach(Runnable::run);
        for (int index = responses.size(); index < lineCount; index++) {
            backend.deferredResponses.take().run();
        }
        assertThat(batch.countRemainingLines("balance")).isEqualTo(lineCount);
    }

    @Test
    void cancellationDiscardsAnUnterminatedLineAndReleasesTheQuota() throws Exception {
        restartGateway(new GatewayLimits(1_000, 1_000, 10, 60_000, 1, 1_000_000), null);
        backend.deferredRequests = GetAccount.class::isInstance;
        DuplexClient batch = openBatch("");
        batch.writeJson(READ_LINE + READ_LINE.strip());
        Runnable response = backend.deferredResponses.take();

        batch.cancelRequest();
        response.run();

        while (sendRequest(FakeBackend.PAYER_TOKEN, "GET /v1/status", "").status() == 429) {
            Thread.sleep(10);
        }
        assertThat(backend.deferredResponses).isEmpty();
    }

    private DuplexClient openBatch(String query) {
        return openStream(http2, FakeBackend.PAYER_TOKEN, HttpMethod.POST, "/v1/batch" + query);
    }

    private static Map<Integer, Integer> readStatuses(DuplexClient batch) throws Exception {
        return batch.readRemainingLines().stream()
                .collect(Collectors.toMap(
                        line -> line.get("index").asInt(),
                        line -> line.get("status").asInt()));
    }

    @Test
    void delaysABatchWithADeclaredLengthInAnOverloadAndRepeatsWhatAShardRefuses() throws Exception {
        sendRequest(FakeBackend.PAYER_TOKEN, "GET /v1/accounts/1", "");
        backend.submittedRows.clear();
        AtomicInteger attemptCount = new AtomicInteger();
        backend.override = _ -> attemptCount.incrementAndGet() <= 2 ? Problems.QUEUE_FULL : null;

        String results = sendUnchecked(buildRequest(
                        FakeBackend.PAYER_TOKEN,
                        "POST /v1/batch",
                        "{'op':'create_transfer','key':'k','payer':1,'payee':2,'amount':5}\n"))
                .body();

        assertThat(MAPPER.readTree(results).get("status").asInt()).isEqualTo(200);
        assertThat(backend.submittedRows).hasSize(3).allMatch(row -> row.getSource() == RequestSource.SMALL_BATCH);
    }

    @Test
    void refusesTheLinesOfAStreamForAFullQueueWithoutSubmittingAllOfThem() throws Exception {
        sendRequest(FakeBackend.PAYER_TOKEN, "GET /v1/accounts/1", "");
        backend.override = _ -> Problems.QUEUE_FULL;
        DuplexClient batch = openBatch("");

        // A pause can end between two lines, but not between all of them.
        for (int index = 0; index < 100; index++) {
            batch.writeJson(READ_LINE);
            assertThat(batch.readLine().get("status").asInt()).isEqualTo(429);
        }

        assertThat(backend.submittedRows.stream().filter(row -> row.getSource() == RequestSource.STREAM))
                .isNotEmpty()
                .hasSizeLessThan(100);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'status':'frozen'                       | DECISION
            'status':'closed'                       | DECISION
            'status':'open'                         | NEW_WRITE
            'status':'frozen','limits':{'daily':1}  | NEW_WRITE
            """)
    void submitsAFreezeOrClosureAsADecision(String fields, WorkClass expectedClass) throws Exception {
        DuplexClient batch = openBatch("");
        batch.writeJson("{'op':'update_account','id':1," + fields + "}\n");
        batch.endRequest();

        readStatuses(batch);
        sendUnchecked(buildRequest(FakeBackend.PAYER_TOKEN, "PATCH /v1/accounts/1", "{" + fields + "}"));

        assertThat(backend.submittedRows.stream().filter(RequestRow::isWrite).map(RequestRow::getWorkClass))
                .containsExactly(expectedClass, expectedClass);
    }

    @ParameterizedTest
    @CsvSource({"x,20000", "{\"op\":\"get_account\"},20000", "' ',2000000"})
    void slowsABatchWhoseLinesStartNoOperationAndServesTheOthers(String line, int lineCount) throws Exception {
        long nowNanos = System.nanoTime();
        backend.nanoClock = () -> nowNanos;
        String lastLine = "{'op':'get_account','id':1}\n";
        var response = client.sendAsync(
                buildRequest(FakeBackend.PAYER_TOKEN, "POST /v1/batch", (line + "\n").repeat(lineCount) + lastLine)
                        .build(),
                HttpResponse.BodyHandlers.ofString());

        assertThat(sendUnchecked(buildRequest(FakeBackend.PAYEE_TOKEN, "POST /v1/batch", "x\n" + lastLine))
                        .body())
                .hasLineCount(2);
        assertThatThrownBy(() -> response.get(2, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

        var laterNanos = new AtomicLong(nowNanos);
        backend.nanoClock = () -> laterNanos.addAndGet(TimeUnit.SECONDS.toNanos(1));
        assertThat(response.get().body()).hasLineCount(line.isBlank() ? 1 : lineCount + 1);
    }
}
