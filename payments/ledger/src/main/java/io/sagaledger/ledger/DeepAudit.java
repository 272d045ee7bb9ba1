package io.sagaledger.ledger;

import com.carrotsearch.hppc.LongObjectHashMap;
import io.sagaledger.ledger.table.RowMap;
import io.sagaledger.ledger.table.TableScan;
import io.sagaledger.model.Response;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Sums the account rows and hold records of one instant. */
public final class DeepAudit {
    private final List<Sums> currencies;
    private final LongObjectHashMap<Sums> sumsByCurrencyNumber = new LongObjectHashMap<>();
    private final TableScan accountScan;

    DeepAudit(List<CurrencyTotals> currencies, List<AccountProfile> profiles, RowMap accounts) {
        this.currencies = currencies.stream().map(Sums::new).toList();
        currencies.forEach(totals -> sumsByCurrencyNumber.put(totals.number, this.currencies.get(totals.index)));
        accountScan = accounts.startScan(row -> {
            AccountProfile profile = profiles.get(Account.getProfileIndex(row));
            Sums sums = this.currencies.get(profile.currency().index);
            sums.balances += Account.getBalance(row, profile);
            sums.heldInAccounts += Account.getHeld(row, profile);
        });
    }

    /** Adds one open hold that was captured together with this audit. */
    public void addHold(long currencyNumber, long amount) {
        sumsByCurrencyNumber.get(currencyNumber).heldBySagas += amount;
    }

    public Map<String, Response.Audit.Totals> computeTotals() {
        accountScan.finishScan();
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
