package io.sagaledger.engine.handler;

import com.dynatrace.hash4j.hashing.Hashing;
import io.sagaledger.engine.history.ClaimRecord;
import io.sagaledger.engine.history.HistoryAppender;
import io.sagaledger.engine.history.MessageOutcomeRecord;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Problems;
import io.sagaledger.model.ReplayGuard;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.transaction.GetMessageOutcome;
import io.sagaledger.model.operation.transaction.MessageKey;
import io.sagaledger.model.operation.transaction.StoreMessageOutcome;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryRecord;
import io.sagaledger.replica.machine.KeyUsage;
import io.sagaledger.replica.machine.Principal;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Stores at most one outcome per message, for as long as a claim lasts. The owner's key check orders an outcome against the claims of its id. */
final class MessageOutcomes implements KeyScope {
    private static final Response.MessageOutcome MARKER = new Response.MessageOutcome(null, null, 0, 0);

    private static final Response.MessageOutcome EARLY_REJECTION =
            Response.MessageOutcome.ofRejection(Response.Problem.ofInvalidField(
                    "CreDtTm", "a copy of this message was rejected when its CreDtTm was too far ahead"));

    private static final Response.Problem TOO_MANY_EARLY_REJECTIONS = new Response.Problem(
            ErrorCode.CAPACITY_EXCEEDED,
            "CreDtTm is too far ahead, and the shard cannot store the rejection of another such message. Correct that time.");

    private final MachineState state;
    private final HistoryAppender history;

    MessageOutcomes(MachineState state, HistoryAppender history) {
        this.state = state;
        this.history = history;
    }

    ApplyResult storeOutcome(Caller caller, StoreMessageOutcome request) {
        Response.Problem problem =
                state.capacity.checkHistory(caller.principal(), request.key().participantId());
        if (problem != null) {
            return new ApplyResult.Ready(problem);
        }
        if (request.blocksClaims() && request.outcome().creationMillis() != 0 && !tryKeepEarlyRejection(request)) {
            return new ApplyResult.Ready(TOO_MANY_EARLY_REJECTIONS);
        }
        appendOutcome(request.key(), request.outcome());
        if (request.blocksClaims()) {
            appendOutcome(request.key().toMarkerKey(), MARKER);
        }
        return new ApplyResult.Ready(request.outcome());
    }

    private boolean tryKeepEarlyRejection(StoreMessageOutcome request) {
        MessageKey key = request.key();
        return state.claimGrants.earlyRejections.tryAddRejection(
                key.participantId(),
                hashKey(key),
                hashKey(key.toMarkerKey()),
                request.outcome().creationMillis()
                        + ReplayGuard.getTolerance(Integer.MAX_VALUE).toMillis(),
                state.context.getTimeMillis());
    }

    /** Returns false if the id whose claims have {@code claimKeyHash} is not marked as having outcomes. */
    boolean mayBeMarked(long claimKeyHash, LongPredicate mightContain) {
        long markerHash = hashKey(claimKeyHash, MessageKey.MARKER_HASH);
        return mightContain.test(markerHash) || state.claimGrants.earlyRejections.containsKey(markerHash);
    }

    /** The caller has passed {@code CapacityGuard.checkHistory}. */
    void appendOutcome(MessageKey key, Response.MessageOutcome outcome) {
        int byteCount = history.appendMessageOutcome(
                hashKey(key), new MessageOutcomeRecord(key, outcome, state.context.getTimeMillis()));
        state.capacity.recordTransfer(key.participantId(), byteCount);
    }

    ApplyResult getOutcome(Caller caller, GetMessageOutcome request) {
        Function<HistoryReader, Response.@Nullable MessageOutcome> lookup =
                prepareLookup(request.key(), request.creationMillis());
        return new ApplyResult.Deferred(reader -> {
            Response.MessageOutcome outcome = lookup.apply(reader);
            return new ApplyResult.Ready(outcome == null ? Problems.TRANSFER_NOT_FOUND : outcome);
        });
    }

    /** Returns the hash under which the outcome of {@code key} is indexed. */
    long hashKey(MessageKey key) {
        return hashKey(hashId(key), key.contentHash());
    }

    /** {@code claimKeyHash} is the key hash of the claims of the message's id. */
    static long hashKey(long claimKeyHash, long contentHash) {
        return Hashing.komihash5_0().hashLongLongToLong(claimKeyHash, contentHash);
    }

    private long hashId(MessageKey key) {
        return ClaimRecord.hashKey(state.context.getKeyHasher(), key.participantId(), key.id());
    }

    /** The result finds the unexpired outcome of {@code key}, on any thread. */
    Function<HistoryReader, Response.@Nullable MessageOutcome> prepareLookup(MessageKey key) {
        return prepareLookup(key, 0);
    }

    /** See {@link GetMessageOutcome#creationMillis}. */
    Function<HistoryReader, Response.@Nullable MessageOutcome> prepareLookup(MessageKey key, long creationMillis) {
        long keyHash = hashKey(key);
        long cutoffMillis = state.getClaimCutoffMillis();
        Function<HistoryRecord, Response.@Nullable MessageOutcome> mapper = record -> {
            MessageOutcomeRecord stored = MessageOutcomeRecord.readIfOutcome(record);
            return stored != null
                            && stored.key().equals(key)
                            && (stored.timeMillis() >= cutoffMillis
                                    || (creationMillis != 0 && stored.outcome().creationMillis() == creationMillis))
                    ? stored.outcome()
                    : null;
        };
        if (state.claimGrants.earlyRejections.containsKey(keyHash)) {
            return reader -> Objects.requireNonNullElse(
                    reader.findNewestUnexpired(keyHash, cutoffMillis, mapper), EARLY_REJECTION);
        }
        return creationMillis == 0
                ? reader -> reader.findNewestUnexpired(keyHash, cutoffMillis, mapper)
                : reader -> reader.findNewest(keyHash, cutoffMillis, mapper);
    }

    /** Returns the key hash of the id's claims, so that the owner admits one claim or outcome of an id at a time. */
    @Override
    public long hashKey(Request write) {
        return hashId(((StoreMessageOutcome) write).key());
    }

    @Override
    public KeyUsage checkKey(long keyHash, Request write, LongPredicate mightContain) {
        MessageKey key = ((StoreMessageOutcome) write).key();
        if (!mightContain.test(hashKey(keyHash, key.contentHash()))) {
            return KeyUsage.Known.UNUSED;
        }
        Function<HistoryReader, Response.@Nullable MessageOutcome> lookup = prepareLookup(key);
        return new KeyUsage.Unknown(reader -> lookup.apply(reader) != null);
    }

    @Override
    public Request unwrapRequest(Request write) {
        return write;
    }

    @Override
    public ApplyResult resolveRetry(Principal principal, Request write) {
        Function<HistoryReader, Response.@Nullable MessageOutcome> lookup =
                prepareLookup(((StoreMessageOutcome) write).key());
        return new ApplyResult.Deferred(reader -> {
            Response.MessageOutcome outcome = lookup.apply(reader);
            return outcome == null ? new ApplyResult.Resubmit(false) : new ApplyResult.Ready(outcome);
        });
    }
}
