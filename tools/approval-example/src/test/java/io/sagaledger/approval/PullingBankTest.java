package io.sagaledger.approval;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.client.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PullingBankTest implements ApprovalPolicy {
    private final List<ApprovalRequest> lines = new ArrayList<>();

    @Override
    public Decision decideTransfer(ApprovalRequest request) {
        lines.add(request);
        return Decision.UNDECIDED;
    }

    @Override
    public void recordOutcome(ApprovalRequest notice) {
        lines.add(notice);
    }

    @Override
    public void recordRecall(ApprovalRequest notice) {
        lines.add(notice);
    }

    @ParameterizedTest
    @EnumSource
    void passesEveryTypeOfMessageToThePolicy(Message.Type type) throws InterruptedException {
        var bank = new PullingBank(this);
        var message = new Message(
                type,
                "0-1-0",
                1,
                "s1",
                1,
                2,
                null,
                null,
                500,
                "2027-01-09T10:00:07.000Z",
                null,
                null,
                null,
                Map.of(),
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null);

        if (type.isRecallNotice()) {
            bank.recordRecall(message);
        } else if (type.isNotice()) {
            bank.recordOutcome(message);
        } else {
            assertThat(bank.decideRequest(message)).isNull();
        }

        assertThat(lines).map(line -> line.type().name()).containsExactly(type.name());
        assertThat(lines.getFirst().type().isNotice()).isEqualTo(type.isNotice());
    }
}
