package io.sagaledger.engine.runtime;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.engine.CreditedAmount;
import io.sagaledger.engine.SagaMachineAdapter;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.replica.machine.CutRequest;
import io.sagaledger.replica.machine.MachineResponse;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Combines the shards' parts of a query at a cut. An amount stops being an open hold when its credit commits. */
final class CutCombiner {
    private final List<MachineResponse> parts;
    private final List<CreditedAmount> unsettledCredits;

    CutCombiner(List<MachineResponse> parts, List<ByteReader> messagesInTransit) {
        this.parts = parts;
        unsettledCredits = messagesInTransit.stream()
                .map(message -> Objects.requireNonNull(SagaMachineAdapter.decodeCreditedAmount(message)))
                .toList();
    }

    Response buildResponse(CutRequest query) {
        return query instanceof Request.GetAccounts(long[] accountIds) ? buildAccounts(accountIds) : buildAudit();
    }

    private Response buildAccounts(long[] accountIds) {
        Map<Long, Long> creditedByPayer = new HashMap<>();
        unsettledCredits.forEach(credit -> creditedByPayer.merge(credit.payer(), credit.amount(), Long::sum));
        Map<Long, Response.Account> accounts = new HashMap<>();
        for (MachineResponse part : parts) {
            for (Response.Account account : ((Response.Accounts) part).accounts()) {
                long held = account.held() - creditedByPayer.getOrDefault(account.id(), 0L);
                accounts.put(
                        account.id(),
                        new Response.Account(
                                account.id(),
                                account.currency(),
                                account.participantId(),
                                account.status(),
                                account.balance(),
                                held,
                                account.sequence(),
                                account.limits()));
            }
        }
        return new Response.Accounts(Arrays.stream(accountIds)
                .distinct()
                .mapToObj(id -> Objects.requireNonNull(accounts.get(id)))
                .toList());
    }

    private Response buildAudit() {
        Map<String, Response.Audit.Totals> currencies = new TreeMap<>();
        long inFlight = 0;
        for (MachineResponse part : parts) {
            Response.Audit audit = (Response.Audit) part;
            audit.currencies()
                    .forEach((currency, totals) -> currencies.merge(currency, totals, CutCombiner::addTotals));
            inFlight += audit.inFlight();
        }
        for (CreditedAmount credit : unsettledCredits) {
            currencies.merge(
                    credit.currency(), new Response.Audit.Totals(0, 0, -credit.amount()), CutCombiner::addTotals);
        }
        return new Response.Audit(currencies, inFlight);
    }

    private static Response.Audit.Totals addTotals(Response.Audit.Totals left, Response.Audit.Totals right) {
        return new Response.Audit.Totals(
                left.issued() + right.issued(),
                left.balances() + right.balances(),
                left.openHolds() + right.openHolds());
    }
}
