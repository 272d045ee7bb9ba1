package io.sagaledger.engine;

import com.carrotsearch.hppc.LongHashSet;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.engine.handler.CapOperations;
import io.sagaledger.engine.handler.ParticipantReports;
import io.sagaledger.engine.message.Credit;
import io.sagaledger.engine.message.Message;
import io.sagaledger.engine.message.MessageCodec;
import io.sagaledger.engine.message.StepReply;
import io.sagaledger.model.BranchCapture;
import io.sagaledger.model.CurrencyCodes;
import io.sagaledger.model.Losses;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.account.GetAccounts;
import io.sagaledger.model.operation.account.GetPositions;
import io.sagaledger.model.operation.account.GetUsage;
import io.sagaledger.model.operation.cap.GetExposures;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.model.operation.fee.GetAccruedFees;
import io.sagaledger.replica.machine.CutRequest;
import io.sagaledger.replica.machine.MachineProtocol;
import io.sagaledger.replica.machine.MachineResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Combines the shards' parts of a query at a cut with the money that is in a channel. An amount stops being an open hold when its
 * credit commits, an irrevocable credit counts as held by its payer, or in an audit as paid,
 * and collected fees count as a balance all the way to their account. Every leg of a group counts as
 * settled if a shard of the cut knows of the commit, and otherwise none has moved.
 */
public final class CutCombiner {
    private final List<MachineResponse> parts;
    private final List<StepReply> repliesInTransit = new ArrayList<>();
    private final List<Credit> creditsInTransit = new ArrayList<>();

    /** The branches that have yet to apply movements of a group whose commit the cut contains. */
    private final List<BranchCapture> committedBranches;

    public CutCombiner(List<MachineResponse> parts, List<ByteReader> messagesInTransit) {
        this.parts = parts.stream()
                .map(part -> part instanceof Response.WithBranches wrapper ? wrapper.result() : part)
                .toList();
        committedBranches = selectUnappliedBranches(listBranches(parts));
        for (ByteReader encoded : messagesInTransit) {
            Message message = MessageCodec.readMessage(encoded);
            if (message instanceof Credit credit) {
                creditsInTransit.add(credit);
            } else {
                repliesInTransit.add((StepReply) message);
            }
        }
    }

    public static Response.CommittedGroups listCommittedGroups(List<MachineResponse> parts) {
        return new Response.CommittedGroups(listBranches(parts).stream()
                .map(BranchCapture::groupId)
                .distinct()
                .toList());
    }

    private static List<BranchCapture> listBranches(List<MachineResponse> parts) {
        return parts.stream()
                .flatMap(part ->
                        part instanceof Response.WithBranches wrapper ? wrapper.branches().stream() : Stream.empty())
                .toList();
    }

    private static List<BranchCapture> selectUnappliedBranches(List<BranchCapture> branches) {
        Set<Map.Entry<TransferId, Integer>> reportedBranches = branches.stream()
                .filter(branch -> !branch.presumed())
                .map(branch -> Map.entry(branch.groupId(), branch.shard()))
                .collect(Collectors.toSet());
        return branches.stream()
                .filter(branch -> !branch.unappliedMovements().isEmpty())
                .filter(branch ->
                        !branch.presumed() || !reportedBranches.contains(Map.entry(branch.groupId(), branch.shard())))
                .toList();
    }

    private Stream<BranchCapture.Movement> streamGroupMovements() {
        return committedBranches.stream().flatMap(branch -> branch.unappliedMovements().stream());
    }

    /** Returns the payer of a message that carries money. */
    public static long getCutKey(Message message) {
        return switch (message) {
            case Credit credit -> credit.getPayer();
            case StepReply reply -> reply.getPayer();
            default -> MachineProtocol.NO_CUT_KEY;
        };
    }

    public static Predicate<Message> createFilter(CutRequest query) {
        LongHashSet ids =
                query instanceof GetAccounts(long[] accounts) ? LongHashSet.from(accounts) : new LongHashSet();
        return message -> affectsResult(query, ids, message);
    }

    private static boolean affectsResult(CutRequest query, LongHashSet ids, Message message) {
        if (message instanceof Credit credit) {
            // A part that shows a settlement waits for its credit anyway. Only a result with both sides must add it.
            return query instanceof GetAccounts
                    ? ids.contains(credit.getPayer()) && ids.contains(credit.getPayee())
                    : query instanceof GetAudit;
        }
        if (!(message instanceof StepReply reply) || !reply.isExecuted() || reply.isForLeg()) {
            return false;
        }
        boolean credited = reply.getStep() == Step.Name.CREDIT;
        boolean carriesFees = reply.getStep() == Step.Name.COLLECT_FEES && reply.getMovedAmount() > 0;
        return switch (query) {
            case GetAccounts _ -> credited && ids.contains(reply.getPayer());
            case GetAccruedFees(String currency) -> carriesFees && currency.equals(reply.getCurrency());
            default -> credited || carriesFees;
        };
    }

