package io.sagaledger.engine;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.Snapshot;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.SagaStatistics;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferState;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.CutRequest;
import io.sagaledger.replica.machine.Effect;
import io.sagaledger.replica.machine.EndpointCall;
import io.sagaledger.replica.machine.HistoryWriter;
import io.sagaledger.replica.machine.KeyUsage;
import io.sagaledger.replica.machine.MachineConfig;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineSettings;
import io.sagaledger.replica.machine.MachineStatistics;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.ReplicatedStateMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Presents a {@link SagaMachine} to the replica runtime. */
public final class SagaMachineAdapter implements ReplicatedStateMachine {
    /** Saga sequences, which are the other wait keys, start at 1. */
    private static final long SETTINGS_WAIT_KEY = 0;

    // Measured heap sizes, from docs/state-machine.md.
    private static final int BYTES_PER_ACCOUNT = 72;
    private static final int BYTES_PER_SAGA = 254;

    private final MachineConfig config;
    private final Consumer<Effect> effects;
    private final MachineState state;
    private final SagaMachine machine;

    /** Restores the machine from {@code chunks}, or creates an empty one if it is null. */
    public SagaMachineAdapter(
            MachineConfig config,
            HistoryWriter history,
            Consumer<Effect> effects,
            @Nullable Supplier<ByteReader> chunks) {
        this.config = config;
        this.effects = effects;
        state = SagaMachines.createState(
                new SagaConfig(config.shard(), config.sharding(), config.keyHashSeed()), new EffectAdapter(effects));
        if (chunks != null) {
            state.restore(new ChunkReader(chunks));
        }
        machine = new ShardMachine(state, history);
    }

    /** Returns the amount if {@code message} reports a successful credit, and null otherwise. */
    public static @Nullable CreditedAmount decodeCreditedAmount(ByteReader message) {
        return MessageCodec.readMessage(message) instanceof Message.CreditReply reply && reply.refusal() == null
                ? new CreditedAmount(reply.payer(), reply.currency(), reply.amount())
                : null;
    }

    @Override
    public void beginEntry(long timeMillis, int ownerSite, long epoch) {
        machine.beginEntry(timeMillis, ownerSite, epoch);
    }

    @Override
    public int getFeatureLevel() {
        return state.featureLevel;
    }

    @Override
    public int getFinalizedFeatureLevel() {
        return 0;
    }

    @Override
    public void activateFeatureLevel(int level) {
        state.featureLevel = level;
    }

    @Override
    @SuppressWarnings("unchecked")
    public void prefetchCommands(List<? extends MachineRequest> requests, List<ByteReader> messages) {
        machine.prefetchCommands((List<? extends Request>) requests, messages);
    }

    @Override
    public @Nullable ApplyResult applyWrite(Principal principal, MachineRequest write, boolean respond) {
        Answer answer = machine.applyWrite(principal, (Request.Write) write, respond);
        return answer == null ? null : convertAnswer(answer, response -> awaitOutcome(write, response));
    }

    @Override
    public void applyMessage(int sourceShard, ByteReader message) {
        machine.applyMessage(sourceShard, message);
        if (config.shard() == config.sharding().getControlShard()) {
            effects.accept(new Effect.NotifyWaiter(
                    SETTINGS_WAIT_KEY, () -> new Response.CurrentSettings(machine.getSettings())));
        }
    }

    @Override
    public void applyTimers(long epoch, int maxCount) {
        machine.applyExpiry(epoch, maxCount);
    }

    @Override
    public long getNextTimerMillis() {
        return machine.getNextDeadlineMillis();
    }

    @Override
    public ApplyResult executeRead(Principal principal, MachineRequest read) {
        return convertAnswer(machine.executeRead(principal, (Request.Read) read), ApplyResult.Ready::new);
    }

    @Override
    public ApplyResult captureCut(Principal principal, CutRequest query) {
        Answer answer = query instanceof Request.GetAccounts(long[] accountIds)
                ? readAccounts(principal, accountIds)
                : machine.captureAudit(query.capturesSnapshot());
        return convertAnswer(answer, ApplyResult.Ready::new);
    }

    private Answer readAccounts(Principal principal, long[] accountIds) {
        List<Response.Account> accounts = new ArrayList<>();
        for (long accountId : accountIds) {
            if (config.sharding().getShard(accountId) == config.shard()) {
                Answer answer = machine.executeRead(principal, new Request.GetAccount(accountId, false));
                if (!(answer instanceof Answer.Ready(Response.Account account))) {
                    return answer;
                }
                accounts.add(account);
            }
        }
        return new Answer.Ready(new Response.Accounts(accounts));
    }

    @Override
    public boolean affectsCut(CutRequest query, ByteReader message) {
        CreditedAmount credit = decodeCreditedAmount(message);
        return credit != null
                && (!(query instanceof Request.GetAccounts(long[] accountIds))
                        || Arrays.stream(accountIds).anyMatch(id -> id == credit.payer()));
    }

