package io.sagaledger.shard;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.protocol.ErrorCode;
import io.sagaledger.protocol.Principal;
import io.sagaledger.protocol.Request;
import io.sagaledger.protocol.Response;
import io.sagaledger.saga.Answer;
import io.sagaledger.saga.CreditedAmount;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in reads at a consistent cut. A channel message can start a cut before the coordinator names it, so a query
 * registers first and is captured at every cut from then on.
 */
final class CutParticipant {
    private static final int MAX_OPEN_QUERIES = 1024;
    private static final long QUERY_TIMEOUT_NANOS = 8_000_000_000L;
    private static final long PROPOSAL_INTERVAL_NANOS = 300_000_000;

    private record Capture(long cutNumber, Answer answer, long[] appliedSequences, List<Reply.CreditReply> credits) {}

    private record MessageWaiter(long[] sequences, long deadlineNanos, Consumer<Reply> callback) {}

    private static final class OpenQuery {
        final long id;
        final Call.OpenCut call;
        final long deadlineNanos;
        final List<Capture> captures = new ArrayList<>();
        long cutNumber;

        @Nullable
        Consumer<Reply> callback;

        OpenQuery(long id, Call.OpenCut call, long deadlineNanos) {
            this.id = id;
            this.call = call;
            this.deadlineNanos = deadlineNanos;
        }
    }

    private final HostContext context;
    private final Replica replica;
    private final Map<Long, OpenQuery> queries = new LinkedHashMap<>();
    private final ArrayDeque<MessageWaiter> messageWaiters = new ArrayDeque<>();
    private long requiredCutNumber;
    private long nextProposalNanos = Long.MIN_VALUE;

    CutParticipant(HostContext context, Replica replica) {
        this.context = context;
        this.replica = replica;
    }

    Reply openCut(Call.OpenCut call) {
        if (queries.size() >= MAX_OPEN_QUERIES) {
            return Reply.createProblem(
                    ErrorCode.OVERLOADED,
                    "The shard has %d audits and multi-account reads in progress.".formatted(queries.size()));
        }
        long queryId = context.createUniqueId();
        queries.put(queryId, new OpenQuery(queryId, call, context.getNowNanos() + QUERY_TIMEOUT_NANOS));
        return new Reply.CutOpened(
                context.getConfig().node(), queryId, replica.getChannels().getCutNumber());
    }

    void captureCut(Call.CaptureCut call, Consumer<Reply> callback) {
        OpenQuery query = queries.get(call.queryId());
        if (query == null) {
            callback.accept(Reply.Failed.NOT_SERVING);
            return;
        }
        query.cutNumber = call.cutNumber();
        query.callback = callback;
        replyIfCaptured(query);
        requireCut(call.cutNumber());
    }

    /** Proposes {@code cutNumber} until the shard has reached it. */
    void requireCut(long cutNumber) {
        if (cutNumber > requiredCutNumber) {
            requiredCutNumber = cutNumber;
            proposeCut();
        }
    }

    void awaitMessages(long[] sequences, Consumer<Reply> callback) {
        messageWaiters.add(new MessageWaiter(sequences, context.getNowNanos() + QUERY_TIMEOUT_NANOS, callback));
    }

    void onCut(long cutNumber) {
        if (queries.isEmpty()) {
            return;
        }
        long[] appliedSequences = replica.getChannels().copyAppliedSequences();
        List<Reply.CreditReply> credits = listCreditReplies();
        for (OpenQuery query : List.copyOf(queries.values())) {
            if (query.call.query() instanceof Request.GetAccounts(long[] sortedAccounts)) {
                List<Reply.CreditReply> ownCredits = credits.stream()
                        .filter(credit -> Arrays.binarySearch(
                                        sortedAccounts, credit.credited().payer())
                                >= 0)
                        .toList();
                query.captures.add(new Capture(
                        cutNumber, readAccounts(query.call.principal(), sortedAccounts), appliedSequences, ownCredits));
            } else if (query.call.query() instanceof Request.GetAudit(boolean deep)) {
                query.captures.add(
                        new Capture(cutNumber, replica.getMachine().captureAudit(deep), appliedSequences, credits));
            }
            replyIfCaptured(query);
        }
    }

