package io.sagaledger.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Reason;
import io.sagaledger.model.SagaDetails;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.replica.EndpointBatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeliveryStatisticsTest {
    private static final int BANK = 1;

    private final RelayCluster cluster = new RelayCluster(1, new RelayLimits(16, 1_000, 1 << 20));

    @Test
    void countsEachDeliveredLineByItsOutcomeAndTheTimesOfRealVerdicts() {
        cluster.addPushParticipant(BANK);
        cluster.addRecallNotice(0, BANK, EndpointBatch.MergeGroup.NEW);
        cluster.sendRequest(0, BANK);
        sendNotice(null, null, 250);
        sendNotice(Reason.PAYEE_DECLINED, "AC04", 5_001);
        sendNotice(Reason.PAYEE_DECLINED, "AB08", 40);
        sendNotice(Reason.EXPIRED, null, 0);
        sendNotice(Reason.PAYEE_CLOSED, null, 251);
        cluster.runFor(300);
        cluster.posts.forEach(post -> post.end(Post.Status.ANSWERED));
        cluster.runFor(1);

        var counters = cluster.nodes
                .getFirst()
                .relay
                .getStatistics()
                .getCountersByParticipant()
                .get(BANK);
        assertThat(LineKind.values()).allMatch(kind -> counters.getLineCount(kind) == 1);
        assertThat(IntStream.rangeClosed(0, 8).mapToLong(counters::getVerdictCount))
                .containsExactly(0L, 1L, 1L, 0L, 0L, 0L, 0L, 0L, 1L);
        assertThat(counters.getVerdictSeconds()).isEqualTo(5.502);
        assertThat(counters.getAnswerSeconds()).isBetween(0.29, 0.31);
    }

    private void sendNotice(Reason reason, String reasonCode, int verdictMillis) {
        var details = new SagaDetails(
                PackedKey.of("key"), null, null, TransferAttributes.NONE.withDecisionReasonCode(reasonCode));
        var task = new ApprovalTask(
                reason == null ? ApprovalTask.Type.CREDIT_NOTICE : ApprovalTask.Type.CANCEL_NOTICE,
                ApprovalRole.PAYEE,
                0,
                BANK,
                new TransferId(0, 9, 0),
                1,
                2,
                3,
                4,
                new ApprovalTask.Description(TransferKind.TRANSFER, 1, reason, details, verdictMillis));
        cluster.addTask(0, task, EndpointBatch.MergeGroup.NEW, 1);
    }
}
