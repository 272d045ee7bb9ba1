package io.sagaledger.engine.handler;

import io.sagaledger.engine.history.GroupRecord;
import io.sagaledger.engine.history.HistoryAppender;
import io.sagaledger.engine.history.TransferRecord;
import io.sagaledger.engine.history.TransferRecords;
import io.sagaledger.engine.reconciliation.MissingLegs;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.GroupMembership;
import io.sagaledger.model.IdempotencyKeys;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryRecord;
import io.sagaledger.replica.machine.KeyUsage;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the transfer that an idempotency key names: in flight, or in the history until the key expires. */
public final class KeyLookup implements KeyScope {
    private final MachineState state;
    private final HistoryAppender history;

    /**
     * One stored form of a key. Safe on any thread.
     *
     * @param openGroupId if not null, an open group with {@code keyHash} whose first leg can have ended before {@code cutoffMillis}
     * @param retainedGroup if not null, the request whose original group is found after {@code cutoffMillis} too; see {@link MissingLegs}
     */
    private record Probe(
            int shard,
            long account,
            PackedKey key,
            long keyHash,
            long cutoffMillis,
            @Nullable TransferId openGroupId,
            @Nullable CreateTransferGroup retainedGroup)
            implements Predicate<TransferRecord> {
        @Override
        public boolean test(TransferRecord transfer) {
            return transfer.getLastStepMillis() >= cutoffMillis && transfer.hasKey(account, key);
        }

        @Nullable
        TransferRecord findInHistory(HistoryReader reader) {
            List<HistoryRecord> records = new ArrayList<>(1);
            TransferRecord unexpired = reader.findNewestUnexpired(keyHash, cutoffMillis, record -> {
                records.add(record);
                return TransferRecords.findFirstMatch(List.of(record), shard, this);
            });
            if (unexpired == null) {
                unexpired = findFirstLeg(reader, records);
            }
            CreateTransferGroup group = retainedGroup;
            return unexpired != null || group == null
                    ? unexpired
                    : TransferRecords.findNewest(
                            reader,
                            shard,
                            keyHash,
                            Long.MIN_VALUE,
                            transfer -> transfer.hasKey(account, key) && group.isRetryOf(transfer.toResponse()));
        }

        /** Only the first leg has the key, which expires from the end of its group. */
        private @Nullable TransferRecord findFirstLeg(HistoryReader reader, List<HistoryRecord> records) {
            TransferId groupId = openGroupId != null ? openGroupId : GroupRecord.findFirstId(records, cutoffMillis);
            return groupId == null
                    ? null
                    : TransferRecords.findNewest(
                            reader,
                            shard,
                            keyHash,
                            Long.MIN_VALUE,
                            transfer -> transfer.hasKey(account, key) && isLegOf(transfer, groupId));
        }

        private static boolean isLegOf(TransferRecord transfer, TransferId groupId) {
            GroupMembership group = transfer.getDetails().attributes().group();
            return group != null && group.groupId().equals(groupId);
        }
    }

    public KeyLookup(MachineState state, HistoryAppender history) {
        this.state = state;
        this.history = history;
    }

    /** Returns the key that a new transfer stores. */
    PackedKey getStoredKey(Request.ForKey request) {
        return state.context.getRules().normalizesKeys() ? request.packedKey().normalize() : request.packedKey();
    }

    /** Returns the same hash for every spelling of a key. */
    @Override
    public long hashKey(Request keyed) {
        var request = (Request.ForKey) keyed;
        return state.context.hashKey(request.account(), request.packedKey().normalize());
    }

    /** Refuses an unused key that two routes could see as two keys. */
    Response.@Nullable Problem validateNewKey(Request.KeyedWrite write) {
        Response.Problem problem =
                state.context.getRules().normalizesKeys() ? checkPortable(getStoredKey(write)) : null;
        // No header carries a transaction id.
        return problem != null
                        && write instanceof CreateTransfer transfer
                        && transfer.attributes().hasTransactionId()
                ? null
                : problem;
    }

    static Response.@Nullable Problem checkPortable(PackedKey key) {
        if (key.isPortable()) {
            return null;
        }
        return Response.Problem.ofInvalidField(
                Field.KEY.getName(),
                "key must be a value that the Idempotency-Key header carries unchanged: not empty, without control"
                        + " characters, without spaces at its ends, and not itself in double quotes");
    }

    @Override
    public Request unwrapRequest(Request write) {
        return write;
    }

    /** Answers with the original transfer, if {@code request} is a retry of that. */
    @Override
    public ApplyResult resolveRetry(Principal principal, Request request) {
        var write = (Request.KeyedWrite) request;
        return findTransfer(
                write,
                stored -> {
                    ApplyResult result = answerRetry(write, stored);
                    return result instanceof ApplyResult.Ready(Response.Transfer _)
                            ? TransferResults.showAsRow(state.context, stored)
                            : result;
                },
                stored -> stored == null ? new ApplyResult.Resubmit(false) : answerRetry(write, stored));
    }

