package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.AliasHasher;
import io.sagaledger.model.AliasType;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.ParticipantControls;
import io.sagaledger.model.ParticipantStatus;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.alias.CreateAlias;
import io.sagaledger.model.operation.transfer.RejectHold;
import org.junit.jupiter.api.Test;

class SuspendedCreationTest {
    private final TestCluster cluster = new TestCluster();
    private final RecallFixture fixture = new RecallFixture(cluster, PAYEE);

    @Test
    void refusesANewRecallButAnswersARetry() {
        Response.Transfer recall = fixture.openRecall("first");
        cluster.submitRequest(fixture.shop, new RejectHold(recall.id()));
        suspendBank();

        assertProblem(fixture.requestRecall("second"), ErrorCode.FORBIDDEN);
        assertThat(((Response.Transfer) fixture.requestRecall("first")).id()).isEqualTo(recall.id());
    }

    @Test
    void leavesNewAliasesToTheOperator() {
        var request = new CreateAlias(
                new AliasHasher(0).hashAlias(AliasType.EMAIL, "a@example.com"), PAYER, fixture.bank.participantId());
        suspendBank();

        assertProblem(cluster.submitRequest(fixture.bank, request), ErrorCode.FORBIDDEN);
        assertThat(cluster.submitRequest(request)).isInstanceOf(Response.Alias.class);
    }

    private void suspendBank() {
        cluster.changeSettings(ParticipantControlTest.createChange(
                "bank", new ParticipantControls.Change(ParticipantStatus.SUSPENDED, null)));
    }
}
