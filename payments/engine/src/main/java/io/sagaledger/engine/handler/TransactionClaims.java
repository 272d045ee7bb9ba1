package io.sagaledger.engine.handler;

import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.history.ClaimRecord;
import io.sagaledger.engine.history.HistoryAppender;
import io.sagaledger.engine.message.ClaimGrant;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.engine.table.ClaimGrants;
import io.sagaledger.model.ClaimResponseRow;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransactionIds;
import io.sagaledger.model.operation.transaction.ClaimTransaction;
import io.sagaledger.model.operation.transaction.GetClaim;
import io.sagaledger.model.operation.transaction.MessageKey;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.KeyUsage;
import io.sagaledger.replica.machine.Principal;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Stores and reads the claims of the transaction ids that this shard keeps. The owner's key check admits one claim of an id at a time. */
final class TransactionClaims implements KeyScope {
    private final MachineState state;
    private final MachineContext context;
    private final HistoryAppender history;
    private final ClaimHolders holders;
    private final MessageOutcomes outcomes;
    private final ClaimGrant workingGrant = ClaimGrant.createWorkingCopy();

    TransactionClaims(MachineState state, HistoryAppender history, ClaimHolders holders, MessageOutcomes outcomes) {
        this.outcomes = outcomes;
        this.state = state;
        this.history = history;
        this.holders = holders;
        context = state.context;
    }

    ApplyResult applyClaim(Caller caller, ClaimTransaction request) {
        if (context.getTimeMillis() >= request.deadlineMillis()) {
            return new ApplyResult.Ready(Problems.createDeadlinePassed(request.deadlineMillis()));
        }
        var claim = new Response.Claim(
                request.participantId(),
                request.account(),
                request.hasStartedTransfer() ? request.anchorMillis() : context.getTimeMillis(),
                request.replacedVersion() + 1);
        history.appendClaim(hashKey(request), request.transactionId(), claim);
        state.capacity.recordClaim(request.participantId());
        // A grant does not name the content, so it could reach the transfer of a rejected message with the same id.
        if (!request.hasStartedTransfer() && request.contentHash() == ClaimTransaction.NO_CONTENT) {
            sendGrant(workingGrant.setClaim(
                    claim.account(),
                    context.hashKey(claim.account(), request.transactionId()),
                    ClaimGrants.computeFingerprint(context, request.participantId(), request.transactionId()),
                    claim.anchorMillis()));
        }
        if (!caller.awaitsResult()) {
            return Caller.NO_RESULT;
        }
        ApplyResult.ReadyRow result = context.getRowResult();
        ClaimResponseRow.setClaim(result.response(), claim);
        return result;
    }

    private void sendGrant(ClaimGrant grant) {
        int payerShard = context.getSharding().getShard(grant.getAccount());
        if (payerShard == context.getShard()) {
            holders.applyGrant(grant);
        } else {
            context.sendMessage(payerShard, grant);
        }
    }

    @Override
    public long hashKey(Request write) {
        var request = (ClaimTransaction) write;
        return ClaimRecord.hashKey(context.getKeyHasher(), request.participantId(), request.transactionId());
    }

    @Override
    public KeyUsage checkKey(long keyHash, Request write, LongPredicate mightContain) {
        var request = (ClaimTransaction) write;
        boolean mayHaveOutcomes = outcomes.mayBeMarked(keyHash, mightContain);
        if (!mayHaveOutcomes && !mightContain.test(keyHash)) {
            return KeyUsage.Known.UNUSED;
        }
        Response.Claim recent = findRecentClaim(request);
        if (blocksRequest(recent, request)) {
            return KeyUsage.Known.USED;
        }
        if (recent != null && !mayHaveOutcomes) {
            return KeyUsage.Known.UNUSED;
        }
        Function<HistoryReader, @Nullable Response> lookup = prepareRefusalLookup(request);
        return new KeyUsage.Unknown(reader -> lookup.apply(reader) != null);
    }

    private static boolean blocksRequest(Response.@Nullable Claim newest, ClaimTransaction request) {
        return newest != null && newest.version() != request.replacedVersion();
    }

    @Override
    public Request unwrapRequest(Request write) {
        return write;
    }