    static ApplyResult answerRetry(Request.KeyedWrite write, TransferRecord stored) {
        Response.Transfer original = stored.toResponse();
        // The retry's worker resolves a missing claim, because the original's may have stopped.
        int stateMask = original.attributes().isUnclaimed() ? TransferState.ALL_MASK : write.getAnsweredStateMask();
        return write.isRetryOf(original)
                ? TransferResults.awaitState(original, stateMask)
                : new ApplyResult.Ready(new Response.Problem(
                        ErrorCode.IDEMPOTENCY_KEY_REUSED,
                        "key=%s of account id=%d was used with a different operation or body, by transfer id=%s"
                                .formatted(
                                        original.key(),
                                        write.account(),
                                        original.id().toApiString())));
    }

    @Override
    public KeyUsage checkKey(long keyHash, Request write, LongPredicate mightContain) {
        List<Probe> probes = createProbes((Request.ForKey) write, keyHash);
        boolean mayBeInHistory = false;
        for (Probe probe : probes) {
            boolean mayBeStored = mightContain.test(probe.keyHash());
            // Most retries follow their original at once, and then need no read thread.
            if (findInFlight(probe) != null
                    || (mayBeStored && history.findRecentTransfer(probe.keyHash(), probe) != null)) {
                return KeyUsage.Known.USED;
            }
            mayBeInHistory |= mayBeStored || probe.openGroupId() != null || probe.retainedGroup() != null;
        }
        return mayBeInHistory
                ? new KeyUsage.Unknown(reader -> probes.stream().anyMatch(probe -> probe.findInHistory(reader) != null))
                : KeyUsage.Known.UNUSED;
    }

    /** Passes the key's transfer, or null, to {@code responder}, which runs off the apply thread unless the transfer is in memory. */
    ApplyResult findTransfer(Request.ForKey request, Function<@Nullable TransferRecord, ApplyResult> responder) {
        return findTransfer(request, responder, responder);
    }

    /** Passes a transfer that is in memory to {@code memoryResponder} at once, and otherwise calls {@code responder} off the apply thread. */
    ApplyResult findTransfer(
            Request.ForKey request,
            Function<? super TransferRecord, ApplyResult> memoryResponder,
            Function<@Nullable TransferRecord, ApplyResult> responder) {
        List<Probe> probes = createProbes(request, hashKey(request));
        Probe ownSpelling = probes.getFirst();
        Saga saga = findInFlight(ownSpelling);
        Saga otherSaga = saga == null && probes.size() > 1 ? findInFlight(probes.getLast()) : null;
        // Only level 1 can have stored a finished transfer under the request's own spelling as well.
        if (otherSaga != null && !state.level1Keys.containsSequence(otherSaga.getSequence())) {
            saga = otherSaga;
        }
        TransferRecord inMemory = saga != null ? saga : history.findRecentTransfer(ownSpelling.keyHash(), ownSpelling);
        if (inMemory != null) {
            return memoryResponder.apply(inMemory);
        }
        return new ApplyResult.Deferred(reader -> {
            ApplyResult result = responder.apply(probes.stream()
                    .map(probe ->
                            probe.equals(ownSpelling) || otherSaga == null ? probe.findInHistory(reader) : otherSaga)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null));
            // A waiter that started now could have missed the saga's last change.
            return result instanceof ApplyResult.AwaitingState ? new ApplyResult.Resubmit(true) : result;
        });
    }

    /** Searches the sagas in flight now. The result searches the history, on any thread, and returns the id of the key's transfer or null. */
    Function<HistoryReader, @Nullable TransferId> prepareIdLookup(Request.ForKey request) {
        List<Probe> probes = createProbes(request, hashKey(request));
        for (Probe probe : probes) {
            Saga saga = findInFlight(probe);
            if (saga != null) {
                TransferId id = saga.getId();
                return _ -> id;
            }
        }
        return reader -> {
            for (Probe probe : probes) {
                TransferRecord transfer = probe.findInHistory(reader);
                if (transfer != null) {
                    return transfer.getId();
                }
            }
            return null;
        };
    }

    private @Nullable Saga findInFlight(Probe probe) {
        return state.sagas.findByKey(probe.keyHash(), probe.account(), probe.key());
    }

    /** Level 1 can have stored a transfer under each spelling, so the request's own spelling comes first. */
    private List<Probe> createProbes(Request.ForKey request, long keyHash) {
        int shard = state.context.getShard();
        long account = request.account();
        long cutoffMillis = state.getKeyCutoffMillis();
        CreateTransferGroup retainedGroup =
                request instanceof CreateTransferGroup group && new MissingLegs(state).retainsKey(keyHash)
                        ? group
                        : null;
        TransferId openGroupId = state.groups.findOldGroupId(keyHash, cutoffMillis);
        if (!state.level1Keys.mayExist(cutoffMillis)) {
            return List.of(new Probe(
                    shard,
                    account,
                    request.packedKey().normalize(),
                    keyHash,
                    cutoffMillis,
                    openGroupId,
                    retainedGroup));
        }
        return Stream.of(request.key(), IdempotencyKeys.getOtherSpelling(request.key()))
                .map(PackedKey::of)
                .map(key -> new Probe(
                        shard,
                        account,
                        key,
                        state.context.hashKey(account, key),
                        cutoffMillis,
                        openGroupId,
                        retainedGroup))
                .toList();
    }
}
