package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.Response;
import io.sagaledger.model.operation.transfer.ListEvents;
import io.sagaledger.simulator.history.Operation;
import org.junit.jupiter.api.Test;

class EventStartScenarioTest {
    @Test
    void startsAfterTheTransfersThatEndBeforeATimeSlightlyAhead() {
        try (var scenario = new Scenario(2)) {
            long payer = scenario.createAccount(0);
            long payee = scenario.createAccount(0);
            long fromMillis = scenario.cluster.getScheduler().getWallMillis() + 1_500;
            Operation timeQuery = scenario.submitRequest("s1n1", ListEvents.createTimeQuery(0, fromMillis));
            scenario.runFor(500 * MILLISECOND);
            scenario.executeTransfer("s1n1", scenario.createTransfer(payer, payee, 1));
            scenario.runFor(1_500 * MILLISECOND);
            Response.Transfer later = scenario.executeTransfer("s1n1", scenario.createTransfer(payer, payee, 2));

            long startOffset = ((Response.EventPage) scenario.awaitResponse(timeQuery)).nextOffset();
            var page = (Response.EventPage) scenario.executeRequest("s1n1", new ListEvents(0, startOffset, 10, true));

            assertThat(page.transfers()).extracting(Response.Transfer::id).containsExactly(later.id());
        }
    }
}
