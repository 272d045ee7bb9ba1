package io.sagaledger.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sagaledger.client.SagaledgerException;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

class DemoCommandTest {
    @Test
    void explainsUnknownOutcome() {
        assertThat(DemoCommand.toCommandFailure(createFailure(504, "outcome_unknown")))
                .hasMessageContainingAll("the ledger was not checked", "free CPU time", "outcome_unknown: The cause.");
    }

    @Test
    void namesRefusalWithoutSuggestingLoad() {
        assertThat(DemoCommand.toCommandFailure(createFailure(404, "transfer_not_found")))
                .hasMessageContainingAll("refused a request", "transfer_not_found: The cause.")
                .hasMessageNotContaining("CPU");
    }

    @Test
    void rethrowsDefect() {
        var defect = new CompletionException(new IllegalStateException("defect"));

        assertThatThrownBy(() -> DemoCommand.toCommandFailure(defect)).isSameAs(defect);
    }

    private static CompletionException createFailure(int status, String code) {
        String problem = "{\"code\": \"%s\", \"detail\": \"The cause.\"}".formatted(code);
        return new CompletionException(SagaledgerException.fromResponse(status, problem.getBytes(UTF_8)));
    }
}
