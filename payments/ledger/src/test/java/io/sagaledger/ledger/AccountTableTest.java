package io.sagaledger.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.CurrencyCodes;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AccountTableTest {
    private final Ledger ledger = new Ledger();

    @Test
    void scansEachAccountOnceWithBoundedWorkWhileTheTableGrows() {
        LongStream.rangeClosed(1, 100_000).forEach(id -> createAccount(id, id % 1_000 == 0 ? 2 : 1));
        List<Long> ids = new ArrayList<>();

        int index = ledger.scanAccounts(2, 0, 1_000, (account, _) -> ids.add(account.getId()));
        assertThat(ids).hasSizeLessThan(50);
        LongStream.rangeClosed(100_001, 200_000).forEach(id -> createAccount(id, 1));
        while (index >= 0) {
            index = ledger.scanAccounts(2, index, 7, (account, _) -> ids.add(account.getId()));
        }

        assertThat(ids)
                .isEqualTo(LongStream.rangeClosed(1, 100)
                        .mapToObj(number -> 1_000 * number)
                        .toList());
    }

    @Test
    void skipsTheBlocksOfOtherParticipants() {
        LongStream.rangeClosed(1, 100_000).forEach(id -> createAccount(100_001 - id, id == 40_000 ? 2 : 1));
        ledger.sortAccounts();
        List<Long> ids = new ArrayList<>();

        assertThat(ledger.scanAccounts(2, 0, 10, (account, _) -> ids.add(account.getId())))
                .isEqualTo(-1);
        assertThat(ids).containsExactly(60_001L);
        assertThat(LongStream.rangeClosed(1, 100_000))
                .allMatch(id -> ledger.getAccount(id).getId() == id);
    }

    @Test
    void countsVersionsBeyondTheBitsInTheRowWithoutChangingAnAmount() {
        Account account = createAccount(1, 1);
        account.depositFunds(Money.MAX_AMOUNT);
        for (int version = 2; version <= 140_001; version++) {
            account.incrementVersion();
            account.holdFunds(1);
            assertThat(ledger.getAccount(1).getVersion()).isEqualTo(version);
        }

        DeepAudit audit = ledger.captureDeepAudit();
        audit.addHold(CurrencyCodes.toNumber("EUR"), 140_000);
        assertThat(audit.computeTotals())
                .containsEntry("EUR", new Response.Audit.Totals(Money.MAX_AMOUNT, Money.MAX_AMOUNT - 140_000, 140_000));
        assertThat(ledger.getProfileCount()).isEqualTo(1);
    }

    private Account createAccount(long id, int participantId) {
        return ledger.createAccount(id, "EUR", participantId, Limits.NONE, true, 0);
    }
}