    private Answer readAccounts(Principal principal, long[] accountIds) {
        List<Response.Account> accounts = new ArrayList<>();
        for (long accountId : accountIds) {
            if (context.getTopology().sharding().getShard(accountId) == replica.getShard()) {
                Answer answer = replica.getMachine().executeRead(principal, new Request.GetAccount(accountId, false));
                if (!(answer instanceof Answer.Ready(Response.Account account))) {
                    return answer;
                }
                accounts.add(account);
            }
        }
        return new Answer.Ready(new Response.Accounts(accounts));
    }

    /** An outbox is trimmed only by messages from before the cut, so it has every reply that the payer has not applied at the cut. */
    private List<Reply.CreditReply> listCreditReplies() {
        List<Reply.CreditReply> credits = new ArrayList<>();
        for (int shard = 0; shard < context.getTopology().sharding().shardCount(); shard++) {
            MessageQueue outbox = replica.getChannels().getOutboxes().loadQueue(shard);
            for (long sequence = outbox.getTrimmedSequence() + 1; sequence <= outbox.getLastSequence(); sequence++) {
                ByteReader message = outbox.get(sequence);
                var _ = ChannelState.Header.readFrom(message);
                CreditedAmount credited = replica.getMachine().decodeCreditedAmount(message);
                if (credited != null) {
                    credits.add(new Reply.CreditReply(shard, sequence, credited));
                }
            }
        }
        return credits;
    }

    private void replyIfCaptured(OpenQuery query) {
        Consumer<Reply> callback = query.callback;
        if (callback == null) {
            return;
        }
        for (Capture capture : query.captures) {
            if (capture.cutNumber() >= query.cutNumber) {
                queries.remove(query.id);
                replica.getAnswers()
                        .resolveAnswer(
                                capture.answer(),
                                response -> callback.accept(
                                        new Reply.CutCaptured(response, capture.appliedSequences(), capture.credits())),
                                callback);
                return;
            }
        }
    }

    private void proposeCut() {
        if (requiredCutNumber <= replica.getChannels().getCutNumber()) {
            return;
        }
        nextProposalNanos = context.getNowNanos() + PROPOSAL_INTERVAL_NANOS;
        Owner owner = replica.getOwner();
        PeerLink leader = replica.findLinkToLeader();
        if (owner != null) {
            owner.addCut(requiredCutNumber);
        } else if (leader != null) {
            leader.beginMessage(MessageType.PROPOSE_CUT, replica.getShard()).writeVarLong(requiredCutNumber);
        }
    }

    void onTick() {
        if (context.getNowNanos() >= nextProposalNanos) {
            proposeCut();
        }
        for (int remaining = messageWaiters.size(); remaining > 0; remaining--) {
            MessageWaiter waiter = messageWaiters.remove();
            if (IntStream.range(0, waiter.sequences().length)
                    .allMatch(
                            source -> replica.getChannels().getAppliedSequence(source) >= waiter.sequences()[source])) {
                waiter.callback().accept(new Reply.MessagesApplied());
            } else {
                messageWaiters.add(waiter);
            }
        }
    }

    /** Fails the queries whose deadline is not after {@code timeNanos}. */
    void expireCuts(long timeNanos) {
        for (OpenQuery query : List.copyOf(queries.values())) {
            if (query.deadlineNanos <= timeNanos) {
                queries.remove(query.id);
                if (query.callback != null) {
                    query.callback.accept(Reply.Failed.NOT_SERVING);
                }
            }
        }
        while (!messageWaiters.isEmpty() && messageWaiters.element().deadlineNanos() <= timeNanos) {
            messageWaiters.remove().callback().accept(Reply.Failed.INTERRUPTED);
        }
    }
}
