package io.sagaledger.simulator.history;

import static io.sagaledger.model.TransferState.APPROVING;
import static io.sagaledger.model.TransferState.CREDITING;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sagaledger.model.AccountControls;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.simulator.cluster.ClusterConfig;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forges sequential histories of confirmed reads of one transfer and of status changes of its payer. */
class AccountRuleCheckerTest {
    private static final long PAYER = 1;
    private static final TransferId ID = new TransferId(0, 1, 1);

    private static SimulatedNode node;

    private final List<Operation> operations = new ArrayList<>();

    @BeforeAll
    static void startCluster() {
        var cluster = new SimulatedCluster(ClusterConfig.DEFAULT, new SplittableRandom(1), null);
        cluster.awaitServing();
        node = cluster.getNodes().getFirst();
    }

    @Test
    void permitsCreditApprovalThatStartsAfterTheReopening() {
        assertThatCode(() -> checkHistory("crediting freeze reopen payee_approving"))
                .doesNotThrowAnyException();
    }

    @Test
    void permitsCreditApprovalOfASagaThatWasCreditingBeforeTheFreezeWasAnswered() {
        assertThatCode(() -> checkHistory("payer_approving crediting_during_freeze reopen payee_approving"))
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "payer_approving freeze payer_approving",
                "payer_approving freeze reopen payer_approving",
                "payer_approving freeze reopen payee_approving",
                "payer_approving freeze crediting reopen payee_approving",
                "payee_approving freeze reopen payee_approving",
                "crediting payee_approving freeze reopen payee_approving",
                "crediting freeze payee_approving",
                "payer_approving crediting_during_freeze payee_approving",
                "payer_approving crediting_during_freeze reopen payer_approving",
                "crediting freeze payee_approving reopen",
                "crediting reopen freeze payee_approving",
                "crediting freeze participant_reopen payee_approving",
                "crediting freeze reopen payer_approving",
                "crediting freeze reopen freeze payee_approving"
            })
    void detectsApprovalThatSurvivesAFreeze(String events) {
        assertThatThrownBy(() -> checkHistory(events)).hasMessageContaining("still approving");
    }

    private void checkHistory(String events) {
        for (String event : events.split(" ", -1)) {
            switch (event) {
                case "crediting" -> addRead(CREDITING, false);
                case "payer_approving" -> addRead(APPROVING, false);
                case "payee_approving" -> addRead(APPROVING, true);
                case "freeze" -> addUpdate(Principal.OPERATOR, AccountStatus.FROZEN);
                case "crediting_during_freeze" -> addCreditingReadDuringFreeze();
                case "reopen" -> addUpdate(Principal.OPERATOR, AccountStatus.OPEN);
                case "participant_reopen" -> addUpdate(new Principal(1, 1), AccountStatus.OPEN);
                default -> throw new IllegalArgumentException("unknown event=" + event);
            }
        }
        var observations = new Observations(operations);
        var checker = new AccountRuleChecker(
                new ChangeLog(operations), observations, new WriteIndex(operations, observations));
        operations.stream().filter(Operation::isConfirmedRead).forEach(checker::checkOperation);
    }

    private void addCreditingReadDuringFreeze() {
        addUpdate(Principal.OPERATOR, AccountStatus.FROZEN);
        Operation sequential = operations.getLast();
        addRead(CREDITING, false);
        var freeze = new Operation(Principal.OPERATOR, sequential.getRequest(), node, sequential.getStartTime());
        freeze.recordResponse(sequential.getResponse(), operations.getLast().getEndTime() + 1);
        operations.set(operations.size() - 2, freeze);
    }

    private void addRead(TransferState state, boolean creditApprovalRequested) {
        addOperation(
                Principal.OPERATOR,
                new GetTransfer(ID, true),
                new Response.Transfer(
                        ID,
                        TransferKind.TRANSFER,
                        PackedKey.of("key"),
                        PAYER,
                        2,
                        1,
                        2,
                        30,
                        0,
                        "EUR",
                        state,
                        0,
                        null,
                        0,
                        null,
                        null,
                        List.of(),
                        TransferAttributes.NONE,
                        creditApprovalRequested,
                        0));
    }

    private void addUpdate(Principal principal, AccountStatus status) {
        addOperation(
                principal,
                new UpdateAccount(PAYER, status, null),
                new Response.Account(
                        PAYER, "EUR", 1, 70, 30, 2, AccountControls.NONE, AccountControls.NONE, null, 1, 0));
    }

    private void addOperation(Principal principal, Request request, Response response) {
        long startTime = 3L * operations.size() + 1;
        var operation = new Operation(principal, request, node, startTime);
        operation.recordResponse(response, startTime + 1);
        operations.add(operation);
    }
}
