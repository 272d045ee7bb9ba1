package io.sagaledger.engine.handler;

import com.carrotsearch.hppc.LongHashSet;
import io.sagaledger.engine.group.Branch;
import io.sagaledger.engine.group.OpenGroup;
import io.sagaledger.engine.message.GroupMessage;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.model.BranchCapture;
import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.account.GetAccounts;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.CutRequest;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Principal;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Captures the movements that committed groups have yet to apply at a cut. Groups that wait for a decision cost a read nothing. */
public record BranchCaptures(MachineState state) {
    /** Adds the committed branches that can affect {@code query} to {@code part}, which this shard has captured for it. */
    public ApplyResult addBranches(Principal principal, CutRequest query, ApplyResult part) {
        if (query instanceof GetAccounts(long[] accounts)) {
            List<Branch> branches = state.groups.listCommittedBranchesOf(accounts);
            return wrapPart(part, captureBranches(branches, accounts), state.groups.hasUndecidedBranch(accounts));
        }
        // Any other cut includes every coordinator, which reports the branches that do not know of a commit yet.
        // Both select by the same statuses, so a branch is reported whenever it replaces a presumed one.
        List<BranchCapture> branches = Stream.concat(
                        state.groups.listCommittedBranches().stream()
                                .filter(branch -> branch.sides().stream()
                                        .anyMatch(side -> isVisible(principal, side.leg(), side.status())))
                                .map(branch -> captureBranch(branch, _ -> true)),
                        state.groups.listCommittedGroups().stream().flatMap(group -> presumeBranches(principal, group)))
                .toList();
        return wrapPart(part, branches, false);
    }

    /** A participant's report counts only the debits that it pays or receives. A leg has its {@code status} on its payer's shard and its coordinator. */
    private static boolean isVisible(Principal principal, GroupLeg leg, GroupMessage.@Nullable LegStatus status) {
        return principal.isOperator()
                || (status != null
                        && (leg.payerParticipantId() == principal.participantId()
                                || status.payeeParticipantId() == principal.participantId()));
    }

    /** The result selects, by the commits that other shards know, the branches that are undecided here now. */
    public UnaryOperator<MachineResponse> captureUndecidedBranches(GetAccounts query) {
        Function<TransferId, @Nullable Branch> branchLookup = state.groups.captureBranches();
        return summary -> {
            List<Branch> branches = ((Response.CommittedGroups) summary)
                    .groupIds().stream()
                            .map(branchLookup)
                            .filter(branch -> branch != null && !branch.committed())
                            .toList();
            return new Response.WithBranches(
                    new Response.Accounts(List.of()), captureBranches(branches, query.accounts()), false);
        };
    }

    private static ApplyResult wrapPart(ApplyResult part, List<BranchCapture> branches, boolean needsSupplement) {
        return switch (part) {
            case ApplyResult.Deferred deferred ->
                new ApplyResult.Deferred(reader -> wrapPart(deferred.task().apply(reader), branches, needsSupplement));
            case ApplyResult.Ready(Response response)
            when !response.isProblem() && (needsSupplement || !branches.isEmpty()) ->
                new ApplyResult.Ready(new Response.WithBranches(response, branches, needsSupplement));
            default -> part;
        };
    }

    private List<BranchCapture> captureBranches(List<Branch> branches, long[] accounts) {
        if (branches.isEmpty()) {
            return List.of();
        }
        LongHashSet accountSet = LongHashSet.from(accounts);
        return branches.stream()
                .map(branch -> captureBranch(branch, accountSet::contains))
                .toList();
    }

    private BranchCapture captureBranch(Branch branch, LongPredicate accountFilter) {
        List<BranchCapture.Movement> movements = branch.sides().stream()
                .flatMap(BranchCaptures::streamUnappliedMovements)
                .filter(movement -> accountFilter.test(movement.account()))
                .toList();
        return new BranchCapture(state.context.getShard(), branch.getGroupId(), false, movements);
    }

    private Stream<BranchCapture> presumeBranches(Principal principal, OpenGroup group) {
        return group.legs().stream()
                .filter(leg -> !group.isLegTerminal(leg.index()))
                .map(leg -> new Branch.Side(leg, group.legStatuses().findStatus(leg.index()), principal.isOperator()))
                .filter(side -> isVisible(principal, side.leg(), side.status()))
                .flatMap(BranchCaptures::streamUnappliedMovements)
                .collect(Collectors.groupingBy(
                        movement -> state.context.getSharding().getShard(movement.account())))
                .entrySet()
                .stream()
                .map(shard -> new BranchCapture(shard.getKey(), group.id(), true, shard.getValue()));
    }

    private static Stream<BranchCapture.Movement> streamUnappliedMovements(Branch.Side side) {
        GroupLeg leg = side.leg();
        GroupMessage.LegStatus status = side.status();
        Stream.Builder<BranchCapture.Movement> movements = Stream.builder();
        if (status != null && side.isDebitPending()) {
            movements.add(new BranchCapture.Movement(
                    leg.payer(),
                    leg.currency(),
                    false,
                    leg.amount(),
                    status.fee(),
                    leg.payerParticipantId(),
                    status.payeeParticipantId()));
        }
        if (side.creditPending()) {
            movements.add(new BranchCapture.Movement(
                    leg.payee(),
                    leg.currency(),
                    true,
                    leg.amount(),
                    0,
                    leg.payerParticipantId(),
                    Response.Transfer.UNKNOWN_PARTICIPANT));
        }
        return movements.build();
    }
}
