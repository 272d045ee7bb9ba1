package io.sagaledger.simulator.history;

import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.Withdraw;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The attempts that may have had an effect, by the transfer that they could have created or decided. */
final class WriteIndex {
    private final Map<ScopedKey, List<Operation>> creationsByKey = new HashMap<>();
    private final Set<Request> decisions = new HashSet<>();

    WriteIndex(List<Operation> operations) {
        for (Operation operation : operations) {
            if (operation.mayHaveEffect() && operation.getRequest() instanceof Request.KeyedWrite write) {
                creationsByKey
                        .computeIfAbsent(ScopedKey.of(write), _ -> new ArrayList<>())
                        .add(operation);
            } else if (operation.mayHaveEffect() && operation.getRequest() instanceof Request.ForTransfer decision) {
                decisions.add(decision);
            }
        }
    }

    /** Returns the attempts that could have created {@code transfer}, in order of submission. */
    List<Operation> listCreations(Response.Transfer transfer) {
        return creationsByKey.getOrDefault(ScopedKey.of(transfer), List.of()).stream()
                .filter(operation -> isResultOf((Request.KeyedWrite) operation.getRequest(), transfer))
                .toList();
    }

    boolean containsDecision(Request.ForTransfer decision) {
        return decisions.contains(decision);
    }

    static boolean isResultOf(Request.KeyedWrite write, Response.Transfer transfer) {
        return ScopedKey.of(write).equals(ScopedKey.of(transfer))
                && switch (write) {
                    case Deposit deposit ->
                        transfer.kind() == TransferKind.DEPOSIT && transfer.amount() == deposit.amount();
                    case Withdraw withdrawal ->
                        transfer.kind() == TransferKind.WITHDRAWAL && transfer.amount() == withdrawal.amount();
                    case CreateRefund refund ->
                        refund.original().equals(transfer.refundOf()) && transfer.amount() == refund.amount();
                    case CreateTransfer request ->
                        transfer.kind() == (request.hold() ? TransferKind.HOLD : TransferKind.TRANSFER)
                                && transfer.payee() == request.payee()
                                && transfer.amount() == request.amount();
                    default -> transfer.kind() == TransferKind.FEE_SWEEP;
                };
    }
}
