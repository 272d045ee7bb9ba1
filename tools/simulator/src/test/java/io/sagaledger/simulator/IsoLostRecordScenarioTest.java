package io.sagaledger.simulator;

import static io.sagaledger.simulator.IsoDocuments.formatTxId;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.sagaledger.iso20022.StatusReport;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransactionIds;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.settings.PutRetention;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.replica.machine.FeatureLevel;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Returns and recalls of a payment whose record retention has deleted, or a forced recovery has lost. */
@ParameterizedClass(name = "level={0}")
@ValueSource(ints = {FeatureLevel.LEVEL_5, FeatureLevel.LEVEL_6})
class IsoLostRecordScenarioTest extends IsoTestBase {
    @Parameter
    int featureLevel;

    @Test
    void answersReturnsAndRecallsOfADeletedPayment() {
        startCluster(featureLevel);
        iso.executeRequest(new PutRetention(0, 0, Patch.of(48)));
        List<String> ids = Stream.of("T1", "T2", "T3")
                .map(txId -> iso.sendPayment(txId, null, payer, payee, 500))
                .toList();
        fillHistorySegment();
        iso.skipTime(Duration.ofHours(46));
        String paid = iso.createMessage().writeReturn("R1", formatId(ids.get(0)), 100);
        StatusReport first = iso.sendMessage(iso.south, paid);
        openRecall("C2", formatId(ids.get(1)));
        String rejectedId = openRecall("C3", formatId(ids.get(2)));
        iso.skipTime(Duration.ofHours(8));
        fillHistorySegment();
        Response read = iso.scenario.awaitResponse(
                iso.scenario.submitRequest(iso.node, new GetTransfer(TransferId.parse(ids.getLast()), true)));
        assertThat(read).isEqualTo(Problems.TRANSFER_NOT_FOUND);

        assertThat(iso.sendMessage(iso.south, paid)).isEqualTo(first);
        String accept = iso.createMessage().writeReturn("R2", formatId(ids.get(1)), 200);
        assertThat(List.of(sendAsSouth(accept), sendAsSouth(accept))).containsOnly("ACSC");
        assertThat(sendAsSouth(iso.createMessage().writeRecallRejection("S3", formatId(ids.get(2)))))
                .isEqualTo("ACCP");
        assertState(rejectedId, TransferState.COMPENSATED);
        assertReceivedAmounts(1_200, 0);
    }

    /** Ends with a checkpoint, at which a replica deletes its expired history. */
    private void fillHistorySegment() {
        iso.scenario.client.executeAll(
                iso.scenario.getNode(iso.node),
                Stream.generate(() -> iso.scenario.createTransfer(payer, otherPayer, 1))
                        .limit(200)
                        .toList(),
                Response.Transfer.class);
        iso.scenario.runFor(30 * SECOND);
    }

    @Test
    void returnsOnceIfAReturnWithoutAnIdIsRepeatedAfterTheRepairOfItsPayment() {
        Runnable reconnect = startLostInterval();
        String payment = iso.createMessage().writePayment("T1", null, payer, payee, 500);
        completePayment(payment);
        String paymentReturn = iso.createMessage().writeReturn(null, formatTxId("T1"), 100);
        assertThat(sendAsSouth(paymentReturn)).isEqualTo("ACSC");
        forceRecovery(reconnect);

        completePayment(payment);

        assertThat(sendAsSouth(paymentReturn)).isEqualTo("ACSC");
        assertThat(iso.getBalanceChange(payee)).isEqualTo(400);
    }

    /** The ids of the payment and the return have their records on shards that lose them. */
    @Test
    void rejectsNoPaidReturnWhosePaymentAndBindingAreLost() {
        assumeThat(featureLevel).as("level 5 stores no outcome").isEqualTo(FeatureLevel.LEVEL_6);
        Runnable reconnect = startLostInterval();
        String txId = findIdOfLostShard("");
        completePayment(iso.createMessage().writePayment(txId, null, payer, payee, 500));
        String paymentReturn = iso.createMessage().writeReturn(findIdOfLostShard("pacs.004 "), formatTxId(txId), 100);
        StatusReport first = iso.sendMessage(iso.south, paymentReturn);
        forceRecovery(reconnect);

        assertThat(iso.sendMessage(iso.south, paymentReturn)).isEqualTo(first);
        assertThat(iso.getBalanceChange(payee)).isEqualTo(400);
    }

    private String findIdOfLostShard(String prefix) {
        return IntStream.range(0, 1_000)
                .mapToObj(number -> "ID" + number)
                .filter(id -> TransactionIds.getClaimShard(
                                PackedKey.of(prefix + id),
                                iso.scenario.cluster.getTopology().sharding())
                        == 0)
                .findFirst()
                .orElseThrow();
    }

    @Test
    void findsARepairedPaymentByTheIdOfItsCredit() {
        Runnable reconnect = startLostInterval();
        String payment = iso.createMessage().writePayment("T1", null, payer, payee, 500);
        String creditId = completePayment(payment);
        forceRecovery(reconnect);
        assertThat(completePayment(payment)).isNotEqualTo(creditId);
        openRecall("C1", formatTxId("T1"));

        assertThat(sendAsSouth(iso.createMessage().writeReturn("R1", formatId(creditId) + formatTxId("T1"), 100)))
                .isEqualTo("ACSC");
        assertThat(iso.getBalanceChange(payee)).isEqualTo(400);
    }

    /** The payer's shard will lose its entries from now on, and the payee's will not. */
    private Runnable startLostInterval() {
        iso = new IsoScenario(3, featureLevel, Scenario.TWO_NODES_PER_SITE);
        payer = iso.scenario.createAccount(0, "north");
        payee = iso.scenario.createAccount(5, "south");
        iso.node = "s1n2";
        iso.scenario.runFor(SECOND);
        return iso.scenario.isolateNodes("s3n1", "s4n1");
    }

    private void forceRecovery(Runnable reconnect) {
        iso.scenario.forceRecoveryWithout(reconnect, "s1n1", "s2n1");
        iso.node = "s3n2";
        iso.scenario.runFor(10 * SECOND);
    }

    private String completePayment(String document) {
        String id = iso.sendMessage(iso.north, document).payment().clearingReference();
        iso.scenario.runFor(2 * SECOND);
        assertState(id, TransferState.COMPLETED);
        return id;
    }
}
