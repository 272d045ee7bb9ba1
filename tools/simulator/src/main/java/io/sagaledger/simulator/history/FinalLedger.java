package io.sagaledger.simulator.history;

import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.simulator.runtime.Invariant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The ledger at the end of a run, against which all earlier responses are checked. */
final class FinalLedger {
    /** An entry with its account. */
    record Posting(long account, AccountEntry entry) {}

    private final Map<Long, List<AccountEntry>> entriesByAccount;
    private final Map<TransferId, Response.Transfer> transfersById = new LinkedHashMap<>();
    private final Map<TransferId, List<Response.Transfer>> legsByGroupId = new LinkedHashMap<>();
    private final Map<ScopedKey, Response.Transfer> transfersByKey = new HashMap<>();
    private final Map<TransferId, List<Posting>> postingsByTransfer = new HashMap<>();

    /** {@code entriesByAccount} lists the oldest entry first. */
    FinalLedger(List<Response.Transfer> transfers, Map<Long, List<AccountEntry>> entriesByAccount) {
        this.entriesByAccount = entriesByAccount;
        for (Response.Transfer transfer : transfers) {
            Response.Transfer sameId = transfersById.put(transfer.id(), transfer);
            Invariant.P2_ONE_OUTCOME.checkCondition(
                    sameId == null && transfer.state().isTerminal(),
                    "the event stream has %s after %s",
                    transfer,
                    sameId);
            Response.Transfer sameKey = transfersByKey.put(ScopedKey.of(transfer), transfer);
            Invariant.P8_IDEMPOTENCY.checkCondition(sameKey == null, "%s has the key of %s", transfer, sameKey);
            if (GroupChecker.isLeg(transfer)) {
                legsByGroupId
                        .computeIfAbsent(GroupChecker.getMembership(transfer).groupId(), _ -> new ArrayList<>())
                        .add(transfer);
            }
        }
        entriesByAccount.forEach(
                (account, entries) -> entries.forEach(entry -> addPosting(new Posting(account, entry))));
    }

    private void addPosting(Posting posting) {
        TransferId id = posting.entry().transferId();
        if (id != null) {
            Invariant.P2_ONE_OUTCOME.checkCondition(
                    transfersById.containsKey(id), "%s has no terminal transfer", posting);
            postingsByTransfer.computeIfAbsent(id, _ -> new ArrayList<>()).add(posting);
        }
    }

    Collection<Response.Transfer> getTransfers() {
        return transfersById.values();
    }

    Response.Transfer getTransfer(TransferId id) {
        Response.Transfer transfer = transfersById.get(id);
        if (transfer == null) {
            throw Invariant.P1_DURABILITY.createViolation("%s was reported, but the final ledger lacks it", id);
        }
        return transfer;
    }

    Response.@Nullable Transfer findTransfer(ScopedKey key) {
        return transfersByKey.get(key);
    }

    Map<TransferId, List<Response.Transfer>> getLegsByGroupId() {
        return legsByGroupId;
    }

    Set<Long> getAccounts() {
        return entriesByAccount.keySet();
    }

    List<AccountEntry> getEntries(long account) {
        return entriesByAccount.getOrDefault(account, List.of());
    }

    /** Returns the entry with {@code sequence}; sequence 0 stands for the empty account. */
    AccountEntry getEntry(long account, long sequence) {
        List<AccountEntry> entries = getEntries(account);
        Invariant.P1_DURABILITY.checkCondition(
                sequence <= entries.size(),
                "account=%s had sequence=%s, but ends with %s entries",
                account,
                sequence,
                entries.size());
        return sequence == 0
                ? new AccountEntry(0, null, AccountEntry.Type.OPENING, 0, 0, 0, 0, 0)
                : entries.get((int) sequence - 1);
    }

    List<Posting> getPostings(TransferId id) {
        return postingsByTransfer.getOrDefault(id, List.of());
    }

    /** Returns the sequence of the entry of {@code type} that the transfer is known to have. */
    long getSequence(TransferId id, AccountEntry.Type type) {
        for (Posting posting : getPostings(id)) {
            if (posting.entry().type() == type) {
                return posting.entry().sequence();
            }
        }
        throw new IllegalArgumentException("%s has no entry of type=%s".formatted(id, type));
    }
}
