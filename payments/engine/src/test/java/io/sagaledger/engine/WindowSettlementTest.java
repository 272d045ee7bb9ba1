package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.assertProblem;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settlement;
import io.sagaledger.model.operation.cap.BookSettlement;
import io.sagaledger.replica.machine.Principal;
import java.util.List;
import org.junit.jupiter.api.Test;

class WindowSettlementTest {
    private final TestCluster cluster = new TestCluster();

    @Test
    void paysAWindowOutAgainOnlyAfterAReversal() {
        cluster.createParticipant("bank", null);
        Response payout = bookSettlement("payout", "EUR", 1, -300);

        assertProblem(bookSettlement("other-key", "EUR", 1, -300), ErrorCode.INVALID_STATE);

        assertThat(bookSettlement("payout", "EUR", 1, -300)).isEqualTo(payout);
        assertThat(List.of(
                        bookSettlement("other-currency", "CHF", 1, -300),
                        bookSettlement("without-window", "EUR", Settlement.NO_WINDOW, -300),
                        bookSettlement("again-without-window", "EUR", Settlement.NO_WINDOW, -300),
                        bookSettlement("reversal", "EUR", 1, 300),
                        bookSettlement("replacement", "EUR", 1, -310)))
                .hasOnlyElementsOfType(Response.BookedSettlement.class);
    }

    private Response bookSettlement(String key, String currency, int window, long amount) {
        return cluster.awaitResponse(Principal.OPERATOR, new BookSettlement("bank", key, currency, window, amount));
    }
}
