package io.sagaledger.gateway;

import static io.sagaledger.gateway.FakeBackend.OPERATOR_TOKEN;
import static io.sagaledger.gateway.FakeBackend.PAYEE_TOKEN;
import static io.sagaledger.gateway.FakeBackend.PAYER_TOKEN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpMethod;
import io.sagaledger.gateway.FakeMessageStreams.Acknowledgement;
import io.sagaledger.gateway.FakeMessageStreams.FakeStream;
import io.sagaledger.gateway.MessageStreams.CloseReason;
import io.sagaledger.model.Delivery;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.settings.PutAvailability;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MessageStreamTest extends GatewayTestBase {
    private static final String ACKNOWLEDGE_ROUTE = "POST /v1/messages/acknowledgements";
    private static final String MESSAGE = toJson("{'sequence':1,'type':'credited','transfer_id':'1-7-1234','epoch':9,"
            + "'site':'s2','payer':1,'payee':2,'amount':5,'deadline':'2027-01-09T10:00:07.000Z'}\n");

    private final FakeMessageStreams node = backend.messageStreams;

    @ParameterizedTest
    @CsvSource({
        "false, NOT_ACKNOWLEDGED, 408, acknowledgement_timeout",
        "true, INVALID_ACKNOWLEDGEMENT, 400, invalid_acknowledgement",
        "true, NODE_UNAVAILABLE, 503, no_quorum",
        "false, NOT_PULLING, 409, invalid_state"
    })
    void sendsItsIdTheMessagesAndTheReasonOfItsEnd(boolean http2, CloseReason reason, int status, String code)
            throws Exception {
        DuplexClient bank = openMessages(http2);
        FakeStream stream = node.streams.take();
        stream.listener().onLines(MESSAGE.getBytes(UTF_8));
        stream.listener().onClosed(reason);

        assertThat(stream.participantId()).isEqualTo(2);
        assertThat(bank.readLine()).isEqualTo(MAPPER.readTree(MESSAGE));
        JsonNode error = bank.readLine().get("error");
        assertThat(error.get("status").asInt()).isEqualTo(status);
        assertThat(error.get("code").asText()).isEqualTo(code);
        assertThat(bank.readLine()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"TOO_MANY_STREAMS, 429, max_streams=8", "NOT_PULLING, 409, delivery=push", "NODE_UNAVAILABLE, 503, node"
    })
    void answersARefusalWithItsOwnStatus(CloseReason reason, int status, String detail) throws Exception {
        node.refusal = reason;

        Reply reply = sendRequest(PAYEE_TOKEN, "GET /v1/messages", "");

        assertThat(reply.status()).isEqualTo(status);
        assertThat(reply.getText("detail")).contains(detail);
    }

    @Test
    void letsTheBankRetryAtANodeThatHasNotAppliedTheChangeToPull() throws Exception {
        Settings settings = FakeBackend.INITIAL_SETTINGS;
        backend.confirmedSettings = settings.withVersion(2)
                .withParticipant(
                        settings.getParticipant("payee-bank").withDelivery(new Delivery(true, false, true, 8, true)));
        node.refusal = CloseReason.NOT_PULLING;

        assertThat(sendRequest(PAYEE_TOKEN, "GET /v1/messages", "").status()).isEqualTo(503);
    }

    @Test
    void refusesAnOperatorAndATokenWhoseRevocationThisNodeHasNotApplied() throws Exception {
        backend.confirmedSettings = FakeBackend.createSettings(2, Map.of());

        assertThat(sendAsOperator("GET /v1/messages", "").status()).isEqualTo(403);
        assertThat(sendRequest(PAYEE_TOKEN, "GET /v1/messages", "").status()).isEqualTo(401);
        assertThat(node.streams).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sendsNoMessageAfterARevocation(boolean idle) throws Exception {
        DuplexClient bank = openMessages(false);
        FakeStream stream = node.streams.take();

        backend.localSettings = FakeBackend.createSettings(2, Map.of());
        if (!idle) {
            stream.listener().onLines(MESSAGE.getBytes(UTF_8));
        }

        assertThat(bank.readLine().at("/error/status").asInt()).isEqualTo(401);
        assertThat(stream.closed().await(30, TimeUnit.SECONDS)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stopsTheLinesOfABankThatDoesNotReadAndReportsItsDisconnect(boolean http2) throws Exception {
        DuplexClient bank = openMessages(http2);
        FakeStream stream = node.streams.take();
        bank.stopReading();

        // This exceeds the buffers of both sockets.
        stream.listener().onLines(MESSAGE.repeat(100_000).getBytes(UTF_8));
        assertThat(stream.writabilities().take()).isFalse();
        bank.cancelRequest();

        assertThat(stream.closed().await(30, TimeUnit.SECONDS)).isTrue();
    }

    @Test
    void resumesTheLinesOnceTheyAreSent() throws Exception {
        openMessages(true);
        FakeStream stream = node.streams.take();

        stream.listener().onLines(MESSAGE.repeat(10_000).getBytes(UTF_8));

        assertThat(stream.writabilities().take()).isFalse();
        assertThat(stream.writabilities().take()).isTrue();
    }

    @Test
    void acknowledgesWhileOverloadRefusesTheBanksPayments() throws Exception {
        backend.override = request -> request.getWorkClass().isWrite() ? Problems.QUEUE_FULL : null;
        sendRequest(PAYER_TOKEN, "POST /v1/transfers", TRANSFER_BODY);
        assertThat(sendRequest(PAYER_TOKEN, "POST /v1/transfers", TRANSFER_BODY).status())
                .isEqualTo(429);

        Reply reply = sendRequest(PAYER_TOKEN, ACKNOWLEDGE_ROUTE, "{'stream':'77','sequence':3}");
        DuplexClient batch = openStream(false, PAYER_TOKEN, HttpMethod.POST, "/v1/batch");
        batch.writeJson("{'op':'acknowledge_messages','stream':'77','sequence':4}\n");

        assertThat(reply.body()).hasToString(toJson("{'stream':'77','sequence':3}"));
        assertThat(batch.readLine().get("status").asInt()).isEqualTo(200);
        assertThat(node.acknowledgements).containsExactly(new Acknowledgement(1, 77, 3), new Acknowledgement(1, 77, 4));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "{'sequence':1}|stream",
                "{'stream':'s2','sequence':1}|stream",
                "{'stream':'99999999999999999999','sequence':1}|stream",
                "{'stream':'77'}|sequence",
                "{'stream':'77','sequence':0}|sequence",
                "{'stream':'77','sequence':1,'epoch':1}|epoch"
            })
    void namesTheInvalidFieldOfAnAcknowledgement(String body, String field) throws Exception {
        assertThat(sendRequest(PAYER_TOKEN, ACKNOWLEDGE_ROUTE, body).getText("field"))
                .isEqualTo(field);
        assertThat(node.acknowledgements).isEmpty();
    }

    @Test
    void refusesTheAcknowledgementOfAnOperator() throws Exception {
        assertThat(sendRequest(OPERATOR_TOKEN, ACKNOWLEDGE_ROUTE, "{'stream':'77','sequence':1}")
                        .status())
                .isEqualTo(403);
    }

    @Test
    void limitsHowOftenABankChangesItsAvailability() throws Exception {
        backend.nanoClock = () -> 0;
        backend.override = request -> request instanceof PutAvailability change
                ? new Response.SettingsExcerpt(change.applyTo(FakeBackend.INITIAL_SETTINGS))
                : null;
        String route = "PUT /v1/participants/bank/availability";
        for (int count = 0; count < 20; count++) {
            assertThat(sendRequest(PAYER_TOKEN, route, "{'available':false}").body())
                    .hasToString(toJson("{'name':'bank','available':false}"));
        }

        assertThat(sendRequest(PAYER_TOKEN, route, "{'available':true}").status())
                .isEqualTo(429);
        assertThat(sendAsOperator(route, "{'available':true}").status()).isEqualTo(200);
        backend.nanoClock = () -> TimeUnit.SECONDS.toNanos(5);
        assertThat(sendRequest(PAYER_TOKEN, route, "{'available':true}").status())
                .isEqualTo(200);
    }

    private DuplexClient openMessages(boolean http2) throws Exception {
        DuplexClient bank = openStream(http2, PAYEE_TOKEN, HttpMethod.GET, "/v1/messages");
        bank.endRequest();
        assertThat(bank.readLine()).hasToString(toJson("{'stream':'77','site':'s1'}"));
        return bank;
    }
}
