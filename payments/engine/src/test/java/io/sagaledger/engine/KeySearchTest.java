package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Response;
import io.sagaledger.model.Response.KeyMatchPage;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.transfer.SearchKey;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Principal;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KeySearchTest {
    private static final String KEY = "order-1";

    private final TestCluster cluster = new TestCluster(1_000);

    @Test
    void findsOpenAndFinishedTransfersUntilTheirKeysExpire() {
        cluster.createAccount(PAYER, null, 1_000);
        cluster.createAccount(PAYEE, null, 0);
        TransferId hold = cluster.runSaga(createRequest(KEY, PAYEE, 1, true)).id();
        TransferId deposit = createDeposit(PAYEE, KEY);
        createDeposit(PAYEE, "order-2");

        assertThat(searchAllPages(Map.of())).containsExactly(hold, deposit);

        cluster.advanceTime(Duration.ofHours(25).toMillis());
        createDeposit(PAYEE, "order-3");
        assertThat(searchAllPages(Map.of())).containsExactly(hold);
    }

    @Test
    void listsEachMatchOnceWhenShardsAdvanceUnequally() {
        List<TransferId> expected = new ArrayList<>();
        for (long account = 1; account <= 90; account++) {
            cluster.createAccount(account, null, 0);
            if (account % 4 != 0) {
                expected.add(createDeposit(account, KEY));
            }
        }

        assertThat(searchAllPages(Map.of())).containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void boundsTheAccountsOfAPageAndSkipsThoseOfOtherParticipants() {
        cluster.createParticipant("bank", null);
        long account = 0;
        for (int index = 0; index <= SearchKey.MAX_ACCOUNTS_PER_SHARD; index++) {
            account = TestCluster.findAccountId(0, account + 1);
            cluster.createAccount(account, index == SearchKey.MAX_ACCOUNTS_PER_SHARD ? "bank" : null, 0);
        }
        TransferId last = createDeposit(account, KEY);
        TransferId first = createDeposit(PAYER, KEY);

        var firstPage = (KeyMatchPage) readPage(Principal.OPERATOR, Map.of(Field.KEY, KEY));

        assertThat(firstPage.matches()).containsExactly(new KeyMatchPage.Match(0, PAYER, first));
        assertThat(searchAllPages(Map.of())).containsExactly(first, last);
        assertThat(searchAllPages(Map.of(Field.PARTICIPANT, "bank"))).containsExactly(last);
    }

    @Test
    void queuedSearchHoldsNoMemoryPerAccount() {
        long account = 0;
        for (int index = 0; index < SearchKey.MAX_ACCOUNTS_PER_SHARD; index++) {
            account = TestCluster.findAccountId(0, account + 1);
            cluster.createAccount(account, null, 0);
        }
        var search = new SearchKey(0, 0, PackedKey.of(KEY), null, true);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        // The first search loads classes.
        assertThat(searchAllPages(Map.of())).isEmpty();

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        ApplyResult queued = cluster.getOwner(0).machine.executeRead(Principal.OPERATOR, search);
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

        assertThat(queued).isInstanceOf(ApplyResult.BulkRead.class);
        assertThat(allocatedBytes).isLessThan(8L * SearchKey.MAX_ACCOUNTS_PER_SHARD);
    }

    @Test
    void refusesParticipantsAndUnknownParticipantNames() {
        Principal bank = cluster.createParticipant("bank", null);

        assertProblem(readPage(bank, Map.of(Field.KEY, KEY)), ErrorCode.FORBIDDEN);
        assertProblem(
                readPage(Principal.OPERATOR, Map.of(Field.KEY, KEY, Field.PARTICIPANT, "absent")),
                ErrorCode.PARTICIPANT_NOT_FOUND);
    }

    private TransferId createDeposit(long account, String key) {
        return cluster.runSaga(new Deposit(account, key, 1)).id();
    }

    private List<TransferId> searchAllPages(Map<Field, Object> filter) {
        Map<Field, Object> fields = new HashMap<>(filter);
        fields.put(Field.KEY, KEY);
        List<TransferId> ids = new ArrayList<>();
        KeyMatchPage page;
        do {
            page = (KeyMatchPage) readPage(Principal.OPERATOR, fields);
            assertThat(page.matches())
                    .hasSizeLessThanOrEqualTo(SearchKey.MAX_MATCHES_PER_SHARD * TestCluster.SHARDING.shardCount());
            page.matches().forEach(match -> ids.add(match.transferId()));
            fields.put(Field.CURSOR, Long.toString(page.nextCursor()));
        } while (page.nextCursor() != 0);
        return ids;
    }

    private Response readPage(Principal caller, Map<Field, Object> fields) {
        return (Response) new TestRouteCall(cluster, caller, SearchKey.SPEC, fields).awaitResult();
    }
}
