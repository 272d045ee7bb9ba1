package io.sagaledger.checker.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.checker.history.AccountGroup;
import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.Event;
import io.sagaledger.checker.history.Json;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Request;
import io.sagaledger.checker.history.Result;
import io.sagaledger.checker.history.Setup;
import io.sagaledger.checker.history.Transfer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Forges the history of a split from account 2 to the mirrored accounts 18 and 19. */
class GroupAtomicityCheckTest {
    private static final Request REQUEST = Request.create(Operation.TRANSFER_GROUP, 2)
            .withKey("key")
            .withField(
                    "legs",
                    List.of(
                            Map.of("payer", 2, "payee", 18, "amount", 5),
                            Map.of("payer", 2, "payee", 19, "amount", 5)));
    private static final Result.Group COMPLETED = new Result.Group("g", "completed", null, null);
    private static final Result.Group COMPENSATED = new Result.Group("g", "compensated", "payee_closed", 1);

    private final List<Event> events = new ArrayList<>(List.of(new Setup(
            1, List.of("s1"), new AccountGroup("QMA", 2, 18, 100, 0, 0), new AccountGroup("QMB", 30, 0, 0, 0, 0), 0)));

    @Test
    void acceptsAWholeGroupAndACutWithAReservation() {
        addOutcome(COMPLETED, createLeg(0, null), createLeg(1, null));
        addCut(createAccount(18, 105, 0), createAccount(19, 100, 5));
        assertThat(listViolations()).isEmpty();
    }

    @Test
    void detectsLegsWithDifferentOutcomes() {
        addOutcome(COMPENSATED, createLeg(0, null), createLeg(1, "payee_closed"));
        assertThat(listViolations())
                .containsExactly("a group is partly applied", "a group's response contradicts its legs");
    }

    @Test
    void detectsAMissingLeg() {
        addOutcome(COMPLETED, createLeg(0, null));
        assertThat(listViolations()).contains("a group is partly applied");
    }

    @Test
    void detectsAFailureWithoutACause() {
        addOutcome(COMPENSATED, createLeg(0, "group_failed"), createLeg(1, "group_failed"));
        assertThat(listViolations()).containsExactly("a group failed without a cause");
    }

    @Test
    void detectsACutWithOneOfTwoCredits() {
        addCut(createAccount(18, 105, 0), createAccount(19, 100, 0));
        assertThat(listViolations()).containsExactly("a cut includes only some legs of a group");
    }

    private static Transfer createLeg(int index, String reason) {
        return Json.MAPPER.convertValue(
                Json.MAPPER
                        .createObjectNode()
                        .put("id", "t" + index)
                        .put("key", "key")
                        .put("group_id", "g")
                        .put("leg", index)
                        .put("payer", 2)
                        .put("payee", 18 + index)
                        .put("state", reason == null ? "completed" : "compensated")
                        .put("reason", reason),
                Transfer.class);
    }

    private static Result.Account createAccount(long id, long balance, long held) {
        return Json.MAPPER.convertValue(Map.of("id", id, "balance", balance, "held", held), Result.Account.class);
    }

    private void addOutcome(Result.Group group, Transfer... legs) {
        events.add(new Call(REQUEST, "s1", "s1n1", 1, 2, 200, Result.ofGroup(group, List.of(legs)), true));
    }

    private void addCut(Result.Account... accounts) {
        events.add(new Call(
                Request.createCut(List.of(18L, 19L)),
                "s1",
                "s1n1",
                3,
                4,
                200,
                Result.ofAccounts(List.of(accounts)),
                false));
    }

    private List<String> listViolations() {
        var violations = new Violations();
        new GroupAtomicityCheck().checkHistory(new History(events), violations);
        return violations.toResult("").messages().stream()
                .map(message -> message.substring(0, message.indexOf(':')))
                .toList();
    }
}
