package io.sagaledger.engine.handler;

import io.sagaledger.engine.state.MachineState;
import io.sagaledger.ledger.DeepAudit;
import io.sagaledger.ledger.table.TableScan;
import io.sagaledger.model.Losses;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.account.GetAccounts;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.model.operation.fee.GetAccruedFees;
import io.sagaledger.replica.machine.ApplyResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Captures this shard's part of each query at a consistent cut. Its open holds include amounts that are credited but not settled. */
final class CutQueries {
    private static final int MAX_LISTED_LOSS_COUNT = 2_000;

    private final MachineState state;
    private final Authorizer authorizer;

    CutQueries(MachineState state, Authorizer authorizer) {
        this.state = state;
        this.authorizer = authorizer;
    }

    ApplyResult captureAccounts(Caller caller, GetAccounts query) {
        List<Response.Account> accounts = new ArrayList<>();
        for (long id : query.accounts()) {
            if (state.context.getSharding().getShard(id) == state.context.getShard()) {
                Response.Problem problem = authorizer.checkAccess(caller.principal(), new GetAccount(id, false));
                if (problem != null) {
                    return new ApplyResult.Ready(problem);
                }
                accounts.add(state.describeAccount(state.ledger.getAccount(id)));
            }
        }
        return new ApplyResult.Ready(new Response.Accounts(accounts));
    }

    ApplyResult captureAudit(Caller caller, GetAudit query) {
        long inFlightCount = state.sagas.getInFlightCount() + state.losses.getSentRepeatCount();
        Map<String, Long> collectedFees = state.collectedFees.copyAmounts();
        Losses losses = state.losses.getTotals();
        if (!query.deep()) {
            return createAudit(state.ledger.getAuditTotals(), collectedFees, inFlightCount, losses);
        }
        DeepAudit audit = state.ledger.captureDeepAudit();
        Stream<Losses.Transfer> listedLosses = state.losses.captureListedLosses();
        TableScan holdScan = state.sagas.captureHolds(audit);
        return new ApplyResult.Deferred(_ -> {
            holdScan.finishScan();
            return createAudit(
                    audit.computeTotals(),
                    collectedFees,
                    inFlightCount,
                    losses.withTransfers(LossOperations.selectFirstLosses(listedLosses, MAX_LISTED_LOSS_COUNT)));
        });
    }

    private static ApplyResult createAudit(
            Map<String, Response.Audit.Totals> totals,
            Map<String, Long> collectedFees,
            long inFlightCount,
            Losses losses) {
        collectedFees.forEach((currency, amount) ->
                totals.merge(currency, new Response.Audit.Totals(0, amount, 0), Response.Audit.Totals::plus));
        return new ApplyResult.Ready(new Response.Audit(totals, inFlightCount, losses));
    }

    ApplyResult captureAccruedFees(Caller caller, GetAccruedFees query) {
        String currency = query.currency();
        return new ApplyResult.Ready(new Response.AccruedFees(
                currency, state.ledger.getAccruedFees(currency) + state.collectedFees.getAmount(currency)));
    }
}
