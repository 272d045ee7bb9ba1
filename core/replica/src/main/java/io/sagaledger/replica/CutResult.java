package io.sagaledger.replica;

import io.sagaledger.engine.CreditedAmount;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Combines the shards' captures of one cut. An amount stops being an open hold when its credit commits. */
final class CutResult {
    private final List<Response> parts = new ArrayList<>();
    private final List<CreditedAmount> unsettledCredits = new ArrayList<>();
    private final Map<Integer, long[]> unappliedSequences = new TreeMap<>();

    CutResult(Map<Integer, Reply.CutCaptured> captures) {
        captures.forEach((payeeShard, capture) -> {
            parts.add(capture.response());
            for (Reply.CreditReply credit : capture.credits()) {
                long[] applied = Objects.requireNonNull(captures.get(credit.payerShard()))
                        .appliedSequences();
                if (credit.sequence() > applied[payeeShard]) {
                    unsettledCredits.add(credit.credited());
                    unappliedSequences.computeIfAbsent(credit.payerShard(), _ -> new long[applied.length])[payeeShard] =
                            credit.sequence();
                }
            }
        });
    }

    /** Returns, by payer shard and payee shard, the last credit reply that was in a channel at the cut. */
    Map<Integer, long[]> getUnappliedSequences() {
        return unappliedSequences;
    }

    Response buildResponse(Request query) {
        for (Response part : parts) {
            if (part instanceof Response.Problem) {
                return part;
            }
        }
        return query instanceof Request.GetAccounts(long[] accountIds) ? buildAccounts(accountIds) : buildAudit();
    }

    private Response buildAccounts(long[] accountIds) {
        Map<Long, Long> creditedByPayer = new HashMap<>();
        unsettledCredits.forEach(credit -> creditedByPayer.merge(credit.payer(), credit.amount(), Long::sum));
        Map<Long, Response.Account> accounts = new HashMap<>();
        for (Response part : parts) {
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
        for (Response part : parts) {
            Response.Audit audit = (Response.Audit) part;
            audit.currencies().forEach((currency, totals) -> currencies.merge(currency, totals, CutResult::addTotals));
            inFlight += audit.inFlight();
        }
        for (CreditedAmount credit : unsettledCredits) {
            currencies.merge(
                    credit.currency(), new Response.Audit.Totals(0, 0, -credit.amount()), CutResult::addTotals);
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