    @Override
    public ApplyResult resolveRetry(Principal principal, Request write) {
        var request = (ClaimTransaction) write;
        Response.Claim recent = findRecentClaim(request);
        // Only a started transfer gets its grant from this response.
        if (recent != null && blocksRequest(recent, request) && !request.hasStartedTransfer()) {
            return new ApplyResult.Ready(recent);
        }
        Function<HistoryReader, @Nullable Response> lookup = prepareRefusalLookup(request);
        return new ApplyResult.Deferred(reader -> {
            Response refusal = lookup.apply(reader);
            return refusal == null ? new ApplyResult.Resubmit(false) : new ApplyResult.Ready(refusal);
        });
    }

    /** The result finds the response to a claim that must not be stored, or null, on any thread. */
    private Function<HistoryReader, @Nullable Response> prepareRefusalLookup(ClaimTransaction request) {
        var key = new MessageKey(request.participantId(), request.transactionId(), request.contentHash());
        boolean hasContent = request.contentHash() != ClaimTransaction.NO_CONTENT;
        List<Function<HistoryReader, Response.@Nullable MessageOutcome>> outcomeLookups = hasContent
                ? List.of(outcomes.prepareLookup(key), outcomes.prepareLookup(key.toTimedKey(request.creationMillis())))
                : List.of(outcomes.prepareLookup(key.toMarkerKey()));
        Function<HistoryReader, Response.@Nullable Claim> claimLookup =
                prepareLookup(request.participantId(), request.transactionId());
        return reader -> {
            // The history can grow between the reads. In this order, no claim that follows an outcome is returned
            // without that.
            Response.Claim newest = claimLookup.apply(reader);
            for (Function<HistoryReader, Response.@Nullable MessageOutcome> lookup : outcomeLookups) {
                Response.MessageOutcome outcome = lookup.apply(reader);
                if (outcome != null) {
                    return hasContent ? outcome : TransactionIds.CONTENT_HASH_REQUIRED;
                }
            }
            return blocksRequest(newest, request) ? newest : null;
        };
    }

    private Response.@Nullable Claim findRecentClaim(ClaimTransaction request) {
        return history.findRecentClaim(
                hashKey(request), request.participantId(), request.transactionId(), state.getClaimCutoffMillis());
    }

    /** The result finds the newest unexpired claim, on any thread. */
    private Function<HistoryReader, Response.@Nullable Claim> prepareLookup(
            int participantId, PackedKey transactionId) {
        long keyHash = ClaimRecord.hashKey(context.getKeyHasher(), participantId, transactionId);
        long cutoffMillis = state.getClaimCutoffMillis();
        return reader -> ClaimRecord.findFirst(
                reader.findByKeyHash(keyHash, cutoffMillis), participantId, transactionId, cutoffMillis);
    }

    ApplyResult getClaim(Caller caller, GetClaim request) {
        String name = request.participant();
        Settings.Participant participant = name == null
                ? null
                : state.settings.getSettings().participants().get(name);
        if (name != null && participant == null) {
            return new ApplyResult.Ready(
                    caller.principal().isOperator()
                            ? Problems.createParticipantNotFound(name)
                            : Problems.TRANSFER_NOT_FOUND);
        }
        int participantId = participant == null ? request.participantId() : participant.id();
        PackedKey id = request.transactionId();
        long keyHash = ClaimRecord.hashKey(context.getKeyHasher(), participantId, id);
        long cutoffMillis = request.skipsExpired() ? state.getClaimCutoffMillis() : Long.MIN_VALUE;
        Response.Claim recent =
                request.skipCount() == 0 ? history.findRecentClaim(keyHash, participantId, id, cutoffMillis) : null;
        if (recent != null) {
            return new ApplyResult.Ready(recent);
        }
        // The other shards restore the claims that a forced recovery has lost.
        Response.Problem absence = request.confirmed() && !state.awaitedPeers.isEmpty()
                ? ClaimHolders.RECONCILIATION_IN_PROGRESS
                : Problems.TRANSFER_NOT_FOUND;
        if (request.skipsExpired()) {
            Function<HistoryReader, Response.@Nullable Claim> lookup = prepareLookup(participantId, id);
            return new ApplyResult.Deferred(reader -> {
                Response.Claim claim = lookup.apply(reader);
                return new ApplyResult.Ready(claim == null ? absence : claim);
            });
        }
        return new ApplyResult.Deferred(reader -> {
            int[] remainingSkipCount = {request.skipCount()};
            Response.Claim claim = reader.findNewest(keyHash, record -> {
                Response.Claim match = ClaimRecord.readIfMatching(record, participantId, id, Long.MIN_VALUE);
                return match != null && remainingSkipCount[0]-- == 0 ? match : null;
            });
            return new ApplyResult.Ready(claim == null ? absence : claim);
        });
    }
}
