package io.sagaledger.checker.check;

import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.Entry;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Result;
import java.util.List;

/** P9: an account's entries are gap-free, add up, and are the same in every read at every site. */
final class EntryOrderCheck implements Check {
    @Override
    public String getName() {
        return "P9 entries have one gap-free order";
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        for (long account : history.setup.listAccounts()) {
            Entry previous = new Entry(0, null, "", 0, 0, 0, "");
            for (Entry entry : history.getFinalEntries(account).values()) {
                violations.requireThat(
                        isSuccessor(previous, entry),
                        "an entry does not follow from its predecessor",
                        account,
                        previous,
                        entry);
                previous = entry;
            }
        }
        history.setup.sites().forEach(site -> checkFinalEntries(history, site, violations));
        history.listSuccesses(Operation.LIST_ENTRIES).forEach(call -> checkPage(history, call, violations));
        for (Call call : history.listSuccesses(Operation.GET_ACCOUNT)) {
            Result.Account account = call.result().accounts().getFirst();
            Entry entry = history.getFinalEntries(account.id()).get(account.sequence());
            violations.requireThat(
                    entry != null && entry.balance() == account.balance() && entry.held() == account.held(),
                    "an account differs from the entry at its sequence",
                    call,
                    account,
                    entry);
        }
    }

    private static void checkFinalEntries(History history, String site, Violations violations) {
        List<Call> pages = history.listFinalReads(site, Operation.LIST_ENTRIES);
        for (long account : history.setup.listAccounts()) {
            List<Entry> entries = pages.stream()
                    .filter(call -> call.request().account() == account)
                    .flatMap(call -> call.result().entries().stream())
                    .toList();
            violations.requireThat(
                    !entries.isEmpty()
                            && entries.reversed()
                                    .equals(List.copyOf(
                                            history.getFinalEntries(account).values())),
                    "a site has different entries for an account",
                    site,
                    account);
        }
    }

    private static void checkPage(History history, Call call, Violations violations) {
        List<Entry> page = call.result().entries();
        for (int index = 0; index < page.size(); index++) {
            Entry expected = history.getFinalEntries(call.request().account())
                    .get(page.getFirst().sequence() - index);
            violations.requireThat(
                    page.get(index).equals(expected),
                    "a page differs from the final entries",
                    call,
                    page.get(index),
                    expected);
        }
    }

    private static boolean isSuccessor(Entry previous, Entry entry) {
        long balanceSign = switch (entry.type()) {
            case "hold", "withdrawal" -> -1;
            case "settle" -> 0;
            default -> 1;
        };
        long heldSign = switch (entry.type()) {
            case "hold" -> 1;
            case "release", "settle" -> -1;
            default -> 0;
        };
        return entry.sequence() == previous.sequence() + 1
                && entry.balance() == previous.balance() + balanceSign * entry.amount()
                && entry.held() == previous.held() + heldSign * entry.amount();
    }
}
