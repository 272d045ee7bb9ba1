package io.sagaledger.server.console;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ApprovalRole;
import io.sagaledger.relay.EndpointId;
import io.sagaledger.server.wire.DeliveryReply.PostAges;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailingEndpointsTest {
    private static final int BANK = 7;

    @ParameterizedTest
    @CsvSource({
        "1, PAYEE, 6, true",
        "1, PAYEE, 4, false",
        "20, PAYEE, 10, false",
        "61, PAYEE, 100, false",
        "1, PAYER, 0, true"
    })
    void comparesTheFailureAtOneNodeWithTheAnswerAtAnother(
            int failureAgeSeconds, ApprovalRole answeredRole, int answerAgeSeconds, boolean expectedFailing) {
        var endpoints = new FailingEndpoints(0);

        endpoints.addPostAges(
                List.of(createAges(ApprovalRole.PAYEE).setFailureNanos(0).build()),
                -SECONDS.toNanos(failureAgeSeconds));
        endpoints.addPostAges(
                List.of(createAges(answeredRole)
                        .setAnswerNanos(SECONDS.toNanos(answerAgeSeconds))
                        .build()),
                0);

        assertThat(endpoints.isFailing(new EndpointId(BANK, ApprovalRole.PAYEE)))
                .isEqualTo(expectedFailing);
        assertThat(endpoints.isFailing(new EndpointId(BANK, ApprovalRole.PAYER)))
                .isFalse();
    }

    private static PostAges.Builder createAges(ApprovalRole role) {
        return PostAges.newBuilder().setParticipantId(BANK).setRole(role.getCode());
    }
}
