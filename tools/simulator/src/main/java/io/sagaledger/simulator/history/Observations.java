package io.sagaledger.simulator.history;

import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.account.ListEntries;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the responses have shown about accounts and transfers, and the logical times at which they first did. */
final class Observations {
    static final long NEVER = Long.MAX_VALUE;

    private record Sighting<T>(T value, long time) {}

    private final Map<Long, Response.Account> accountsById = new HashMap<>();
    private final Map<Long, List<Sighting<Long>>> sequencesByAccount = new HashMap<>();
    private final Map<TransferId, List<Sighting<Response.Transfer>>> transfersById = new HashMap<>();

    Observations(List<Operation> operations) {
        for (Operation operation : operations) {
            long time = operation.getEndTime();
            for (Response.Transfer transfer : operation.listTransfers()) {
                transfersById
                        .computeIfAbsent(transfer.id(), _ -> new ArrayList<>())
                        .add(new Sighting<>(transfer, time));
            }
            if (operation.getResponse() instanceof Response.Account account) {
                accountsById.putIfAbsent(account.id(), account);
                addSequence(account.id(), account.sequence(), time);
            } else if (operation.getResponse() instanceof Response.EntryPage page
                    && operation.getRequest() instanceof ListEntries read
                    && !page.entries().isEmpty()) {
                addSequence(read.account(), page.entries().getFirst().sequence(), time);
            }
        }
    }

    private void addSequence(long account, long sequence, long time) {
        sequencesByAccount.computeIfAbsent(account, _ -> new ArrayList<>()).add(new Sighting<>(sequence, time));
    }

    /** Returns the first view of an account, or null if it never existed. */
    Response.@Nullable Account findAccount(long id) {
        return accountsById.get(id);
    }

    /** Returns whether {@code principal} is the operator or the participant of {@code account}. */
    boolean actsFor(Principal principal, long account) {
        Response.Account view = accountsById.get(account);
        return principal.isOperator() || (view != null && view.participantId() == principal.participantId());
    }

    /** Returns when a response first showed the transfer {@code id} in a state that satisfies {@code condition}, or {@link #NEVER}. */
    long findFirstTime(TransferId id, Predicate<Response.Transfer> condition) {
        return findFirstTime(transfersById.getOrDefault(id, List.of()), condition);
    }

    long findTerminalTime(TransferId id) {
        return findFirstTime(id, transfer -> transfer.state().isTerminal());
    }

    /** Returns when a response first showed that {@code account} has the entry with {@code sequence}, or {@link #NEVER}. */
    long findEntryTime(long account, long sequence) {
        return findFirstTime(sequencesByAccount.getOrDefault(account, List.of()), newest -> newest >= sequence);
    }

    private static <T> long findFirstTime(List<Sighting<T>> sightings, Predicate<T> condition) {
        return sightings.stream()
                .filter(sighting -> condition.test(sighting.value()))
                .mapToLong(Sighting::time)
                .min()
                .orElse(NEVER);
    }

    /** Returns whether an accept, a reject or a void has ended the wait of a hold. */
    static boolean isDecided(Response.Transfer hold) {
        return hasStep(hold, Step.Name.ACCEPT) || hold.reason() == Reason.REJECTED || hold.reason() == Reason.VOIDED;
    }

    static boolean hasStep(Response.Transfer transfer, Step.Name name) {
        return transfer.steps().stream().anyMatch(step -> step.name() == name);
    }
}
