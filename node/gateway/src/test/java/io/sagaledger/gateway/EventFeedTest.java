package io.sagaledger.gateway;

import static io.sagaledger.gateway.FakeBackend.OPERATOR_TOKEN;
import static io.sagaledger.gateway.FakeBackend.PAYEE_TOKEN;
import static io.sagaledger.gateway.FakeBackend.PAYER_TOKEN;
import static io.sagaledger.gateway.FakeBackend.SHARD_COUNT;
import static io.sagaledger.gateway.FakeBackend.UNRELATED_TOKEN;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.transfer.ListEvents;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Checks that a node reads new events once for all streams, and that streams join and leave those reads without a gap or duplicate. */
class EventFeedTest extends EventTestBase {
    @Test
    void sendsNewEventsToEveryStreamWithoutAReadOfItsOwn() throws Exception {
        List<DuplexClient> streams = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            streams.add(openFromNow(index % 2 == 0 ? PAYER_TOKEN : OPERATOR_TOKEN, ""));
        }
        waitForSharedReads();

        addEventsToAllShards(2);

        for (DuplexClient stream : streams) {
            assertThat(getKeys(readEvents(stream, 2 * SHARD_COUNT))).doesNotHaveDuplicates();
        }
        assertThat(backend.requests).noneMatch(EventFeedTest::isReplayRead);
    }

    @Test
    void readsOnlyTheEventsOfParticipantsWithAStream() throws Exception {
        openFromNow(UNRELATED_TOKEN, "");
        DuplexClient closed = openFromNow(PAYEE_TOKEN, "&include=holds");
        waitForSharedReads(read -> read.subscribers().selectsHoldNotice(1, 2));

        closed.cancelRequest();

        waitForSharedReads(read -> read.subscribers().selectsOutcome(1, 3)
                && !read.subscribers().selectsOutcome(1, 2)
                && !read.subscribers().selectsHoldNotice(2, 3));
    }

    @Test
    void routesEventsByVisibilityAndByTheHoldsParameter() throws Exception {
        DuplexClient payer = openFromNow(PAYER_TOKEN, "");
        DuplexClient payee = openFromNow(PAYEE_TOKEN, "&include=holds");
        DuplexClient unrelated = openFromNow(UNRELATED_TOKEN, "&include=holds");
        DuplexClient operator = openFromNow(OPERATOR_TOKEN, "");
        waitForSharedReads();

        backend.events
                .getFirst()
                .addAll(List.of(
                        FakeBackend.createTransfer(TransferKind.HOLD, "held", TransferState.HELD, 2, null),
                        FakeBackend.createTransfer("to itself", TransferState.COMPLETED, 1, null),
                        FakeBackend.createCompletedTransfer("last")));

        assertThat(getKeys(readEvents(payer, 2))).containsExactly("to itself", "last");
        assertThat(getKeys(readEvents(operator, 2))).containsExactly("to itself", "last");
        assertThat(readEvents(payee, 2))
                .flatExtracting(line -> line.findValuesAsText("state"))
                .containsExactly("held", "completed");
        backend.hasQuorum = false;
        assertThat(getKeys(unrelated.readRemainingLines())).isEmpty();
    }

    @Test
    void everyCursorOfStreamsThatJoinUnderTrafficResumesExactly() throws Exception {
        Random random = new Random(1);
        List<DuplexClient> streams = new ArrayList<>();
        int eventCount = 0;
        for (int step = 0; step < 40; step++) {
            for (int count = random.nextInt(20); count > 0; count--) {
                addEvent(random.nextInt(SHARD_COUNT), "key-" + eventCount++);
            }
            if (step % 8 == 0) {
                streams.add(openEvents(step % 16 == 0 ? PAYER_TOKEN : OPERATOR_TOKEN, ""));
            }
            Thread.sleep(random.nextInt(50));
        }

        for (DuplexClient stream : streams) {
            List<JsonNode> lines = readEvents(stream, eventCount);
            assertHasEveryEventInOrder(getKeys(lines));
            for (int index = 0; index < lines.size(); index++) {
                if (lines.get(index).has("cursor")) {
                    List<JsonNode> resumed = new ArrayList<>(lines.subList(0, index));
                    resumed.addAll(openEvents(
                                    PAYER_TOKEN,
                                    "follow=false&cursor="
                                            + lines.get(index).get("cursor").asText())
                            .readRemainingLines());
                    assertHasEveryEventInOrder(getKeys(resumed));
                }
            }
        }
    }

    @Test
    void keepsNewEventsWhileItsReplayReadsSoThatOneReadClosesTheGap() throws Exception {
        addEvent(0, "old");
        backend.deferredRequests = EventFeedTest::isReplayRead;
        DuplexClient stream = openEvents(PAYER_TOKEN, "");
        Runnable replayResponse = backend.deferredResponses.take();
        waitForSharedReads();
        addEvent(0, "new");
        waitForSharedReads(read -> read.shard() != 0 || read.offset() == 3);
        waitForSharedReads();

        replayResponse.run();

        assertThat(getKeys(readEvents(stream, 2))).containsExactly("old", "new");
        assertThat(backend.deferredResponses).isEmpty();
    }

    @Test
    void keepsMegabytesOfNewEventsThroughAReplayOfSeveralSeconds() throws Exception {
        addEvent(0, "old");
        backend.deferredRequests = EventFeedTest::isReplayRead;
        DuplexClient stream = openEvents(PAYER_TOKEN, "");
        Runnable replayResponse = backend.deferredResponses.take();
        waitForSharedReads();
        List<String> keys =
                IntStream.range(0, 7_000).mapToObj(index -> "key-" + index).toList();
        backend.events
                .getFirst()
                .addAll(keys.stream().map(FakeBackend::createCompletedTransfer).toList());
        // Each takes two to four ticks.
        for (int count = 0; count < 7; count++) {
            waitForSharedReads();
        }

        replayResponse.run();

        assertThat(readKeysUnchecked(stream, 1 + keys.size())).startsWith("old").containsSequence(keys);
        assertThat(backend.deferredResponses).isEmpty();
    }

    @Test
    void stalledClientDelaysOnlyItsOwnStreamAndThenMissesNothing() throws Exception {
        DuplexClient stalled = openFromNow(PAYER_TOKEN, "");
        DuplexClient reading = openFromNow(PAYER_TOKEN, "");
        waitForSharedReads();
        stalled.stopReading();

        // About 20 MB, which exceeds the buffers of the sockets.
        List<String> keys = new ArrayList<>();
        for (int batch = 0; batch < 10; batch++) {
            List<String> batchKeys = IntStream.range(keys.size(), keys.size() + 3_000)
                    .mapToObj(index -> "key-" + index)
                    .toList();
            backend.events
                    .getFirst()
                    .addAll(batchKeys.stream()
                            .map(FakeBackend::createCompletedTransfer)
                            .toList());
            keys.addAll(batchKeys);
            assertThat(readKeysUnchecked(reading, batchKeys.size())).isEqualTo(batchKeys);
        }
        assertThat(memoryBudget.getReservedBytes(1)).isLessThan(10 << 20);

        stalled.resumeReading();
        addEvent(0, "last");
        keys.add("last");
        assertThat(readKeysUnchecked(stalled, keys.size())).isEqualTo(keys);
    }

    @Test
    void sendsRoundsOfSeveralMegabytesInOrderBeforeTheirCursor() throws Exception {
        DuplexClient stream = openFromNow(PAYER_TOKEN, "");
        waitForSharedReads();
        List<String> keys =
                IntStream.range(0, 12_000).mapToObj(index -> "key-" + index).toList();

        backend.events
                .getFirst()
                .addAll(keys.stream().map(FakeBackend::createCompletedTransfer).toList());

        assertThat(readKeysUnchecked(stream, keys.size())).isEqualTo(keys);
        assertThat(stream.readLine().has("cursor")).isTrue();
    }

    @Test
    void idleStreamsReserveNoPages() throws Exception {
        backend.deferredRequests = request -> request instanceof ListEvents read && !read.confirmed();
        for (int index = 0; index < 20; index++) {
            openFromNow(PAYER_TOKEN, "");
        }
        while (backend.deferredResponses.size() < SHARD_COUNT) {
            Thread.sleep(10);
        }

        assertThat(backend.deferredResponses).hasSize(SHARD_COUNT);
        // A connection has about 82 KiB, and the smallest page 62 KiB.
        assertThat(memoryBudget.getReservedBytes(1) / 20).isLessThan(100 << 10);
    }

    @Test
    void lostShardEndsOnlyTheStreamsOfItsPartitionAndNoLaterOne() throws Exception {
        DuplexClient affected = openFromNow(PAYER_TOKEN, "");
        DuplexClient unaffected = openFromNow(PAYER_TOKEN, "&partition=1&partition_count=2");

        backend.override = request -> request instanceof ListEvents read && read.shard() == 0
                ? new Response.Problem(ErrorCode.CURSOR_EXPIRED, "")
                : null;
        assertThat(affected.readRemainingLines().getLast().at("/error/code").asText())
                .isEqualTo("cursor_expired");
        backend.override = _ -> null;
        DuplexClient reopened = openFromNow(PAYER_TOKEN, "");
        addEvent(0, "even");
        addEvent(1, "odd");

        assertThat(getKeys(readEvents(unaffected, 1))).containsExactly("odd");
        assertThat(getKeys(readEvents(reopened, 2))).containsExactlyInAnyOrder("even", "odd");
    }

    private DuplexClient openFromNow(String token, String otherParameters) throws Exception {
        DuplexClient stream = openEvents(token, "cursor=now" + otherParameters);
        assertThat(stream.readLine().has("cursor")).isTrue();
        return stream;
    }

    /** Returns the lines up to the first cursor after {@code eventCount} transfers. */
    private static List<JsonNode> readEvents(DuplexClient stream, int eventCount) throws Exception {
        List<JsonNode> lines = new ArrayList<>();
        int transferCount = 0;
        while (transferCount < eventCount || !lines.getLast().has("cursor")) {
            lines.add(stream.readLine());
            assertThat(lines.getLast().has("error")).as("%s", lines.getLast()).isFalse();
            transferCount += lines.getLast().has("transfer") ? 1 : 0;
        }
        assertThat(transferCount).isEqualTo(eventCount);
        return lines;
    }

    /** Omits the check against the OpenAPI file, which is slow. */
    private static List<String> readKeysUnchecked(DuplexClient stream, int eventCount) throws Exception {
        List<String> keys = new ArrayList<>();
        while (keys.size() < eventCount) {
            keys.addAll(getKeys(List.of(MAPPER.readTree(stream.readRawLine()))));
        }
        return keys;
    }

    private void assertHasEveryEventInOrder(List<String> keys) {
        assertThat(keys).hasSize(backend.events.stream().mapToInt(List::size).sum());
        for (List<Response.Transfer> history : backend.events) {
            assertThat(keys)
                    .containsSubsequence(
                            history.stream().map(Response.Transfer::key).toList());
        }
    }

    private void waitForSharedReads() throws InterruptedException {
        waitForSharedReads(_ -> true);
    }

    /** Waits for two more matching reads of each shard, so that the feed has the page of the first. */
    private void waitForSharedReads(Predicate<ListEvents> filter) throws InterruptedException {
        int earlierCount = backend.requests.size();
        for (int shard : IntStream.range(0, SHARD_COUNT).toArray()) {
            while (backend.requests.stream()
                            .skip(earlierCount)
                            .filter(request -> request instanceof ListEvents read
                                    && read.subscribers() != null
                                    && read.shard() == shard
                                    && filter.test(read))
                            .count()
                    < 2) {
                Thread.sleep(10);
            }
        }
    }

    private static boolean isReplayRead(Request request) {
        return request instanceof ListEvents read
                && read.subscribers() == null
                && read.offset() > 0
                && read.limit() > 1;
    }
}
