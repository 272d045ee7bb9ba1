package io.sagaledger.engine;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.Snapshot;
import io.sagaledger.model.Request;
import io.sagaledger.model.SagaStatistics;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.Principal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic state machine of one shard. Only {@code beginEntry} and the {@code apply} methods change replicated state, and
 * that state never depends on {@code respond}, on reads, or on what {@link SagaEffects} returns.
 */
public interface SagaMachine {
    /** Starts a log entry. A greater {@code epoch} than before transfers ownership to {@code ownerSite}. */
    void beginEntry(long timeMillis, int ownerSite, long epoch);

    /**
     * Loads into the CPU cache what executing about a hundred requests and messages will access, with overlapping cache misses. It is
     * optional, changes no state and does not advance the readers.
     */
    void prefetchCommands(List<? extends Request> requests, List<ByteReader> messages);

    /** Applies a write, and returns its answer if {@code respond}. The leader has checked that the key of a keyed write is unused. */
    @Nullable
    Answer applyWrite(Principal principal, Request.Write write, boolean respond);

    /** Applies the next message of the channel from {@code sourceShard}. */
    void applyMessage(int sourceShard, ByteReader message);

    /** Compensates up to {@code maxCount} overdue sagas in deadline order, unless {@code epoch} is stale. */
    void applyExpiry(long epoch, int maxCount);

    /** Records that an endpoint received a cancel notice, unless {@code epoch} is stale. */
    void applyCancelDelivered(long epoch, TransferId id);

    Answer executeRead(Principal principal, Request.Read read);

    /** Answers a write whose key is in use: authorizes, compares it with the original and returns that, or {@code TRANSFER_NOT_FOUND}. */
    Answer resolveRetry(Principal principal, Request.KeyedWrite write);

    long hashKey(Request.KeyedWrite write);

    boolean isKeyInFlight(long keyHash, Request.KeyedWrite write);

    /** Compares the account and key with those of the finished records. Safe on any thread. */
    boolean isKeyInHistory(HistoryReader history, long keyHash, Request.KeyedWrite write);

    /** Returns the earliest deadline of an approving or held saga, or {@link Long#MAX_VALUE}, in constant time. */
    long getNextDeadlineMillis();

    long getInFlightCount();

    /** Returns the undecided approvals in deadline order, then the undelivered cancel notices. */
    List<ApprovalTask> listApprovalTasks();

    boolean isPending(ApprovalTask task);

    /** Returns the same instance until the settings change. */
    Settings getSettings();

    /** Returns, on the control shard, the greatest settings version that every shard has confirmed. */
    long getEnforcedSettingsVersion();

    /** Captures this shard's {@link Response.Audit}. Its open holds include amounts that are credited but not settled. */
    Answer captureAudit(boolean deep);

    /** Returns the amount if {@code message} reports a successful credit, and null otherwise. */
    @Nullable
    CreditedAmount decodeCreditedAmount(ByteReader message);

    /** Returns the counters without scanning the sagas. */
    SagaStatistics getStatistics();

    /** Returns, in constant time, a running hash of every state change. A snapshot preserves it. */
    long getStateHash();

    /** Captures the state in a time that is short enough for the apply thread. */
    Snapshot takeSnapshot();
}
