package io.sagaledger.server.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.OperatorAction;
import io.sagaledger.model.Request;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.Operations;
import io.sagaledger.model.operation.audit.OperatorActions;
import java.util.List;
import org.junit.jupiter.api.Test;

class OperatorActionsTest {
    @Test
    void describesEveryWriteThatHasARouteWithoutItsSecrets() {
        for (OperationSpec<?> spec : Operations.ALL) {
            Request sample = SampleGenerator.FULL.createSample(spec.type());
            if (!spec.routes().isEmpty() && OperatorActions.isRecorded(sample)) {
                OperatorAction action = OperatorActions.describeWrite(sample);
                assertThat(action.name()).as("action of %s", spec).matches("[a-z_]+");
                assertThat(action.target()).isNotEmpty();
                for (String component : List.of(
                        ".tokenHash",
                        ".signingSecret",
                        ".approvalUrl",
                        ".change.signingSecret",
                        ".change.approvalUrl")) {
                    assertThat(action.toString())
                            .doesNotContain(SampleGenerator.FULL.createSample(String.class, component));
                }
            }
        }
    }
}
