package io.sagaledger.gateway;

import static io.sagaledger.gateway.FakeBackend.OPERATOR_TOKEN;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.transfer.ListEvents;
import io.sagaledger.replica.routing.Reply;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the start time and the partitions of an event stream. */
class EventSelectionTest extends EventTestBase {
    @Test
    void partitionsDivideTheEventsAndReadOnlyTheirShards() throws Exception {
        addEventsToAllShards(1);

        assertThat(getKeys(readAll("partition=1&partition_count=2"))).containsExactly("key-1");
        assertThat(backend.requests).noneMatch(request -> request instanceof ListEvents read && read.shard() != 1);
        assertThat(getKeys(readAll("partition=0&partition_count=2"))).containsExactlyInAnyOrder("key-0", "key-2");
    }

    @Test
    void cursorOfAPartitionResumesOnlyThatPartition() throws Exception {
        addEventsToAllShards(1);
        String cursor =
                readAll("partition=0&partition_count=2").getLast().get("cursor").asText();
        addEvent(1, "odd");
        addEvent(2, "even");

        assertThat(getKeys(readAll("partition=0&partition_count=2&cursor=" + cursor)))
                .containsExactly("even");
        for (String other : List.of("", "&partition=1&partition_count=2", "&partition=0&partition_count=3")) {
            assertCursorRefused(cursor + other, "covers only partition=0 of partition_count=2");
        }

        backend.events.get(2).set(0, FakeBackend.createCompletedTransfer("after recovery"));
        assertCursorRefused(cursor + "&partition=0&partition_count=2", "forced recovery");
    }

    @Test
    void cursorOfTheWholeStreamStartsEveryPartition() throws Exception {
        addEventsToAllShards(1);
        String cursor = readEndCursor();
        addEvent(1, "odd");
        addEvent(2, "even");

        assertThat(getKeys(readAll("partition=0&partition_count=2&cursor=" + cursor)))
                .containsExactly("even");
        assertThat(getKeys(readAll("partition=1&partition_count=2&cursor=" + cursor)))
                .containsExactly("odd");
    }

    @Test
    void startsWhereEachShardFindsTheTime() throws Exception {
        addEventsToAllShards(2);
        backend.override = request -> request instanceof ListEvents read && read.fromMillis() == FakeBackend.TIME_MILLIS
                ? Response.EventPage.createEmpty(1 + read.shard())
                : null;

        assertThat(getKeys(readAll("from=2027-01-08T03:04:05.067Z")))
                .containsExactlyInAnyOrder("key-0", "key-3", "key-4");
    }

    @ParameterizedTest
    @CsvSource({
        "partition=0, partition_count",
        "partition_count=2, partition",
        "partition=2&partition_count=2, partition",
        "partition=0&partition_count=4, partition_count",
        "from=yesterday, from",
        "from=9000-01-01T00:00:00Z, from",
        "from=2027-01-08T03:04:05Z&cursor=now, from"
    })
    void refusesInvalidSelection(String query, String expectedField) throws Exception {
        Reply reply = sendAsOperator("GET /v1/events?follow=false&" + query, "");

        assertThat(reply.status()).isEqualTo(400);
        assertThat(reply.getText("field")).isEqualTo(expectedField);
    }

    private List<JsonNode> readAll(String query) throws Exception {
        return openEvents(OPERATOR_TOKEN, "follow=false&" + query).readRemainingLines();
    }
}
