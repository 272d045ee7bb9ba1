package io.sagaledger.approval;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ApprovalServiceTest {
    private static final long DEADLINE_MILLIS = 25_000;

    private final List<Long> policyEpochs = new ArrayList<>();
    private final List<String> sentVerdicts = new ArrayList<>();

    @Test
    void answersRepeatedRequestWithoutCallingPolicyAgain() {
        ApprovalService service = createService(0);

        assertThat(service.reviewTransfer(createRequest(ApprovalRequest.Type.APPROVE, 3), 0)
                        .verdict())
                .isEqualTo(Verdict.APPROVED);
        assertThat(service.reviewTransfer(createRequest(ApprovalRequest.Type.APPROVE, 3), 1)
                        .verdict())
                .isEqualTo(Verdict.APPROVED);
        assertThat(policyEpochs).containsExactly(3L);
    }

    @Test
    void ignoresEpochBelowHighestSeen() {
        ApprovalService service = createService(0);
        service.reviewTransfer(createRequest(ApprovalRequest.Type.APPROVE, 4), 0);
        service.recordOutcome(createRequest(ApprovalRequest.Type.CANCEL, 3));

        assertThat(service.reviewTransfer(createRequest(ApprovalRequest.Type.APPROVE, 3), 1)
                        .verdict())
                .isEqualTo(Verdict.PENDING);
        assertThat(service.reviewTransfer(createRequest(ApprovalRequest.Type.APPROVE, 4), 1)
                        .verdict())
                .isEqualTo(Verdict.APPROVED);
    }

    @Test
    void ignoresApproveAfterCancelEvenAfterEviction() {
        ApprovalService service = createService(0);
        service.recordOutcome(createRequest(ApprovalRequest.Type.CANCEL, 3));

        assertThat(service.reviewTransfer(createRequest(ApprovalRequest.Type.APPROVE, 4), 0)
                        .verdict())
                .isEqualTo(Verdict.PENDING);
        service.runTimers(100_000);
        assertThat(service.reviewTransfer(createRequest(ApprovalRequest.Type.APPROVE, 4), 100_000)
                        .verdict())
                .isEqualTo(Verdict.PENDING);
        assertThat(policyEpochs).isEmpty();
    }

    @Test
    void sendsLateVerdictOnlyUnderHighestEpoch() {
        ApprovalService service = createService(1000);
        assertThat(service.reviewTransfer(createRequest(ApprovalRequest.Type.APPROVE, 3), 0)
                        .verdict())
                .isEqualTo(Verdict.PENDING);
        service.reviewTransfer(createRequest(ApprovalRequest.Type.APPROVE, 4), 500);

        service.runTimers(1499);
        assertThat(sentVerdicts).isEmpty();
        service.runTimers(1500);
        assertThat(sentVerdicts).containsExactly("t1 true 4");
        assertThat(service.reviewTransfer(createRequest(ApprovalRequest.Type.APPROVE, 4), 1600)
                        .verdict())
                .isEqualTo(Verdict.APPROVED);
    }

    @Test
    void dropsLateVerdictAfterCancel() {
        ApprovalService service = createService(1000);
        service.reviewTransfer(createRequest(ApprovalRequest.Type.APPROVE, 3), 0);
        service.recordOutcome(createRequest(ApprovalRequest.Type.CANCEL, 3));

        service.runTimers(2000);
        assertThat(sentVerdicts).isEmpty();
    }

    @Test
    void decidesTheDebitAndTheCreditOfOneTransferSeparately() {
        ApprovalService service = createService(0);
        service.reviewTransfer(createRequest(ApprovalRequest.Type.APPROVE, 3), 0);
        service.reviewTransfer(createRequest(ApprovalRequest.Type.APPROVE_CREDIT, 3), 0);
        service.reviewTransfer(createRequest(ApprovalRequest.Type.APPROVE_CREDIT, 3), 0);
        service.recordOutcome(createRequest(ApprovalRequest.Type.CREDITED, 3));
        service.reviewTransfer(createRequest(ApprovalRequest.Type.APPROVE_CREDIT, 4), 0);

        assertThat(policyEpochs).containsExactly(3L, 3L);
    }

    private ApprovalService createService(long delayMillis) {
        return new ApprovalService(
                request -> {
                    policyEpochs.add(request.epoch());
                    return new Decision(Verdict.APPROVED, delayMillis);
                },
                verdict -> sentVerdicts.add(verdict.transferId() + " " + verdict.isApproved() + " " + verdict.epoch()));
    }

    private static ApprovalRequest createRequest(ApprovalRequest.Type type, long epoch) {
        return new ApprovalRequest(
                type,
                "t1",
                epoch,
                "s1",
                1,
                2,
                500,
                DEADLINE_MILLIS,
                "transfer",
                "EUR",
                null,
                Map.of(),
                null,
                null,
                null);
    }
}
