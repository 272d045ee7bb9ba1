package io.sagaledger.checker.check;

import io.sagaledger.checker.history.Caller;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Transfer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A participant that resumes its event stream at changing sites gets each outcome and hold notice that it may see once. */
final class EventStreamCheck implements Check {
    @Override
    public String getName() {
        return "Event streams have no gaps";
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        for (Caller caller : List.of(Caller.PLAIN_BANK, Caller.APPROVING_BANK)) {
            Set<String> deliveredIds = new HashSet<>();
            Set<String> announcedIds = new HashSet<>();
            history.forEachObservation((call, transfer) -> {
                if (call.request().operation() == Operation.LIST_EVENTS
                        && call.request().caller() == caller) {
                    boolean hasNotice = call.request().query().containsKey("include")
                            && transfer.kind().equals("hold")
                            && transfer.hasReachedPayee();
                    if (hasNotice && transfer.state().equals("held")) {
                        violations.requireThat(
                                announcedIds.add(transfer.id()), "a hold notice is repeated", call, transfer);
                        return;
                    }
                    violations.requireThat(
                            !hasNotice || announcedIds.contains(transfer.id()),
                            "a hold notice is missing",
                            call,
                            transfer);
                    violations.requireThat(
                            deliveredIds.add(transfer.id()) && transfer.hasTerminated(),
                            "an event is repeated or not terminal",
                            call,
                            transfer);
                }
            });
            for (Transfer transfer : history.finalTransfers.values()) {
                if (transfer.isVisibleTo(caller)) {
                    violations.requireThat(
                            deliveredIds.contains(transfer.id()), "an event is missing", caller, transfer);
                }
            }
        }
    }
}
