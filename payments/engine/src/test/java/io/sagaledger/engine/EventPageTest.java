package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SAME_SHARD_PAYEE;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.Metadata;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.ListEvents;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
