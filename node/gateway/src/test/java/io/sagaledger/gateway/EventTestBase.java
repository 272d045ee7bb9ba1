package io.sagaledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.stream.IntStream;

/** Adds events to the backend's history, and reads event streams. */
abstract class EventTestBase extends GatewayTestBase {
    final void assertCursorRefused(String cursor, String expectedDetail) throws Exception {
        Reply reply = sendAsOperator("GET /v1/events?follow=false&cursor=" + cursor, "");
        assertThat(reply.status()).isEqualTo(400);
        assertThat(reply.getText("detail")).contains(expectedDetail);
    }

    final String readEndCursor() throws Exception {
        return openEvents(FakeBackend.OPERATOR_TOKEN, "follow=false")
                .readRemainingLines()
                .getLast()
                .get("cursor")
                .asText();
    }

    final int getOpeningStatus(String cursor) throws Exception {
        return sendUnchecked(
                        buildRequest(FakeBackend.OPERATOR_TOKEN, "GET /v1/events?follow=false&cursor=" + cursor, ""))
                .statusCode();
    }

    final void addEventsToAllShards(int eventCount) {
        IntStream.range(0, eventCount * FakeBackend.SHARD_COUNT)
                .forEach(index -> addEvent(index % FakeBackend.SHARD_COUNT, "key-" + index));
    }

    final void addEvent(int shard, String key) {
        backend.events.get(shard).add(FakeBackend.createCompletedTransfer(key));
    }

    final DuplexClient openEvents(String token, String query) {
        DuplexClient stream = openStream(false, token, HttpMethod.GET, "/v1/events?" + query);
        stream.endRequest();
        return stream;
    }

    static List<String> getKeys(List<JsonNode> lines) {
        return lines.stream()
                .filter(line -> line.has("transfer"))
                .map(line -> line.at("/transfer/key").asText())
                .toList();
    }
}
