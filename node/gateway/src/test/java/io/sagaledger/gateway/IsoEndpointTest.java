package io.sagaledger.gateway;

import static io.sagaledger.gateway.FakeBackend.PAYER_TOKEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.memory.MemoryBudget;
import io.sagaledger.model.Delivery;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Problems;
import io.sagaledger.model.ReplayGuard;
import io.sagaledger.model.Response;
import io.sagaledger.model.Retention;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Tokens;
import io.sagaledger.model.operation.settings.GetSettings;
import io.sagaledger.model.operation.transaction.GetClaim;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits and the temporary errors of {@code POST /v1/iso20022}. Each test also checks that it releases its memory. */
class IsoEndpointTest extends GatewayTestBase {
    private static final String ROUTE = "POST /v1/iso20022";

    @BeforeEach
    void giveThePayerABic() {
        Settings settings = FakeBackend.INITIAL_SETTINGS;
        Settings.Participant payer = settings.participantsById()
                .get(settings.tokens().get(Tokens.hashToken(PAYER_TOKEN)).participantId());
        // Only the control shard has it, so the gateway must read the settings.
        backend.confirmedSettings = settings.withVersion(2)
                .withParticipant(payer.withDelivery(new Delivery(false, false, false, 8, true, false, "NORTDEFFXXX")));
    }

