package io.sagaledger.engine.handler;

import io.sagaledger.engine.history.HistoryAppender;
import io.sagaledger.engine.history.UpdateKeyRecord;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.KeyUsage;
import io.sagaledger.replica.machine.Principal;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Applies a {@link FencedWrite} before its deadline, records its key, and answers its retries. */
final class FencedWrites implements KeyScope {
    private static final Response.Problem OVERTAKEN = new Response.Problem(
            ErrorCode.NO_QUORUM, "A later update was applied while this one was delayed. The request had no effect.");

    private final MachineState state;
    private final HistoryAppender history;
    private final UpdateKeys keys;
    private final UpdateConditions conditions;

    /** {@code executor} authorizes and executes the write inside a {@link FencedWrite}. */
    FencedWrites(MachineState state, HistoryAppender history, BiFunction<Caller, Request, ApplyResult> executor) {
        this.state = state;
        this.history = history;
        this.keys = new UpdateKeys(state);
        this.conditions = new UpdateConditions(state, executor);
    }

    ApplyResult applyWrite(Caller caller, FencedWrite fenced) {
        if (state.context.getTimeMillis() >= fenced.deadlineMillis()) {
            return new ApplyResult.Ready(FencedWrite.EXPIRED);
        }
        if (state.recentUpdates.isOvertaken(caller.principal(), fenced)) {
            return new ApplyResult.Ready(OVERTAKEN);
        }
        ApplyResult result =
                fenced.key() == null ? conditions.executeWrite(caller, fenced) : applyKeyedWrite(caller, fenced);
        if (isApplied(result)) {
            state.recentUpdates.recordUpdate(caller.principal(), fenced);
            state.recentUpdates.recordSettingsVersion(
                    fenced.write(), state.settings.getSettings().version());
        }
        return result;
    }

    private static boolean isApplied(ApplyResult result) {
        return !(result instanceof ApplyResult.Ready(Response.Problem _) || result instanceof ApplyResult.Resubmit);
    }

    /** A refused write leaves its key unused. */
    private ApplyResult applyKeyedWrite(Caller caller, FencedWrite fenced) {
        Principal principal = caller.principal();
        String key = UpdateKeys.getKey(fenced);
        Response.Problem problem = KeyLookup.checkPortable(PackedKey.of(key));
        if (problem != null) {
            return new ApplyResult.Ready(problem);
        }
        // The operator must be able to shorten the retention of a full disk.
        problem = principal.isOperator() ? null : state.capacity.checkHistory(principal, principal.participantId());
        boolean usesReserve = problem != null;
        if (problem != null) {
            if (!state.capacity.isRestriction(fenced.write())) {
                return new ApplyResult.Ready(problem);
            }
            if (!state.context.getRules().storesRestrictionKeys()) {
                return conditions.executeWrite(caller, fenced);
            }
            if (!state.capacity.hasRestrictionReserve(principal.participantId())) {
                return new ApplyResult.Ready(problem);
            }
        }
        ApplyResult result = conditions.executeWrite(caller, fenced);
        if (isApplied(result)) {
            history.appendUpdateKey(keys.hashKey(fenced), keys.createRecord(principal, fenced));
            state.capacity.recordTransfer(principal.participantId(), key.length());
            if (usesReserve) {
                state.capacity.recordRestriction(principal.participantId(), key.length());
            }
        }
        return result;
    }

    @Override
    public long hashKey(Request write) {
        return keys.hashKey((FencedWrite) write);
    }

    @Override
    public KeyUsage checkKey(long keyHash, Request write, LongPredicate mightContain) {
        return keys.checkKey(keyHash, (FencedWrite) write, mightContain);
    }

    @Override
    public Request unwrapRequest(Request write) {
        return ((FencedWrite) write).write();
    }

    /** Answers with the present state of what {@code write} changed. */
    @Override
    public ApplyResult resolveRetry(Principal principal, Request write) {
        var fenced = (FencedWrite) write;
        Function<HistoryReader, @Nullable UpdateKeyRecord> lookup = keys.createLookup(fenced);
        Supplier<Response> response = captureResponse(fenced.write());
        long enforcedVersion =
                fenced.write() instanceof Request.SettingsWrite ? state.settings.getEnforcedVersion() : Long.MAX_VALUE;
        boolean awaitsDecisions = new FreezeBarrier(state).isBlocked(principal, fenced.write());
        return new ApplyResult.Deferred(reader -> {
            UpdateKeyRecord original = lookup.apply(reader);
            if (original == null) {
                return new ApplyResult.Resubmit(false);
            }
            if (!UpdateKeys.isRetryOf(original, principal, fenced)) {
                return new ApplyResult.Ready(new Response.Problem(
                        ErrorCode.IDEMPOTENCY_KEY_REUSED,
                        "key=%s was used with a different operation, body or caller".formatted(original.key())));
            }
            return awaitsDecisions || original.settingsVersion() > enforcedVersion
                    ? new ApplyResult.Resubmit(true)
                    : new ApplyResult.Ready(response.get());
        });
    }

    /** The excerpt is selected later, because only a true retry names a participant that is known to exist. */
    private Supplier<Response> captureResponse(Request write) {
        if (write instanceof Request.SettingsWrite settingsWrite) {
            Settings settings = state.settings.getSettings();
            return () -> new Response.SettingsExcerpt(settingsWrite.selectExcerpt(settings));
        }
        if (write instanceof Request.ForAlias change) {
            Response alias = new AliasOperations(state).describeAlias(change.alias());
            return () -> alias;
        }
        Response account = state.describeAccount(state.ledger.getAccount(((Request.ForAccount) write).account()));
        return () -> account;
    }
}
