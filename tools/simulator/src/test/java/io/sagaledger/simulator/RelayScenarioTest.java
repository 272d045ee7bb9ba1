package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Delivery;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.simulator.cluster.ApprovalEndpoint;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.history.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Payers on all ten shards pay one bank, which approves credits. The history check requires every notice. */
class RelayScenarioTest {
    private final Scenario scenario = new Scenario(5, Scenario.TWO_NODES_PER_SITE);
    private final ApprovalEndpoint endpoint = scenario.cluster.getApprovalEndpoint();
    private List<Long> payers;
    private long payee;

    @AfterEach
    void checkHistory() {
        endpoint.setReachableNodes(_ -> true);
        endpoint.setRefusedLines(_ -> false);
        scenario.close();
    }

    /** One of the site's two nodes is the bank's relay there, and each owns a shard. */
    @ParameterizedTest
    @CsvSource({"false,s2n1", "false,s2n2", "false,s2n1 s2n2", "true,s2n1", "true,s2n2", "true,s2n1 s2n2"})
    void completesAndNotifiesWhenAnOwnerDiesWithItsRelay(boolean pull, String crashedNodes) {
        createBank(pull);
        List<Operation> payments = submitPayments(25);

        scenario.getNodes(crashedNodes.split(" ")).forEach(SimulatedNode::crashProcess);
        payments.addAll(submitPayments(10));

        scenario.runUntil(() -> payments.stream().allMatch(Operation::isDone), 6 * SECOND);
        List<Response.Transfer> transfers = listTransfers(payments);
        assertThat(transfers).map(Response.Transfer::state).containsOnly(TransferState.COMPLETED);
        scenario.runUntil(
                () -> transfers.stream()
                        .allMatch(transfer -> endpoint.hasReceivedNotice(transfer.id(), ApprovalRole.PAYEE)),
                3 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reachesABankThroughTheOnlySiteThatItIsConnectedTo(boolean pull) {
        createBank(pull);
        endpoint.setReachableNodes(node -> node.getSite() == 4);

        for (int round = 0; round < 4; round++) {
            List<Operation> payments = submitPayments(1);
            scenario.runFor(3 * SECOND);

            assertThat(listTransfers(payments)).map(Response.Transfer::state).containsOnly(TransferState.COMPLETED);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void declinesOnlyNewPaymentsWhileNoSiteReachesTheBank(boolean pull) {
        createBank(pull);
        endpoint.setReachableNodes(_ -> false);
        List<Operation> waiting = submitPayments(1);
        scenario.runFor(8 * SECOND);

        List<Operation> declined = submitPayments(1);
        scenario.runFor(1_500 * MILLISECOND);

        assertThat(listTransfers(declined)).allSatisfy(transfer -> {
            assertThat(transfer.reason()).isEqualTo(Reason.PAYEE_DECLINED);
            assertThat(transfer.attributes().getReasonCode()).isEqualTo("AB08");
        });
        assertThat(waiting).noneMatch(Operation::isDone);
        endpoint.setReachableNodes(_ -> true);
        scenario.runFor(2 * SECOND);
        waiting.addAll(submitPayments(1));
        scenario.runFor(4 * SECOND);
        assertThat(listTransfers(waiting)).map(Response.Transfer::state).containsOnly(TransferState.COMPLETED);
        assertThat(listTransfers(declined))
                .noneMatch(transfer -> endpoint.hasReceivedNotice(transfer.id(), ApprovalRole.PAYEE));
    }

    @Test
    void deliversEachLineOnceWithoutAFault() {
        createBank(true);
        List<Operation> payments = submitPayments(25);
        scenario.runFor(5 * SECOND);

        assertThat(endpoint.getCalls()).hasSize(2 * payments.size()).doesNotHaveDuplicates();
        assertThat(endpoint.getPostCount()).isZero();
    }

    /** A relay merges the refused lines with those of the other owner in its site. */
    @Test
    void completesOtherPaymentsWhileTheBankRefusesEveryPostWithCertainLines() {
        createBank(false);
        endpoint.setRefusedLines(line -> line.task().amount() == 2);
        List<Operation> payments = new ArrayList<>();
        for (long payer : payers) {
            scenario.submitRequest("s4n1", scenario.createTransfer(payer, payee, 2));
            payments.addAll(submitPayments(8));
        }

        scenario.runUntil(() -> payments.stream().allMatch(Operation::isDone), 2 * SECOND);
        assertThat(listTransfers(payments)).map(Response.Transfer::state).containsOnly(TransferState.COMPLETED);
    }

    private void createBank(boolean pull) {
        scenario.executeRequest(
                "s1n1",
                new PutParticipant("bank", Patch.ofAbsent(), Patch.ofAbsent(), "secret", Patch.of(ApprovalEndpoint.URL))
                        .withDelivery(new Delivery.Change(pull, null, true, 10)));
        payers = IntStream.range(0, 10).mapToObj(scenario::createAccount).toList();
        payee = scenario.createAccount(0, "bank");
    }

    /** Each round pays once from every shard. */
    private List<Operation> submitPayments(int roundCount) {
        List<Operation> payments = new ArrayList<>();
        for (int round = 0; round < roundCount; round++) {
            payers.forEach(
                    payer -> payments.add(scenario.submitRequest("s4n1", scenario.createTransfer(payer, payee, 1))));
            scenario.runFor(40 * MILLISECOND);
        }
        return payments;
    }

    private static List<Response.Transfer> listTransfers(List<Operation> payments) {
        assertThat(payments).allMatch(Operation::isDone);
        return payments.stream()
                .map(payment -> (Response.Transfer) payment.getResponse())
                .toList();
    }
}