    private String formatMessage(int transactionCount) {
        String transactions = IntStream.range(0, transactionCount)
                .mapToObj(index -> """
                <CdtTrfTxInf><PmtId><EndToEndId>E</EndToEndId><TxId>T%d</TxId></PmtId><IntrBkSttlmAmt Ccy='EUR'>5</IntrBkSttlmAmt>
                <Dbtr/><DbtrAcct><Id><Othr><Id>1</Id></Othr></Id></DbtrAcct><DbtrAgt/><CdtrAgt/><Cdtr/><CdtrAcct><Id><Othr><Id>2</Id></Othr></Id></CdtrAcct></CdtTrfTxInf>
                """.formatted(index))
                .collect(Collectors.joining());
        return """
                <Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08'><FIToFICstmrCdtTrf>
                <GrpHdr><MsgId>M</MsgId><CreDtTm>%s</CreDtTm><NbOfTxs>%d</NbOfTxs></GrpHdr>%s</FIToFICstmrCdtTrf></Document>
                """.formatted(Instant.ofEpochMilli(backend.getLogTimeMillis()), transactionCount, transactions);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1_000})
    void submitsEachTransactionWithADeadlineAndCountsIt(int transactionCount) throws Exception {
        HttpResponse<String> response =
                sendUnchecked(buildRequest(PAYER_TOKEN, ROUTE, formatMessage(transactionCount)));

        assertThat(response.headers().firstValue("Retry-After")).isEmpty();
        assertThat(response.body().split("<TxSts>ACSC<", -1)).hasSize(transactionCount + 1);
        assertThat(backend.requests)
                .filteredOn(CreateTransfer.class::isInstance)
                .hasSize(transactionCount)
                .allMatch(request -> ((CreateTransfer) request).deadlineMillis() != CreateTransfer.NO_DEADLINE);
        assertThat(sendUnchecked(buildRequest(FakeBackend.OPERATOR_TOKEN, "GET /metrics", ""))
                        .body())
                .contains("sagaledger_gateway_iso20022_transactions_total{message=\"pacs.008\",status=\"ACSC\"} "
                        + transactionCount);
    }

    @ParameterizedTest
    @ValueSource(strings = {"application/xml; charset=utf-8", "text/xml;Charset=\"UTF8\"; version=1"})
    void prefersTheCharsetOfTheContentTypeToTheXmlDeclaration(String contentType) throws Exception {
        String message = "<?xml version='1.0' encoding='ISO-8859-1'?>"
                + formatMessage(1).replace("<EndToEndId>E<", "<EndToEndId>Müller<");

        HttpResponse<String> response =
                sendUnchecked(buildRequest(PAYER_TOKEN, ROUTE, message).header("Content-Type", contentType));

        assertThat(response.body()).contains("<OrgnlEndToEndId>Müller<");
    }

    @ParameterizedTest
    @EnumSource(names = {"NO_QUORUM", "OUTCOME_UNKNOWN", "QUOTA_EXCEEDED"})
    void reportsATemporaryErrorAsPending(ErrorCode error) throws Exception {
        backend.override = request -> request instanceof CreateTransfer ? new Response.Problem(error, "<&>") : null;

        HttpResponse<String> response = sendUnchecked(buildRequest(PAYER_TOKEN, ROUTE, formatMessage(1)));

        assertThat(response.headers().firstValue("Retry-After")).isPresent();
        assertThat(response.body()).contains("<TxSts>PDNG<", "ED06", error.getApiName() + ": &lt;&amp;&gt;");
    }

    @Test
    void reportsAMissingDebitAsPending() throws Exception {
        backend.override =
                request -> request instanceof CreateTransfer ? Response.Problem.ofMissingDebit("lost") : null;

        HttpResponse<String> response = sendUnchecked(buildRequest(PAYER_TOKEN, ROUTE, formatMessage(1)));

        assertThat(response.headers().firstValue("Retry-After")).isPresent();
        assertThat(response.body()).contains("<TxSts>PDNG<", "ED06", "invalid_state: lost");
    }

    @ParameterizedTest
    @CsvSource({"24, 11, true", "96, 11, true", "24, 25, false", "96, 25, false", "96, -13, false", "1, 2, false"})
    void submitsAMessageOnlyWithinAValidityThatALongerKeyPeriodDoesNotExtend(
            int keyHours, int ageHours, boolean isSubmitted) throws Exception {
        setKeyHours(keyHours);

        String report = sendOldMessage(ageHours);

        assertThat(backend.requests)
                .filteredOn(CreateTransfer.class::isInstance)
                .hasSize(isSubmitted ? 1 : 0);
        assertThat(report).contains(isSubmitted ? "ACSC" : "DT01");
    }

    @Test
    void answersWithATemporaryErrorIfItCannotConfirmThatABicIsUnknown() throws Exception {
        backend.override = request ->
                request instanceof GetSettings ? new Response.Problem(ErrorCode.NO_QUORUM, "partitioned") : null;

        HttpResponse<String> response = sendUnchecked(buildRequest(PAYER_TOKEN, ROUTE, formatMessage(1)));

        assertThat(response.statusCode()).isEqualTo(503);
        assertThat(backend.requests).allMatch(GetSettings.class::isInstance);
    }

    @Test
    void keepsAMessageExpiredAfterAKeyPeriodBelowOneDayIsRaised() throws Exception {
        setKeyHours(1);
        assertThat(sendOldMessage(2)).contains("DT01");
        setKeyHours(24);
        restartGateway(GatewayLimits.DEFAULT, null);

        assertThat(sendOldMessage(2)).contains("DT01", "had expired before key_hours was raised");
        assertThat(sendOldMessage(0)).contains("ACSC");
    }

    private void setKeyHours(int keyHours) {
        Retention previous = Objects.requireNonNullElse(backend.confirmedSettings.retention(), Retention.DEFAULT);
        ReplayGuard guard =
                previous.replayGuard().recordChange(previous.keyHours(), keyHours, backend.getLogTimeMillis(), true);
        backend.confirmedSettings = backend.confirmedSettings.withRetention(
                Retention.createDefault(keyHours).withReplayGuard(guard));
    }

    /** Sends a pacs.008 whose transaction id the shards do not know, as after the deletion of its claim. */
    private String sendOldMessage(int ageHours) throws Exception {
        backend.override = request -> request instanceof GetClaim ? Problems.TRANSFER_NOT_FOUND : null;
        Instant creationTime = Instant.ofEpochMilli(backend.getLogTimeMillis()).minus(Duration.ofHours(ageHours));
        String message = formatMessage(1).replaceFirst("<CreDtTm>[^<]+", "<CreDtTm>" + creationTime);
        return sendUnchecked(buildRequest(PAYER_TOKEN, ROUTE, message)).body();
    }

    @Test
    void refusesAMessageBeyondItsLimitsWithoutAWrite() throws Exception {
        HttpResponse<String> tooMany = sendUnchecked(buildRequest(PAYER_TOKEN, ROUTE, formatMessage(1_001)));
        String tooLarge = exchangeRaw(
                "POST /v1/iso20022 HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nExpect: 100-continue\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                        .formatted(PAYER_TOKEN, (8 << 20) + 1));

        assertThat(tooMany.statusCode()).isEqualTo(400);
        assertThat(tooMany.body()).contains("<GrpSts>RJCT<", "AM18");
        assertThat(tooLarge).startsWith("HTTP/1.1 413").contains("8388608 bytes");
        assertThat(sendRequest(FakeBackend.PAYEE_TOKEN, ROUTE, formatMessage(1)).getText("detail"))
                .contains("has no bic");
        assertThat(sendRequest(PAYER_TOKEN, ROUTE + "?wait=yes", formatMessage(1))
                        .getText("field"))
                .isEqualTo("wait");
        assertThat(backend.requests).noneMatch(CreateTransfer.class::isInstance);
    }

    @Test
    void keepsTheMemoryOfAMessageUntilItsTransactionsEndAfterADisconnect() throws Exception {
        backend.deferredRequests = CreateTransfer.class::isInstance;
        String message = toJson(formatMessage(200));

        List<Runnable> responses = new ArrayList<>();
        try (var _ = sendRaw(
                "POST /v1/iso20022 HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
                        .formatted(PAYER_TOKEN, message.length(), message))) {
            while (responses.size() < 200) {
                responses.add(backend.deferredResponses.take());
            }
        }

        assertThat(memoryBudget.getReservedBytes()).isGreaterThan(200 * 2_000);
        responses.forEach(Runnable::run);
    }

    @Test
    void acceptsVerdictsWhileTheBanksOwnPaymentsFillItsMemory() throws Exception {
        memoryBudget = new MemoryBudget(32 << 20);
        restartGateway(GatewayLimits.DEFAULT, null);
        backend.deferredRequests = CreateTransfer.class::isInstance;
        List<Runnable> responses = new ArrayList<>();
        CompletableFuture<HttpResponse<String>> last;
        do {
            last = client.sendAsync(
                    buildRequest(PAYER_TOKEN, ROUTE, formatMessage(100)).build(), HttpResponse.BodyHandlers.ofString());
            for (int expectedCount = responses.size() + 100; responses.size() < expectedCount && !last.isDone(); ) {
                Optional.ofNullable(backend.deferredResponses.poll(10, TimeUnit.MILLISECONDS))
                        .ifPresent(responses::add);
            }
        } while (!last.isDone());
        String verdict = "<TxInfAndSts><TxSts>ACCP</TxSts><ClrSysRef>" + FakeBackend.TRANSFER_ID.toApiString()
                + "</ClrSysRef></TxInfAndSts>";

        HttpResponse<String> answer = sendUnchecked(buildRequest(
                PAYER_TOKEN,
                ROUTE,
                "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10'><FIToFIPmtStsRpt><GrpHdr><MsgId>V</MsgId></GrpHdr>"
                        + verdict.repeat(300) + "</FIToFIPmtStsRpt></Document>"));
        responses.forEach(Runnable::run);

        assertThat(last.join().statusCode()).isEqualTo(429);
        assertThat(answer.statusCode()).isEqualTo(200);
    }
}
