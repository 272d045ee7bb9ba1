package io.sagaledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.transfer.ListEvents;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventStreamTest extends EventTestBase {
    /** What format 1 sent first on a stream without a cursor: offset 0 for every shard. */
    private static final String RELEASED_FIRST_CURSOR = "AgR0ZXN0AwAAAG7Eysg";

    @Test
    void everyCursorResumesExactlyAfterTheLinesBeforeIt() throws Exception {
        List<String> keys =
                IntStream.range(0, 1_000).mapToObj(index -> "key-" + index).toList();
        IntStream.range(0, keys.size()).forEach(index -> addEvent(index % 3 / 2, keys.get(index)));
        List<JsonNode> lines =
                openEvents(FakeBackend.OPERATOR_TOKEN, "follow=false").readRemainingLines();
        restartGateway(GatewayLimits.DEFAULT, null);

        assertThat(lines.getLast().has("cursor")).isTrue();
        for (int index = 0; index < lines.size(); index++) {
            if (lines.get(index).has("cursor")) {
                List<JsonNode> resumed = new ArrayList<>(lines.subList(0, index));
                resumed.addAll(openEvents(
                                FakeBackend.OPERATOR_TOKEN,
                                "follow=false&cursor="
                                        + lines.get(index).get("cursor").asText())
                        .readRemainingLines());
                assertThat(getKeys(resumed)).containsExactlyInAnyOrderElementsOf(keys);
            }
        }
    }

    @Test
    void followsNewEventsFromNow() throws Exception {
        addEvent(0, "old");
        DuplexClient stream = openEvents(FakeBackend.PAYER_TOKEN, "cursor=now");
        assertThat(stream.readLine().has("cursor")).isTrue();

        addEvent(0, "new");

        assertThat(stream.readLine().at("/transfer/key").asText()).isEqualTo("new");
        assertThat(stream.readLine().has("cursor")).isTrue();
    }

    @Test
    void showsThePayeesParticipantOnlyWhatHasReachedIt() throws Exception {
        backend.events
                .getFirst()
                .add(FakeBackend.createTransfer("declined", TransferState.COMPENSATED, -1, Reason.DECLINED));
        addEvent(0, "completed");

        assertThat(getKeys(openEvents(FakeBackend.PAYER_TOKEN, "follow=false").readRemainingLines()))
                .containsExactly("declined", "completed");

        assertThat(openEvents(FakeBackend.PAYEE_TOKEN, "follow=false").readRemainingLines())
                .flatExtracting(line -> line.findValuesAsText("state"))
                .containsExactly("completed");
        assertThat(getKeys(
                        openEvents(FakeBackend.UNRELATED_TOKEN, "follow=false").readRemainingLines()))
                .isEmpty();
    }

    @Test
    void stalledShardDoesNotDelayOtherShards() throws Exception {
        backend.deferredRequests =
                request -> request instanceof ListEvents read && read.shard() == 0 && !read.confirmed();
        DuplexClient stream = openEvents(FakeBackend.OPERATOR_TOKEN, "");
        stream.readLine();

        addEvent(1, "key");

        assertThat(stream.readLine().has("transfer")).isTrue();
    }

    @Test
    void deliversTheEventsOfAShardWhoseLocalReplicaIsCutOff() throws Exception {
        backend.override = request -> request instanceof ListEvents read && read.shard() == 0 && !read.confirmed()
                ? Response.EventPage.createEmpty(read.offset())
                : null;
        addEvent(0, "key");

        assertThat(getKeys(
                        openEvents(FakeBackend.OPERATOR_TOKEN, "follow=false").readRemainingLines()))
                .containsExactly("key");
    }

    @Test
    void deliversEventsWhileTheConfirmationsOfIdleShardsAreSlow() throws Exception {
        // With this many streams, each replay reads one page at a time.
        List<DuplexClient> streams = new ArrayList<>();
        for (int index = 0; index < 17; index++) {
            streams.add(openEvents(FakeBackend.OPERATOR_TOKEN, ""));
            streams.getLast().readLine();
        }
        backend.deferredRequests =
                request -> request instanceof ListEvents read && read.shard() != 0 && read.confirmed();
        while (backend.deferredResponses.size() < FakeBackend.SHARD_COUNT - 1) {
            Thread.sleep(10);
        }

        addEvent(0, "key");

        for (DuplexClient stream : streams) {
            // Without the event, a cursor follows after 10 s.
            JsonNode line = stream.readLine();
            assertThat((line.has("cursor") ? stream.readLine() : line).has("transfer"))
                    .isTrue();
        }
        backend.deferredRequests = _ -> false;
    }

    @Test
    void endsIfAShardAnswersOnlyLocalReads() throws Exception {
        DuplexClient stream = openEvents(FakeBackend.OPERATOR_TOKEN, "");
        stream.readLine();

        backend.override = request -> request instanceof ListEvents read && read.shard() == 0 && read.confirmed()
                ? new Response.Problem(ErrorCode.NO_QUORUM, "")
                : null;

        // An idle stream sends a cursor after 10 s, and the error follows a cursor.
        assertThat(stream.readLine().has("cursor")).isTrue();
        JsonNode line = stream.readLine();
        line = line.has("cursor") ? stream.readLine() : line;
        assertThat(line.at("/error/code").asText()).isEqualTo("no_quorum");
    }

    @Test
    void endsIfTheConfirmedReadOfAShardGetsNoResponse() throws Exception {
        DuplexClient stream = openEvents(FakeBackend.OPERATOR_TOKEN, "");
        stream.readLine();

        backend.deferredRequests =
                request -> request instanceof ListEvents read && read.shard() == 0 && read.confirmed();

        assertEndsBeforeSecondHeartbeat(stream);
    }

    /** A shard queues a read that has records to return behind its participant's reads of the archive. */
    @Test
    void staysOpenWhileAConfirmedReadWaitsInAReachableShard() throws Exception {
        DuplexClient stream = openEvents(FakeBackend.OPERATOR_TOKEN, "");
        stream.readLine();

        backend.deferredRequests = request -> request instanceof ListEvents read
                && read.shard() == 0
                && read.confirmed()
                && read.offset() <= backend.events.getFirst().size() + 1;

        List<JsonNode> lines = List.of(stream.readLine(), stream.readLine());
        backend.deferredRequests = _ -> false;
        assertThat(backend.deferredResponses).isNotEmpty();
        assertThat(lines).allMatch(line -> line.has("cursor") && !line.has("error"));
    }

    /** A shard runs one such read per principal at a time, and a cursor's position can need the archive. */
    @ParameterizedTest
    @ValueSource(strings = {"", "cursor=now"})
    void opensAStreamWithTheReadsOfItsOwnParticipant(String query) throws Exception {
        openEvents(FakeBackend.PAYER_TOKEN, query).readLine();

        assertThat(backend.eventReaders).isNotEmpty().allMatch(reader -> reader.participantId() == 1);
    }

    @Test
    void endsWithoutTheResponseToTheRetryOfAFailedRead() throws Exception {
        Predicate<Request> isLocalRead =
                request -> request instanceof ListEvents read && read.shard() == 0 && !read.confirmed();
        backend.override = request -> isLocalRead.test(request) ? new Response.Problem(ErrorCode.NO_QUORUM, "") : null;
        backend.deferredRequests = isLocalRead;
        DuplexClient stream = openEvents(FakeBackend.OPERATOR_TOKEN, "");
        stream.readLine();

        backend.deferredResponses.take().run();

        assertEndsBeforeSecondHeartbeat(stream);
    }

    /** An idle stream sends a cursor every 10 s, and the error follows a cursor. */
    private void assertEndsBeforeSecondHeartbeat(DuplexClient stream) throws Exception {
        assertThat(stream.readLine().has("cursor")).isTrue();
        JsonNode line = stream.readLine();
        line = line.has("cursor") ? stream.readLine() : line;
        backend.deferredRequests = _ -> false;
        assertThat(line.at("/error/code").asText()).isEqualTo("no_quorum");
    }

    @Test
    void revocationEndsTheStream() throws Exception {
        DuplexClient stream = openEvents(FakeBackend.PAYER_TOKEN, "");
        stream.readLine();

        backend.localSettings = FakeBackend.createSettings(2, Map.of());
        addEvent(0, "after revocation");

        List<JsonNode> lines = stream.readRemainingLines();
        assertThat(getKeys(lines)).isEmpty();
        assertThat(lines.getLast().at("/error/code").asText()).isEqualTo("unauthorized");
    }

    @Test
    void refusesATokenWhoseRevocationHasNotReachedTheNode() throws Exception {
        backend.confirmedSettings = FakeBackend.createSettings(2, Map.of());

        assertThat(sendRequest(FakeBackend.PAYER_TOKEN, "GET /v1/events", "").status())
                .isEqualTo(401);
    }

    @Test
    void lossOfTheQuorumEndsTheStream() throws Exception {
        DuplexClient stream = openEvents(FakeBackend.OPERATOR_TOKEN, "");
        backend.hasQuorum = false;

        assertThat(stream.readRemainingLines().getLast().at("/error/code").asText())
                .isEqualTo("no_quorum");
    }

    @Test
    void refusesCursorsThatWouldSkipEvents() throws Exception {
        addEvent(0, "key");
        String cursor = readEndCursor();

        String damagedCursor = cursor.substring(0, 3) + "B" + cursor.substring(4);
        assertThat(sendAsOperator("GET /v1/events?cursor=" + damagedCursor, "").getText("field"))
                .isEqualTo("cursor");

        backend.events.getFirst().clear();
        assertThat(sendAsOperator("GET /v1/events?cursor=" + cursor, "").getText("detail"))
                .contains("ahead of the history");

        backend.override = request -> request instanceof ListEvents read && read.offset() > 0
                ? new Response.Problem(ErrorCode.CURSOR_EXPIRED, "")
                : null;
        assertThat(sendAsOperator("GET /v1/events?cursor=" + cursor, "").status())
                .isEqualTo(410);
    }

    @ParameterizedTest
    @ValueSource(strings = {"follow=false", "follow=false&cursor=now"})
    void refusesCursorAfterHistoryReachedItsOffsetsWithOtherEvents(String query) throws Exception {
        addEvent(0, "kept");
        String earlierCursor = readEndCursor();
        addEvent(0, "lost");
        String cursor = openEvents(FakeBackend.OPERATOR_TOKEN, query)
                .readRemainingLines()
                .getLast()
                .get("cursor")
                .asText();

        backend.events.getFirst().removeLast();
        addEvent(0, "after recovery");

        assertCursorRefused(cursor, "forced recovery");
        assertThat(getKeys(openEvents(FakeBackend.OPERATOR_TOKEN, "follow=false&cursor=" + earlierCursor)
                        .readRemainingLines()))
                .containsExactly("after recovery");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void checksTheOtherShardsOfACursorAtTheRetentionBoundary(boolean issuedAfterDeletion) throws Exception {
        addEvent(0, "lost");
        String earlierCursor = readEndCursor();
        // Shard 1 has no checksum, because retention has deleted the bytes before its offset.
        backend.override = request ->
                request instanceof ListEvents list && list.shard() == 1 ? Response.EventPage.createEmpty(1) : null;
        String cursor = issuedAfterDeletion ? readEndCursor() : earlierCursor;
        assertThat(getOpeningStatus(cursor)).isEqualTo(200);

        backend.events.getFirst().removeLast();
        addEvent(0, "after recovery");

        assertCursorRefused(cursor, "forced recovery");
    }

    @Test
    void firstCursorOfStreamWithoutCursorExpires() throws Exception {
        addEventsToAllShards(3);
        backend.droppedEventCount = 1;
        backend.deferredRequests = request -> request instanceof ListEvents read && !read.confirmed();
        String cursor = openEvents(FakeBackend.OPERATOR_TOKEN, "")
                .readLine()
                .get("cursor")
                .asText();
        backend.deferredRequests = _ -> false;
        assertThat(getKeys(openEvents(FakeBackend.OPERATOR_TOKEN, "follow=false&cursor=" + cursor)
                        .readRemainingLines()))
                .hasSize(2 * FakeBackend.SHARD_COUNT);

        backend.droppedEventCount = 2;

        assertThat(getOpeningStatus(cursor)).isEqualTo(410);
    }

    @Test
    void releasedCursorWithoutPositionsIsValidOnlyWhileNothingIsDeleted() throws Exception {
        addEventsToAllShards(2);
        assertThat(getKeys(openEvents(FakeBackend.OPERATOR_TOKEN, "follow=false&cursor=" + RELEASED_FIRST_CURSOR)
                        .readRemainingLines()))
                .hasSize(2 * FakeBackend.SHARD_COUNT);

        backend.droppedEventCount = 1;

        assertThat(getOpeningStatus(RELEASED_FIRST_CURSOR)).isEqualTo(410);
    }

    @Test
    void keepsReadingItsPositionWhileClientIsSlow() throws Exception {
        List<Response.Transfer> transfers = Collections.nCopies(256, FakeBackend.createCompletedTransfer("key"));
        CountDownLatch renewals = new CountDownLatch(FakeBackend.SHARD_COUNT);
        Set<Integer> renewedShards = ConcurrentHashMap.newKeySet();
        long endOffset = 100_000;
        backend.override = request -> {
            // The history precedes the stream. New events could all be queued before the client counts as slow.
            if (request instanceof ListEvents read && read.offset() < 0) {
                return Response.EventPage.createEmpty(endOffset);
            }
            if (request instanceof ListEvents read && read.offset() > 0) {
                // A stream that has reached endOffset renews its position too, without being blocked.
                if (read.limit() == 0 && read.offset() < endOffset && renewedShards.add(read.shard())) {
                    renewals.countDown();
                }
                return read.offset() < endOffset
                        ? FakeBackend.createFullPage(transfers, read.offset())
                        : Response.EventPage.createEmpty(read.offset());
            }
            return null;
        };

        openEvents(FakeBackend.OPERATOR_TOKEN, "").stopReading();

        assertThat(renewals.await(60, TimeUnit.SECONDS)).isTrue();
    }

    @Test
    void acceptsCursorOfSourceClusterOnlyUpToTheBackup() throws Exception {
        addEvent(0, "in backup");
        String cursorAtBackup = readEndCursor();
        List<Long> endOffsets =
                backend.events.stream().map(events -> events.size() + 1L).toList();
        addEvent(0, "lost");
        String cursorAfterBackup = readEndCursor();

        backend.events.getFirst().removeLast();
        addEvent(0, "after restore");
        historyOrigin =
                new HistoryOrigin("restored", new HistoryOrigin.RestorePoint(historyOrigin.clusterId(), endOffsets));
        restartGateway(GatewayLimits.DEFAULT, null);

        DuplexClient resumed = openEvents(FakeBackend.OPERATOR_TOKEN, "follow=false&cursor=" + cursorAtBackup);
        assertThat(getKeys(resumed.readRemainingLines())).containsExactly("after restore");
        assertCursorRefused(cursorAfterBackup, "after the backup");
    }

    @Test
    void refusesCursorOfAnotherCluster() throws Exception {
        String cursor = readEndCursor();
        historyOrigin = new HistoryOrigin("other", null);
        restartGateway(GatewayLimits.DEFAULT, null);

        assertCursorRefused(cursor, "another cluster");
    }
}