    @Override
    public long hashKey(MachineRequest write) {
        return machine.hashKey((Request.KeyedWrite) write);
    }

    @Override
    public KeyUsage checkKey(long keyHash, MachineRequest write, LongPredicate mightContain) {
        var keyedWrite = (Request.KeyedWrite) write;
        if (machine.isKeyInFlight(keyHash, keyedWrite)) {
            return KeyUsage.Known.USED;
        }
        return mightContain.test(keyHash)
                ? new KeyUsage.Unknown(history -> machine.isKeyInHistory(history, keyHash, keyedWrite))
                : KeyUsage.Known.UNUSED;
    }

    @Override
    public ApplyResult resolveRetry(Principal principal, MachineRequest write) {
        return convertAnswer(
                machine.resolveRetry(principal, (Request.KeyedWrite) write),
                response ->
                        response instanceof Response.Problem problem && problem.code() == ErrorCode.TRANSFER_NOT_FOUND
                                ? new ApplyResult.Resubmit(false)
                                : awaitOutcome(write, response));
    }

    @Override
    public int getDestinationShard(MachineRequest write) {
        return switch (write) {
            case Request.CreateTransfer transfer -> config.sharding().getShard(transfer.payee());
            case Request.CreateRefund refund -> config.sharding().getShard(refund.payee());
            default -> -1;
        };
    }

    @Override
    public List<EndpointCall> listEndpointCalls() {
        return List.copyOf(machine.listApprovalTasks());
    }

    @Override
    public boolean isPending(EndpointCall call) {
        return machine.isPending((ApprovalTask) call);
    }

    @Override
    public long getInFlightCount() {
        return machine.getInFlightCount();
    }

    @Override
    public long estimateTableBytes() {
        SagaStatistics statistics = machine.getStatistics();
        return statistics.accounts() * BYTES_PER_ACCOUNT + statistics.inFlight() * BYTES_PER_SAGA;
    }

    @Override
    public MachineSettings getSettings() {
        return machine.getSettings();
    }

    @Override
    public MachineStatistics getStatistics() {
        return machine.getStatistics();
    }

    @Override
    public long getKeyCutoffMillis() {
        return state.context.getTimeMillis() - Duration.ofHours(24).toMillis();
    }

    @Override
    public long getHistoryCutoffMillis() {
        return getKeyCutoffMillis();
    }

    @Override
    public long getStateHash() {
        return machine.getStateHash();
    }

    @Override
    public Snapshot takeSnapshot() {
        return machine.takeSnapshot();
    }

    private static ApplyResult convertAnswer(Answer answer, Function<Response, ApplyResult> converter) {
        return switch (answer) {
            case Answer.Ready(Response response) -> converter.apply(response);
            case Answer.Deferred deferred ->
                new ApplyResult.Deferred(deferred.task().andThen(converter));
            case Answer.Retry _ -> new ApplyResult.Resubmit(true);
        };
    }

    private ApplyResult awaitOutcome(MachineRequest write, Response response) {
        if (response instanceof Response.Transfer transfer && !isFinal(write, transfer.state())) {
            return new ApplyResult.Pending(
                    transfer.id().sequence(),
                    change -> isFinal(write, ((Response.Transfer) change).state()) ? change : null);
        }
        if (response instanceof Response.CurrentSettings(Settings settings)) {
            return new ApplyResult.Pending(
                    SETTINGS_WAIT_KEY,
                    _ -> settings.version() <= machine.getEnforcedSettingsVersion() ? response : null);
        }
        return new ApplyResult.Ready(response);
    }

    private static boolean isFinal(MachineRequest write, TransferState transferState) {
        if (transferState.isTerminal()) {
            return true;
        }
        if (write instanceof Request.CreateTransfer transfer) {
            return !transfer.waitForOutcome() || transferState == TransferState.HELD;
        }
        return write instanceof Request.SubmitVerdict;
    }

    private record EffectAdapter(Consumer<Effect> effects) implements SagaEffects {
        @Override
        public void sendMessage(int destinationShard, ByteWriter message) {
            effects.accept(new Effect.SendMessage(destinationShard, message));
        }

        @Override
        public void notifyWaiters(long sequence, Supplier<Response.Transfer> transfer) {
            effects.accept(new Effect.NotifyWaiter(sequence, transfer));
        }

        @Override
        public boolean isWatched(long sequence) {
            return true;
        }

        @Override
        public void onTransferChanged(Response.Transfer transfer) {
            notifyWaiters(transfer.id().sequence(), () -> transfer);
        }

        @Override
        public boolean isOwner() {
            return true;
        }

        @Override
        public void onApprovalTask(ApprovalTask task) {
            effects.accept(new Effect.CallEndpoint(task));
        }
    }
}
