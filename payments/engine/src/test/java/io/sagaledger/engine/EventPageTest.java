package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SAME_SHARD_PAYEE;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.Metadata;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.ListEvents;
import io.sagaledger.model.operation.transfer.RejectHold;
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

    /** Reads up to the first page that is not full. */
    private List<Response.Transfer> readAllEvents(int limit, boolean includesHolds) {
        List<Response.Transfer> events = new ArrayList<>();
        var page = new Response.EventPage(List.of(), 0);
        do {
            page = (Response.EventPage)
                    cluster.submitRequest(new ListEvents(0, page.nextOffset(), limit, true, includesHolds));
            events.addAll(page.transfers());
        } while (page.isFull(limit));
        return events;
    }
}
