package io.sagaledger.simulator.history;

import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.Withdraw;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateRecall;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.model.operation.transfer.VoidHold;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The attempts that may have had an effect, by the transfer that they could have created or decided. */
final class WriteIndex {
    private final Map<ScopedKey, List<Operation>> creationsByKey = new HashMap<>();
    private final Map<TransferId, List<Operation>> decisionsById = new HashMap<>();
    private final Observations observations;

    WriteIndex(List<Operation> operations, Observations observations) {
        this.observations = observations;
        for (Operation operation : operations) {
            if (operation.mayHaveEffect() && operation.getRequest() instanceof Request.KeyedWrite write) {
                listKeys(write)
                        .forEach(key -> creationsByKey
                                .computeIfAbsent(key, _ -> new ArrayList<>())
                                .add(operation));
            } else if (operation.mayHaveEffect()
                    && operation.isWrite()
                    && operation.getRequest() instanceof Request.ForTransfer decision) {
                decisionsById
                        .computeIfAbsent(decision.id(), _ -> new ArrayList<>())
                        .add(operation);
            }
        }
    }

    /** Returns the attempts that could have created {@code transfer}, in order of submission. */
    List<Operation> listCreations(Response.Transfer transfer) {
        return creationsByKey.getOrDefault(ScopedKey.ofRequestFor(transfer), List.of()).stream()
                .filter(operation -> isResultOf((Request.KeyedWrite) operation.getRequest(), transfer))
                .toList();
    }

    /** Returns the attempts that could have made {@code transfer} hold its amount, which for a recall are its accepts. */
    List<Operation> listDebitRequests(Response.Transfer transfer) {
        return transfer.kind() != TransferKind.RECALL
                ? listCreations(transfer)
                : streamDecisions(transfer)
                        .filter(decision -> decision.getRequest() instanceof AcceptHold)
                        .toList();
    }

    /** Returns the logical time before which {@code transfer} did not exist. */
    long getStartTime(Response.Transfer transfer) {
        return listCreations(transfer).getFirst().getStartTime();
    }

    /** Returns the logical time by which {@code transfer} existed. */
    long getCreationDeadline(Response.Transfer transfer) {
        return observations.findFirstTime(transfer.id(), _ -> true);
    }

    /** Returns whether a caller that is permitted to submitted {@code decision}. */
    boolean containsDecision(Response.Transfer transfer, Request.ForTransfer decision) {
        return streamDecisions(transfer)
                .anyMatch(operation -> operation.getRequest().equals(decision));
    }

    /** Returns the logical time before which no accept or reject of {@code hold} was submitted. */
    long findFirstDecisionTime(Response.Transfer hold) {
        return streamDecisions(hold)
                .filter(operation -> !(operation.getRequest() instanceof SubmitVerdict))
                .mapToLong(Operation::getStartTime)
                .min()
                .orElse(Observations.NEVER);
    }

    /** Returns whether the caller holds the side of {@code transfer} that the request needs. A read needs neither. */
    boolean isPermitted(Operation operation, Response.Transfer transfer) {
        return !operation.isWrite()
                || observations.actsFor(
                        operation.getPrincipal(),
                        operation.getRequest() instanceof VoidHold
                                        || transfer.kind() == TransferKind.RECALL
                                        || (operation.getRequest() instanceof SubmitVerdict verdict
                                                && verdict.role() == ApprovalRole.PAYER)
                                ? transfer.payer()
                                : transfer.payee());
    }

    private Stream<Operation> streamDecisions(Response.Transfer transfer) {
        return decisionsById.getOrDefault(transfer.id(), List.of()).stream()
                .filter(operation -> isPermitted(operation, transfer));
    }

    static boolean isResultOf(Request.KeyedWrite write, Response.Transfer transfer) {
        return listKeys(write).contains(ScopedKey.ofRequestFor(transfer))
                && (write instanceof CreateTransferGroup) == GroupChecker.isLeg(transfer)
                && switch (write) {
                    case Deposit deposit ->
                        transfer.kind() == TransferKind.DEPOSIT && transfer.amount() == deposit.amount();
                    case Withdraw withdrawal ->
                        transfer.kind() == TransferKind.WITHDRAWAL && transfer.amount() == withdrawal.amount();
                    case CreateTransferGroup group -> {
                        GroupLeg leg = group.legs()
                                .get(GroupChecker.getMembership(transfer).legIndex());
                        yield transfer.payee() == leg.payee() && transfer.amount() == leg.amount();
                    }
                    case CreateRecall recall ->
                        transfer.kind() == TransferKind.RECALL
                                && recall.original().equals(transfer.refundOf());
                    case CreateRefund refund ->
                        refund.original().equals(transfer.refundOf()) && transfer.amount() == refund.amount();
                    case CreateTransfer request ->
                        transfer.kind() == (request.hold() ? TransferKind.HOLD : TransferKind.TRANSFER)
                                && transfer.attributes()
                                        .aliases()
                                        .equals(request.attributes().aliases())
                                && (request.attributes().aliases().payee() != null
                                        || transfer.payee() == request.payee())
                                && transfer.metadata()
                                        .equals(request.attributes().metadata())
                                && transfer.attributes().voidable()
                                        == request.attributes().voidable()
                                && transfer.amount() == request.amount();
                    default -> transfer.kind() == TransferKind.FEE_SWEEP;
                };
    }

    private static List<ScopedKey> listKeys(Request.KeyedWrite write) {
        if (write instanceof CreateTransfer transfer
                && transfer.attributes().aliases().payer() != null) {
            return List.of(new ScopedKey(0, write.key()));
        }
        ScopedKey key = ScopedKey.of(write);
        return write instanceof CreateTransferGroup group
                ? group.legs().stream()
                        .map(leg -> ScopedKey.ofLeg(leg.payer(), key.key(), leg.index()))
                        .toList()
                : List.of(key);
    }
}
