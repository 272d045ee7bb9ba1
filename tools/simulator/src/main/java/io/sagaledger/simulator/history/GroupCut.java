package io.sagaledger.simulator.history;

import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferState;
import io.sagaledger.simulator.runtime.Invariant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Explains by whole groups how a multi-account read differs from the entries at its sequences. It must count each group of which it
 * includes a credit or a settlement, and may count a completed group of which it includes none.
 */
final class GroupCut {
    /** What counting groups adds to the balance of an account, and removes from its held amount. */
    record Change(long credited, long settled) {
        static final Change NONE = new Change(0, 0);

        Change plus(Change other) {
            return new Change(credited + other.credited, settled + other.settled);
        }
    }

    private final FinalLedger ledger;
    private final Map<Long, Response.Account> accountsById = new TreeMap<>();
    private final List<FinalLedger.Posting> requiredPostings = new ArrayList<>();
    private final List<List<FinalLedger.Posting>> optionalGroups = new ArrayList<>();

    GroupCut(FinalLedger ledger, Collection<Response.Account> accounts) {
        this.ledger = ledger;
        accounts.forEach(account -> accountsById.put(account.id(), account));
        for (List<Response.Transfer> legs : ledger.getLegsByGroupId().values()) {
            List<FinalLedger.Posting> postings = legs.stream()
                    .filter(leg -> leg.state() == TransferState.COMPLETED)
                    .flatMap(leg -> ledger.getPostings(leg.id()).stream())
                    .filter(posting -> accountsById.containsKey(posting.account()))
                    .toList();
            List<FinalLedger.Posting> laterPostings =
                    postings.stream().filter(this::isAfterCut).toList();
            if (postings.stream().anyMatch(posting -> !isHold(posting) && !isAfterCut(posting))) {
                requiredPostings.addAll(laterPostings);
            } else if (!laterPostings.isEmpty() && laterPostings.stream().noneMatch(GroupCut::isHold)) {
                optionalGroups.add(laterPostings);
            }
        }
    }

    /** Returns the later entries that the read must have counted, and so must have waited for. */
    List<FinalLedger.Posting> getRequiredPostings() {
        return requiredPostings;
    }

    /** Returns, by account, the changes of whole groups after which {@code isExplained} holds for every account. */
    Map<Long, Change> findChanges(Operation read, BiPredicate<Response.Account, Change> isExplained) {
        Map<Long, Change> changes = searchChanges(addPostings(Map.of(), requiredPostings), 0, isExplained);
        Invariant.GROUP_ATOMICITY.checkCondition(
                requiredPostings.stream().noneMatch(GroupCut::isHold)
                        && (changes != null || requiredPostings.isEmpty()),
                "%s includes a part of a group, but not %s",
                read,
                requiredPostings);
        return Objects.requireNonNullElse(changes, Map.of());
    }

    private @Nullable Map<Long, Change> searchChanges(
            Map<Long, Change> changes, int firstOptionalIndex, BiPredicate<Response.Account, Change> isExplained) {
        if (matchesEveryAccount(changes, isExplained)) {
            return changes;
        }
        if (!matchesEveryAccount(changes, this::isWithinDifference)) {
            return null;
        }
        for (int index = firstOptionalIndex; index < optionalGroups.size(); index++) {
            Map<Long, Change> found =
                    searchChanges(addPostings(changes, optionalGroups.get(index)), index + 1, isExplained);
            if (found != null) {
                return found;
            }
        }
        return null;
    }

    private boolean matchesEveryAccount(Map<Long, Change> changes, BiPredicate<Response.Account, Change> condition) {
        return accountsById.values().stream()
                .allMatch(account -> condition.test(account, changes.getOrDefault(account.id(), Change.NONE)));
    }

    private boolean isWithinDifference(Response.Account account, Change change) {
        AccountEntry entry = ledger.getEntry(account.id(), account.sequence());
        return change.credited <= account.balance() - entry.balance()
                && change.settled <= entry.held() - account.held();
    }

    private static Map<Long, Change> addPostings(Map<Long, Change> changes, List<FinalLedger.Posting> postings) {
        Map<Long, Change> sums = new HashMap<>(changes);
        for (FinalLedger.Posting posting : postings) {
            long amount = posting.entry().amount();
            sums.merge(
                    posting.account(),
                    posting.entry().type() == AccountEntry.Type.CREDIT ? new Change(amount, 0) : new Change(0, amount),
                    Change::plus);
        }
        return sums;
    }

    private boolean isAfterCut(FinalLedger.Posting posting) {
        return posting.entry().sequence()
                > Objects.requireNonNull(accountsById.get(posting.account())).sequence();
    }

    private static boolean isHold(FinalLedger.Posting posting) {
        return posting.entry().type() == AccountEntry.Type.HOLD;
    }
}
