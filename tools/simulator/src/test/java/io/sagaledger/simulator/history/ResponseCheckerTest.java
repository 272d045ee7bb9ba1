package io.sagaledger.simulator.history;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sagaledger.model.AccountControls;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.GetAccounts;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindTransfer;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.simulator.cluster.ClusterConfig;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forges a multi-account read that includes the payer of a transfer of 30, between its hold and its settlement, but not its payee. */
class ResponseCheckerTest {
    private static final long PAYER = 1;
    private static final long PAYEE = 2;
    private static final long HOLD_SEQUENCE = 2;

    private static SimulatedNode node;
    private static ResponseChecker checker;

    @BeforeAll
    static void completeTransfer() {
        var cluster = new SimulatedCluster(ClusterConfig.DEFAULT, new SplittableRandom(1), null);
        var client = new RecordingClient(cluster);
        cluster.awaitServing();
        node = cluster.getNodes().getFirst();
        for (long account : List.of(PAYER, PAYEE)) {
            client.executeRequest(
                    node, new CreateAccount(account, "EUR", null, 100, Limits.NONE), Response.Account.class);
        }
        client.executeRequest(
                node, new CreateTransfer(PAYER, "key", PAYEE, 30, 10_000, null, false, true), Response.Transfer.class);
        checker = new ResponseChecker(new FinalLedgerReader(cluster, client, List.of(PAYER, PAYEE)).readLedger());
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 30})
    void permitsHeldAmountBeforeOrAfterCredit(long held) {
        assertThatCode(() -> checkCut(held)).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(longs = {-30, 60})
    void detectsAmountThatIsCreditedOrHeldTwice(long held) {
        assertThatThrownBy(() -> checkCut(held)).hasMessageStartingWith("P5_CONSERVATION");
    }

    @Test
    void permitsAnUnavailableArchiveOnlyDuringItsFault() {
        var read = new Operation(Principal.OPERATOR, new FindTransfer(PAYER, "key", true), node, 1);
        read.recordResponse(
                new Response.Problem(ErrorCode.ARCHIVE_UNAVAILABLE, "archive object 1.pages cannot be read"), 2);
        assertThatThrownBy(() -> checker.checkResponse(read)).hasMessageStartingWith("VALID_RESPONSE");

        read.recordArchiveFault();
        assertThatCode(() -> checker.checkResponse(read)).doesNotThrowAnyException();
    }

    private static void checkCut(long held) {
        var read = new Operation(Principal.OPERATOR, new GetAccounts(new long[] {PAYER}), node, 1);
        var account = new Response.Account(
                PAYER, "EUR", 0, 70, held, HOLD_SEQUENCE, AccountControls.NONE, AccountControls.NONE, null, 1, 0);
        read.recordResponse(new Response.Accounts(List.of(account)), 2);
        checker.checkResponse(read);
    }
}
