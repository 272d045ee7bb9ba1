package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SAME_SHARD_PAYEE;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.engine.history.EventQuery;
import io.sagaledger.engine.history.RecentEventIndex;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.EventSubscribers;
import io.sagaledger.model.operation.transfer.ListEvents;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EventPageTest {
    private final TestCluster cluster = new TestCluster(50);

    @BeforeEach
    void createAccounts() {
        cluster.createAccount(PAYER, null, 1_000);
        cluster.createAccount(PAYEE, null, 0);
    }

    @Test
    void listsEachHoldOnceAsHeldBeforeItsOutcomeOnlyOnRequest() {
        Response.Transfer first = cluster.runSaga(createRequest("first", PAYEE, 10, true)
                .withOptions(null, TransferAttributes.of(Metadata.of(Map.of("a", "b")), true)));
        Response.Transfer declined = cluster.runSaga(createRequest("declined", SAME_SHARD_PAYEE, 10, true));
        Response.Transfer second = cluster.runSaga(createRequest("second", PAYEE, 10, true));
        cluster.changeOwners();
        Response.Transfer accepted = cluster.runSaga(new AcceptHold(first.id(), 0));

        for (int limit = 1; limit <= 5; limit++) {
            assertThat(readAllEvents(limit, true)).containsExactly(first, declined, second, accepted);
            assertThat(readAllEvents(limit, false)).containsExactly(declined, accepted);
        }
    }

    @Test
    void rebuildsTheHeldStateOfEndedHoldsFromNoticesWithoutDetailsOrIndexEntries() {
        cluster.changeSettings(new PutFee("EUR", new Settings.FeeSchedule(1, 1_000)));
        var attributes = TransferAttributes.of(Metadata.of(Map.of("a", "b")), true);
        List<Response.Transfer> holds = Stream.of("captured", "rejected", "crediting")
                .map(key -> cluster.runSaga(createRequest(key, PAYEE, 100, true).withOptions(null, attributes)))
                .toList();
        assertThat(cluster.getOwner(0).history.scanIndexed(0, 100).records()).isEmpty();

        cluster.runSaga(new AcceptHold(holds.get(0).id(), 30));
        cluster.runSaga(new RejectHold(holds.get(1).id(), "AC04"));
        cluster.submitRequest(new AcceptHold(holds.get(2).id(), 50));

        assertThat(readAllEvents(256, true)).hasSize(5).startsWith(holds.toArray(Response.Transfer[]::new));
    }

    @Test
    void looksUpNoHoldOfOtherParticipants() {
        Principal other = cluster.createParticipant("other", null);
        cluster.runSaga(createRequest("hold", PAYEE, 100, true));

        var page = (Response.EventPage) cluster.submitRequest(other, new ListEvents(0, 0, 256, true, true));

        assertThat(page.transfers()).isEmpty();
        assertThat(page.nextOffset()).isEqualTo(cluster.getOwner(0).history.getNextOffset());
    }

    @Test
    void decodesOnlyTheRowsOfTheCallerOrOfTheSubscribers() {
        Principal first = cluster.createParticipant("first", null);
        Principal second = cluster.createParticipant("second", null);
        long firstAccount = TestCluster.findAccountId(1, PAYEE + 1);
        long secondAccount = TestCluster.findAccountId(1, firstAccount + 1);
        cluster.createAccount(firstAccount, "first", 0);
        cluster.createAccount(secondAccount, "second", 0);
        cluster.runSaga(createRequest("other", PAYEE, 1, false));
        Response.Transfer toFirst = cluster.runSaga(createRequest("first", firstAccount, 1, false));
        Response.Transfer toSecond = cluster.runSaga(createRequest("second", secondAccount, 1, false));
        cluster.runSaga(createRequest("first hold", firstAccount, 1, true));
        Response.Transfer secondHold = cluster.runSaga(createRequest("second hold", secondAccount, 1, true));
        List<Integer> outcomeIds = List.of(first.participantId(), second.participantId());
        List<Integer> holdIds = List.of(second.participantId());
        var sharedRead = ListEvents.createSharedRead(0, 0, 256, true, EventSubscribers.of(outcomeIds, holdIds));
        int earlierCount = cluster.getOwner(0).history.getDecodedRecordCount();

        assertThat(((Response.EventPage) cluster.submitRequest(sharedRead)).transfers())
                .containsExactly(toFirst, toSecond, secondHold);
        // Only the operator may name subscribers.
        assertThat(((Response.EventPage) cluster.submitRequest(first, sharedRead)).transfers())
                .containsExactly(toFirst);
        assertThat(cluster.getOwner(0).history.getDecodedRecordCount() - earlierCount)
                .isEqualTo(4);
    }

    @Test
    void replaysWhatAFeedHasScannedWithoutScanningItAgain() {
        Principal rare = cluster.createParticipant("rare", null);
        long rareAccount = TestCluster.findAccountId(1, PAYEE + 1);
        cluster.createAccount(rareAccount, "rare", 0);
        long startOffset = findOffset(cluster.getTimeMillis() + 1);
        List<Response.Transfer> expected = new ArrayList<>();
        for (int index = 0; index < 60; index++) {
            Response.Transfer transfer = cluster.runSaga(
                    createRequest("key-" + index, index % 10 == 0 ? rareAccount : PAYEE, 1, index == 20));
            if (index % 10 == 0) {
                expected.add(transfer);
            }
            if (index == 44) {
                cluster.submitRequest(ListEvents.createSharedRead(
                        0, startOffset, 256, true, EventSubscribers.ofParticipant(99, false)));
            }
        }

        for (int limit : List.of(1, 2, 5, 256)) {
            List<Response.Transfer> events = new ArrayList<>();
            int scannedCount = 0;
            var page = Response.EventPage.createEmpty(startOffset);
            do {
                page = (Response.EventPage)
                        cluster.submitRequest(rare, new ListEvents(0, page.nextOffset(), limit, true, true));
                events.addAll(page.transfers());
                scannedCount += page.scannedCount();
            } while (page.hasMore());

            assertThat(events).isEqualTo(expected);
            assertThat(scannedCount)
                    .as("the five indexed events, and 15 transfers with their entries")
                    .isLessThanOrEqualTo(5 + 15 * 4);
        }
    }

    @Test
    void resumesAtTheOffsetOfEachEvent() {
        for (int index = 0; index < 4; index++) {
            cluster.runSaga(createRequest("key-" + index, PAYEE, 1, index % 2 == 0));
        }
        var page = (Response.EventPage) cluster.submitRequest(new ListEvents(0, 0, 256, true, true));

        assertThat(page.offsets()).hasSize(4);
        for (int index = 0; index < 4; index++) {
            assertThat(listEventsFrom(page.offsets().get(index)))
                    .isEqualTo(page.transfers().subList(index, 4));
        }
    }

    @Test
    void publishesNothingBeyondThePublishedOffset() {
        Response.Transfer published = cluster.runSaga(createRequest("published", PAYEE, 1, false));
        TestReplica owner = cluster.getOwner(0);
        long publishedOffset = owner.history.getNextOffset();
        cluster.runSaga(createRequest("later", PAYEE, 1, false));
        cluster.advanceTime(1_000);

        for (ListEvents read : List.of(
                new ListEvents(0, 0, 256, true),
                ListEvents.createEndQuery(0),
                ListEvents.createTimeQuery(0, cluster.getTimeMillis()))) {
            var page = (Response.EventPage)
                    owner.resolveResult(EventQuery.readPage(read, Principal.OPERATOR, publishedOffset, createSource()))
                            .join();

            assertThat(page.nextOffset()).isEqualTo(publishedOffset);
            assertThat(page.hasMore()).isFalse();
            assertThat(page.transfers()).isSubsetOf(published);
        }
    }

    @Test
    void sharedReadDoesNotQueueBehindTheOperatorsOtherReads() {
        var read = ListEvents.createSharedRead(0, 0, 256, false, EventSubscribers.ofParticipant(1, false));

        assertThat(EventQuery.readPage(read, Principal.OPERATOR, 100, createSource()))
                .isInstanceOf(ApplyResult.Deferred.class);
    }

    @Test
    void startsAtATimeUnlessItsEventsMayBeDeleted() {
        long firstMillis = cluster.getTimeMillis();
        Response.Transfer earlier = cluster.runSaga(createRequest("earlier", PAYEE, 1, false));
        // The entry of this hold precedes the time, and its notice follows it.
        var holding = (Response.Transfer) cluster.submitRequest(createRequest("hold", PAYEE, 1, true));
        cluster.advanceTime(1_000);
        long fromMillis = cluster.getTimeMillis();
        cluster.deliverAllMessages();
        Response.Transfer later = cluster.runSaga(createRequest("later", PAYEE, 1, false));
        Response.Transfer held = cluster.getTransfer(holding.id());

        assertThat(listEventsFrom(findOffset(firstMillis))).containsExactly(earlier, held, later);
        assertThat(listEventsFrom(findOffset(fromMillis))).containsExactly(held, later);
        assertThat(listEventsFrom(findOffset(fromMillis + 60_000))).isEmpty();

        cluster.getOwner(0).history.dropAllRecords();
        TestCluster.assertProblem(
                cluster.submitRequest(ListEvents.createTimeQuery(0, fromMillis)), ErrorCode.CURSOR_EXPIRED);
    }

    private long findOffset(long fromMillis) {
        return ((Response.EventPage) cluster.submitRequest(ListEvents.createTimeQuery(0, fromMillis))).nextOffset();
    }

    private List<Response.Transfer> listEventsFrom(long offset) {
        return ((Response.EventPage) cluster.submitRequest(new ListEvents(0, offset, 256, true, true))).transfers();
    }

    @Test
    void endsAPageAtItsMetadataLimitWithoutAGap() {
        var attributes = TransferAttributes.of(Metadata.of(Map.of("k", "\u0001".repeat(2_047))), false);
        List<Response.Transfer> expected = new ArrayList<>();
        for (int index = 0; index < 30; index++) {
            expected.add(cluster.runSaga(
                    createRequest("key-" + index, PAYEE, 1, false).withOptions(null, attributes)));
        }

        assertThat(((Response.EventPage) cluster.submitRequest(new ListEvents(0, 0, 256, true))).transfers())
                .hasSize(11);
        assertThat(readAllEvents(256, false)).isEqualTo(expected);
    }

    /** Reads up to the first page after which the history ends. */
    private List<Response.Transfer> readAllEvents(int limit, boolean includesHolds) {
        List<Response.Transfer> events = new ArrayList<>();
        var page = Response.EventPage.createEmpty(0);
        do {
            page = (Response.EventPage)
                    cluster.submitRequest(new ListEvents(0, page.nextOffset(), limit, true, includesHolds));
            events.addAll(page.transfers());
        } while (page.hasMore());
        return events;
    }

    private static EventQuery.Source createSource() {
        return new EventQuery.Source(new RecentEventIndex(), 0, _ -> null);
    }
}
