package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SAME_SHARD_PAYEE;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.engine.context.KeyHasher;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.ListHolds;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HoldIndexTest {
    private static final int HOLD_COUNT = 140_000;

    private final TestCluster cluster = new TestCluster(Integer.MAX_VALUE, KeyHasher.createSeeded(0));

    @Test
    void boundsEachReadOfAListAndSkipsTheHoldsOfOtherParticipants() {
        Principal bank = cluster.createParticipant("bank", null);
        Principal merchantBank = cluster.createParticipant("merchant", null);
        Principal stranger = cluster.createParticipant("stranger", null);
        long merchant = TestCluster.findAccountId(0, SAME_SHARD_PAYEE + 1);
        cluster.createAccount(PAYER, "bank", 2 * HOLD_COUNT);
        cluster.createAccount(SAME_SHARD_PAYEE, "bank", 0);
        cluster.createAccount(merchant, "merchant", 0);
        cluster.applyEntry(0, replica -> {
            for (int number = 1; number <= HOLD_COUNT; number++) {
                long payee = number == HOLD_COUNT ? merchant : SAME_SHARD_PAYEE;
                replica.machine.applyWrite(
                        bank, new CreateTransfer(PAYER, "k" + number, payee, 1, 1_000, null, true, false), false);
            }
        });
        cluster.getOwner(0).restartFromSnapshot();

        assertThat(countHoldsPerRead(stranger, 0)).containsExactly(0);
        assertThat(countHoldsPerRead(merchantBank, 0)).containsExactly(1);
        assertThat(countHoldsPerRead(bank, merchant)).containsExactly(0, 1);
    }

    private List<Integer> countHoldsPerRead(Principal principal, long account) {
        List<Integer> counts = new ArrayList<>();
        int slot = 1;
        while (slot != 0) {
            var page = (Response.HoldPage)
                    cluster.submitRequest(principal, new ListHolds(0, slot, 10, account, null, true));
            counts.add(page.holds().size());
            slot = (int) page.nextCursor();
        }
        return counts;
    }
}