    public Response buildResponse(CutRequest query) {
        Response result = buildResult(query);
        return committedBranches.isEmpty() ? result : new Response.WithBranches(result, committedBranches, false);
    }

    private Response buildResult(CutRequest query) {
        return switch (query) {
            case GetAccounts(long[] ids) -> buildAccounts(ids);
            case GetAccruedFees(String currency) -> buildAccruedFees(currency);
            case GetPositions _ -> ParticipantReports.combinePositions(parts, streamGroupMovements());
            case GetExposures _ -> CapOperations.combineExposures(parts, streamGroupMovements());
            case GetUsage _ -> ParticipantReports.combineUsage(parts);
            default -> buildAudit();
        };
    }

    private Response buildAccounts(long[] accountIds) {
        Map<Long, Long> creditedByPayer = new HashMap<>();
        repliesInTransit.forEach(
                credit -> creditedByPayer.merge(credit.getPayer(), credit.getRequestedAmount(), Long::sum));
        // The payee can apply other entries before such a credit, so adding it would show a balance that it never has.
        creditsInTransit.forEach(credit -> creditedByPayer.merge(credit.getPayer(), -credit.getAmount(), Long::sum));
        Map<Long, Long> balanceChanges = new HashMap<>();
        streamGroupMovements().forEach(movement -> {
            balanceChanges.merge(movement.account(), movement.getBalanceChange(), Long::sum);
            creditedByPayer.merge(movement.account(), -movement.getHeldChange(), Long::sum);
        });
        Map<Long, Response.Account> accounts = new HashMap<>();
        for (MachineResponse part : parts) {
            for (Response.Account account : ((Response.Accounts) part).accounts()) {
                long held = account.held() - creditedByPayer.getOrDefault(account.id(), 0L);
                long balance = account.balance() + balanceChanges.getOrDefault(account.id(), 0L);
                accounts.put(account.id(), account.withAmounts(balance, held));
            }
        }
        return new Response.Accounts(Arrays.stream(accountIds)
                .distinct()
                .mapToObj(id -> Objects.requireNonNull(accounts.get(id)))
                .toList());
    }

    private Response buildAccruedFees(String currency) {
        long onShards = parts.stream()
                .mapToLong(part -> ((Response.AccruedFees) part).amount())
                .sum();
        long inTransit =
                repliesInTransit.stream().mapToLong(StepReply::getMovedAmount).sum();
        long ofGroups = streamGroupMovements()
                .filter(movement -> movement.currency().equals(currency))
                .mapToLong(BranchCapture.Movement::fee)
                .sum();
        return new Response.AccruedFees(currency, onShards + inTransit + ofGroups);
    }

    private Response buildAudit() {
        Map<String, Response.Audit.Totals> currencies = new TreeMap<>();
        long inFlight = 0;
        Losses losses = Losses.NONE;
        for (MachineResponse part : parts) {
            Response.Audit audit = (Response.Audit) part;
            audit.currencies()
                    .forEach((currency, totals) -> currencies.merge(currency, totals, Response.Audit.Totals::plus));
            inFlight += audit.inFlight();
            losses = losses.plus(audit.losses());
        }
        for (Credit credit : creditsInTransit) {
            currencies.merge(
                    CurrencyCodes.toCode(credit.getCurrencyNumber()),
                    new Response.Audit.Totals(0, credit.getAmount(), 0),
                    Response.Audit.Totals::plus);
        }
        for (StepReply reply : repliesInTransit) {
            var correction = reply.getStep() == Step.Name.CREDIT
                    ? new Response.Audit.Totals(0, 0, -reply.getRequestedAmount())
                    : new Response.Audit.Totals(0, reply.getMovedAmount(), 0);
            currencies.merge(reply.getCurrency(), correction, Response.Audit.Totals::plus);
        }
        streamGroupMovements()
                .forEach(movement -> currencies.merge(
                        movement.currency(),
                        new Response.Audit.Totals(
                                0, movement.getBalanceChange() + movement.fee(), movement.getHeldChange()),
                        Response.Audit.Totals::plus));
        return new Response.Audit(currencies, inFlight, losses);
    }
}
