package io.sagaledger.simulator.history;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sagaledger.model.Losses;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forges the audit of a ledger in which a recovery duplicated fees of 5. */
class LossCheckerTest {
    @Test
    void acceptsTheDuplicatedAmount() {
        assertThatCode(() -> checkListedAmount(-5)).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(longs = {-4, 5})
    void rejectsAnotherListedAmount(long missingAmount) {
        assertThatThrownBy(() -> checkListedAmount(missingAmount)).hasMessageStartingWith("P5_CONSERVATION");
    }

    private static void checkListedAmount(long missingAmount) {
        Losses.Transfer loss = Losses.Transfer.ofAmount(new TransferId(0, 1, 1), "EUR", missingAmount, 0);
        LossChecker.checkLosses(
                new FinalLedgerReader.SiteLedger(List.of(), Map.of()),
                new Response.Audit(
                        Map.of("EUR", new Response.Audit.Totals(100, 105, 0)),
                        0,
                        new Losses(1, Map.of("EUR", -5L), List.of(loss), List.of())));
    }
}
