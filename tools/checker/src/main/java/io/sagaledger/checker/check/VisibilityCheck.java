package io.sagaledger.checker.check;

import io.sagaledger.checker.history.ApprovalCall;
import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.Caller;
import io.sagaledger.checker.history.Entry;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Request;
import io.sagaledger.checker.history.Transfer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A participant sees a transfer, by id, in events and in the list of holds, exactly if it is the payer's or the transfer has reached it. */
final class VisibilityCheck implements Check {
    private record Viewer(String transferId, Caller caller) {}

    private record DecidedHold(Transfer hold, long decisionMicros) {}

    @Override
    public String getName() {
        return "Visibility follows the participants";
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        Set<String> postedIds =
                history.approvalCalls.stream().map(ApprovalCall::transferId).collect(Collectors.toSet());
        history.forEachObservation((call, transfer) -> violations.requireThat(
                transfer.isVisibleTo(call.request().caller())
                        || (transfer.mayHaveAsked(call.request().caller()) && postedIds.contains(transfer.id())),
                "a response reveals a transfer that has not reached the caller",
                call,
                transfer));
        history.recordedCalls.forEach(call -> checkKeys(call, violations));
        Map<Viewer, Long> visibleMicros = collectVisibleTimes(history);
        List<DecidedHold> decidedHolds = history.finalTransfers.values().stream()
                .filter(VisibilityCheck::isDecided)
                .map(hold -> new DecidedHold(hold, history.findFirstDecisionMicros(hold)))
                .toList();
        for (Call call : history.calls) {
            Request request = call.request();
            Predicate<String> wasVisible = id ->
                    visibleMicros.getOrDefault(new Viewer(id, request.caller()), Long.MAX_VALUE) < call.startMicros();
            if (request.operation() == Operation.GET_TRANSFER && call.status() == 404 && !request.allowsStaleResult()) {
                violations.requireThat(
                        !wasVisible.test(request.transferId()),
                        "a transfer that has reached the caller is hidden",
                        call,
                        request);
            } else if (request.operation() == Operation.LIST_HOLDS && call.hasSucceeded()) {
                checkHoldList(history, call, wasVisible, decidedHolds, violations);
            }
        }
    }

    private static void checkKeys(Call call, Violations violations) {
        for (Transfer transfer : call.result().transfers()) {
            boolean visible = transfer.isKeyVisibleTo(call.request().caller());
            violations.requireThat(
                    transfer.groupId() == null || visible, "a response shows another party's group", call, transfer);
            violations.requireThat(
                    transfer.key() != null || !visible, "a response hides a key from its sender", call, transfer);
            violations.requireThat(
                    transfer.key() == null || visible || call.request().operation() == Operation.FIND_TRANSFER,
                    "a response shows another party's key",
                    call,
                    transfer);
        }
    }

    /** Returns when a response or an approval call first proved that a caller may see a transfer. A credit shows in the payee's entries first. */
    private static Map<Viewer, Long> collectVisibleTimes(History history) {
        Map<Viewer, Long> visibleMicros = new HashMap<>();
        for (ApprovalCall call : history.approvalCalls) {
            visibleMicros.merge(new Viewer(call.transferId(), Caller.APPROVING_BANK), call.timeMicros(), Math::min);
        }
        for (Call call : history.calls) {
            for (Transfer transfer : call.result().transfers()) {
                Stream.of(Caller.values())
                        .filter(transfer::isVisibleTo)
                        .forEach(caller ->
                                visibleMicros.merge(new Viewer(transfer.id(), caller), call.endMicros(), Math::min));
            }
            for (Entry entry : call.result().entries()) {
                if (entry.transferId() != null) {
                    visibleMicros.putIfAbsent(
                            new Viewer(
                                    entry.transferId(),
                                    Caller.getOwner(call.request().account())),
                            call.endMicros());
                }
            }
        }
        return visibleMicros;
    }

    private static void checkHoldList(
            History history,
            Call call,
            Predicate<String> wasVisible,
            List<DecidedHold> decidedHolds,
            Violations violations) {
        Set<String> listedIds = new HashSet<>();
        for (Transfer hold : call.result().transfers()) {
            violations.requireThat(
                    listedIds.add(hold.id())
                            && matchesQuery(hold, call.request())
                            && !hold.hasTerminated()
                            && history.findTerminalMicros(hold.id()) >= call.startMicros(),
                    "a list has a hold that is repeated, ended or not asked for",
                    call,
                    hold);
        }
        for (DecidedHold decided : decidedHolds) {
            Transfer hold = decided.hold();
            if (decided.decisionMicros() > call.endMicros()
                    && matchesQuery(hold, call.request())
                    && wasVisible.test(hold.id())) {
                violations.requireThat(
                        listedIds.contains(hold.id()), "a list omits an open hold", call, call.request(), hold);
            }
        }
    }

    private static boolean isDecided(Transfer hold) {
        return hold.findStep("accept").isPresent()
                || "rejected".equals(hold.reason())
                || "voided".equals(hold.reason());
    }

    private static boolean matchesQuery(Transfer transfer, Request query) {
        return transfer.kind().equals("hold")
                && (!query.query().containsKey("account")
                        || transfer.payer() == query.account()
                        || transfer.payee() == query.account());
    }
}
