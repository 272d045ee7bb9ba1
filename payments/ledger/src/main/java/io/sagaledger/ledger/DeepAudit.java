package io.sagaledger.ledger;

import com.carrotsearch.hppc.LongObjectHashMap;
import io.sagaledger.ledger.table.TableSnapshot;
import io.sagaledger.model.Response;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Sums captured account rows and hold records off the apply thread, once. */
public final class DeepAudit {
    private final List<Sums> currencies;
    private final LongObjectHashMap<Sums> sumsByCurrencyNumber = new LongObjectHashMap<>();
    private final List<AccountProfile> profiles;
    private final TableSnapshot accounts;

    DeepAudit(List<CurrencyTotals> currencies, List<AccountProfile> profiles, TableSnapshot accounts) {
        this.currencies = currencies.stream().map(Sums::new).toList();
        currencies.forEach(totals -> sumsByCurrencyNumber.put(totals.number, this.currencies.get(totals.index)));
        this.profiles = profiles;
        this.accounts = accounts;
    }

    /** Adds one open hold that was captured together with this audit. */
    public void addHold(long currencyNumber, long amount) {
        sumsByCurrencyNumber.get(currencyNumber).heldBySagas += amount;
    }

    public Map<String, Response.Audit.Totals> computeTotals() {
        accounts.forEachRow(row -> {
            Sums sums =
                    currencies.get(profiles.get(Account.getProfileIndex(row)).currency().index);
            sums.balances += Account.getBalance(row);
            sums.heldInAccounts += Account.getHeld(row);
        });
        Map<String, Response.Audit.Totals> totals = new TreeMap<>();
        for (Sums sums : currencies) {
            totals.put(sums.code, new Response.Audit.Totals(sums.issued, sums.balances, sums.getOpenHolds()));
        }
        return totals;
    }

    private static final class Sums {
        final String code;
        final long issued;
        final long runningHeld;
        long balances;
        long heldInAccounts;
        long heldBySagas;

        Sums(CurrencyTotals totals) {
            code = totals.code;
            issued = totals.issued;
            runningHeld = totals.held;
            balances = totals.feeAccountBalance;
        }

        /** Accounts and sagas both record holds. Reporting the sum that deviates makes an error in either fail the audit. */
        long getOpenHolds() {
            return heldBySagas == runningHeld ? heldInAccounts : heldBySagas;
        }
    }
}
