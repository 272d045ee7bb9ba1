package io.sagaledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpBudgetTest {
    private final CatchUpBudget budget = new CatchUpBudget();

    @Test
    void exceedsTheRateOfNewEntriesOnABusyLink() {
        budget.onTick(LinkHealth.BUSY);
        assertThat(budget.getAvailableBytes(false)).isZero();
        budget.recordNewEntry(1_000);
        assertThat(budget.getAvailableBytes(false)).isEqualTo(1_250);
    }

    @Test
    void pausesOnACongestedLinkUnlessTheGroupLacksAMajority() {
        budget.onTick(LinkHealth.CONGESTED);
        budget.recordNewEntry(1_000);
        assertThat(budget.getAvailableBytes(false)).isZero();
        assertThat(budget.getAvailableBytes(true)).isPositive();
    }
}
