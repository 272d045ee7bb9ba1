package io.sagaledger.engine.replay;

import io.sagaledger.model.operation.cluster.FencedWrite;
import static io.sagaledger.engine.replay.RecordedCluster.SHARDING;

import io.sagaledger.replica.log.EntryDecoder;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.model.ResponseCodec;
import io.sagaledger.model.operation.loss.BeginLossBooking;
import io.sagaledger.engine.message.StepRequest;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.engine.message.Message;
import io.sagaledger.engine.message.MessageCodec;
import io.sagaledger.engine.runtime.PaymentProtocol;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Losses;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.loss.ListLosses;
import io.sagaledger.model.operation.transfer.FindTransfer;
import io.sagaledger.replica.FeatureLevelConfig;
import io.sagaledger.replica.channel.ChannelControl;
import io.sagaledger.replica.channel.ChannelPosition;
import io.sagaledger.replica.channel.ChannelState;
import io.sagaledger.replica.channel.MessageQueue;
import io.sagaledger.replica.log.ApplyObserver;
import io.sagaledger.replica.log.EntryApplier;
import io.sagaledger.replica.log.EntryBuilder;
import io.sagaledger.replica.log.ForcedGenerationEntry;
import io.sagaledger.replica.log.ShardState;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.ChannelReconciler;
import io.sagaledger.replica.machine.Effect;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.MachineConfig;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.ReplicatedStateMachine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;

/** The replica of a shard in the site whose index is {@code index}. */
final class RecordedShard extends RecordingHistory implements ApplyObserver {
    private static final long KEY_HASH_SEED = 0x5a6a1ed6e7L;
    private static final int SNAPSHOT_INTERVAL = 150;

    record LoggedEntry(LogEntry entry, Set<String> controlEvents) {}

    final int index;
    final ChannelState channels = new ChannelState(SHARDING.getGroupCount());
    final ReplicatedStateMachine machine;
    final ShardState state;
    final EntryApplier applier;
    final EntryBuilder builder = new EntryBuilder(PaymentProtocol.INSTANCE);
    final List<LoggedEntry> log = new ArrayList<>();
    final Set<Long> appliedRequestIds = new TreeSet<>();
    /** A recovery rebuilds it, so it omits what only lost entries covered. */
    final List<String> coverage = new ArrayList<>();
    /** The types of the messages and channel controls of the current entry. */
    final Set<String> events = new TreeSet<>();
    final Map<String, Integer> eventCounts = new HashMap<>();
    /** The shard whose messages {@link #commitEntry} omits, or -1. */
    int delayedSource = -1;
    long term;
    int leaderSite;

    private final RecordedCluster cluster;
    private final Random random;

    RecordedShard(RecordedCluster cluster, Random random, int index) {
        this.cluster = cluster;
        this.random = random;
        this.index = index;
        machine = PaymentProtocol.INSTANCE.createMachine(new MachineConfig(index, SHARDING, KEY_HASH_SEED), this, this::handleEffect);
        state = new ShardState(LogPosition.INITIAL, channels, machine);
        applier = new EntryApplier(PaymentProtocol.INSTANCE, new EntryDecoder(PaymentProtocol.INSTANCE), FeatureLevelConfig.DEFAULT, index, index, state, this);
        writeLine("shard", index, SHARDING.shardCount(), KEY_HASH_SEED);
    }

    long selectEpoch() {
        return random.nextInt(12) == 0 ? term - 1 : term;
    }

    Settings getSettings() {
        return (Settings) machine.getSettings();
    }

    List<ApprovalTask> listNotices() {
        return machine.listEndpointCalls().stream().map(ApprovalTask.class::cast).filter(ApprovalTask::isNotice).toList();
    }

    List<Losses.Transfer> listLosses() {
        return ((Response.LossPage) executeRead(new ListLosses(index, 0, 1_000, true))).losses().stream().map(Losses.Listing::transfer).toList();
    }

    Response executeRead(Request read) {
        ApplyResult result = decodeRow(machine.executeRead(Principal.OPERATOR, read));
        while (!(result instanceof ApplyResult.Ready)) {
            boolean readsHistory = result instanceof ApplyResult.Deferred;
            result = decodeRow(switch (result) {
                case ApplyResult.Deferred deferred -> deferred.task().apply(this);
                case ApplyResult.BulkRead bulk -> bulk.read();
                case ApplyResult.GenerationRead pending -> pending.read().apply(_ -> 0);
                default -> new ApplyResult.Ready(new Response.Problem(ErrorCode.NO_QUORUM, "the read waits for a later entry"));
            });
            if (readsHistory && result instanceof ApplyResult.Ready(Response.RefundTotal total) && total.amount() > 0) {
                coverage.add("refund total from history");
            }
        }
        return (Response) ((ApplyResult.Ready) result).response();
    }

    private static ApplyResult decodeRow(ApplyResult result) {
        return result instanceof ApplyResult.ReadyRow ready ? new ApplyResult.Ready(ResponseCodec.decodeRow(ready.response())) : result;
    }

    void startTerm(long newTerm) {
        startTerm(newTerm, false);
    }

    void startTerm(long newTerm, boolean forced) {
        term = newTerm;
        leaderSite = random.nextInt(5);
        applyPayload(forced ? ForcedGenerationEntry.encodePayload() : new byte[0]);
    }

    /** Logs the steps of ReconciliationDriver. An attempt may end after its findings, as it does when the owner changes. */
    void reconcileChannels() {
        for (RecordedShard peer : cluster.shards) {
            ChannelPosition local = channels.getSuspensions().getPosition(peer.index);
            ChannelPosition remote = peer.channels.getSuspensions().getPosition(index);
            if (remote.generation() > local.peerGeneration()) {
                addControl(new ChannelControl.Suspend(peer.index, remote.generation(), remote.divergenceMillis()));
            } else if (isSuspended(peer) && local.matchesGenerations(remote)) {
                if (local.showsLoss(remote)) {
                    addFindings(peer, local, Math.min(local.divergenceMillis(), remote.divergenceMillis()));
                }
                if (random.nextInt(3) > 0) {
                    addControl(new ChannelControl.Resume(peer.index, local, remote, peer.channels.getCutNumber()));
                    events.add("resumption with loss=" + local.showsLoss(remote));
                }
            }
        }
    }

    private void addFindings(RecordedShard peer, ChannelPosition local, long divergenceMillis) {
        ChannelReconciler reconciler = machine.getChannelReconciler();
        for (long startMillis = reconciler.selectStartMillis(peer.index, divergenceMillis); startMillis != ChannelReconciler.END_OF_TIME; ) {
            byte[] description = peer.machine.getChannelReconciler().describeEffects(index, startMillis).apply(peer).get();
            ChannelReconciler.Comparison comparison = reconciler.compareEffects(peer.index, startMillis, description).apply(this);
            addControl(new ChannelControl.Findings(peer.index, local, comparison.findings()));
            startMillis = comparison.endMillis();
        }
    }

    /** Trims the outbox of {@code peer} to what that shard has applied, as ChannelSender does. */
    void acknowledgeMessages(RecordedShard peer) {
        long sequence = peer.channels.getAppliedSequence(index);
        if (!isSuspended(peer) && !peer.isSuspended(this) && peer.channels.getCutNumber() <= channels.getCutNumber()
                && sequence > channels.getOutboxes().getTrimmedSequence(peer.index) && sequence <= channels.getOutboxes().getLastSequence(peer.index)) {
            addControl(new ChannelControl.Acknowledge(new int[] {peer.index}, new long[] {sequence}));
        }
    }

    private void addControl(ChannelControl control) {
        builder.addChannelControl(control);
        events.add(control.getClass().getSimpleName());
    }

    private boolean isSuspended(RecordedShard peer) {
        return channels.getSuspensions().isSuspended(peer.index);
    }

    void commitEntry(boolean deliverAll) {
        for (RecordedShard source : cluster.shards) {
            MessageQueue outbox = source.channels.getOutboxes().loadQueue(index);
            long sequence = channels.getAppliedSequence(source.index) + 1;
            boolean deliverable = source.index != delayedSource && sequence > outbox.getTrimmedSequence() && (!source.isSuspended(this) || isSuspended(source));
            for (; deliverable && sequence <= outbox.getLastSequence() && (deliverAll || random.nextInt(16) > 0); sequence++) {
                builder.addMessage(source.index, sequence, outbox.get(sequence));
                if (isSuspended(source)) {
                    coverage.add("message after suspension");
                }
            }
        }
        if (!builder.isEmpty()) {
            applyPayload(builder.takePayload());
        }
    }

    private void applyPayload(byte[] payload) {
        // The shards' clocks differ, so a credit can have an earlier time than its hold.
        applyEntry(new LogEntry(term, state.getPosition().index() + 1, cluster.timeMillis + 35L * index + (index == 1 ? cluster.leadMillis : 0), leaderSite, payload));
    }

    void applyEntry(LogEntry entry) {
        log.add(new LoggedEntry(entry, Set.copyOf(events)));
        writeLine("entry", entry.index(), entry.term(), entry.timeMillis(), entry.leaderSite(), formatBytes(entry.payload()));
        applier.applyEntry(entry);
        if (machine.getFeatureLevel() >= FeatureLevel.LEVEL_3) {
            writeLine("hash", state.computeHash());
        }
        // A snapshot after each type of message has the state that awaits its answer, such as a recall in progress.
        events.removeIf(event -> eventCounts.merge(event, 1, Integer::sum) != 2);
        events.forEach(event -> coverage.add("snapshot after " + event));
        if (entry.index() % SNAPSHOT_INTERVAL == 0 || !events.isEmpty()) {
            writeSnapshot();
        }
        events.clear();
    }

    void writeSnapshot() {
        List<Object> fields = new ArrayList<>(List.of("snapshot", getNextOffset()));
        state.takeSnapshot().writeChunks(chunk -> fields.add(formatBytes(chunk.toByteArray())));
        writeLine(fields.toArray());
        if (cluster.shards.stream().anyMatch(peer -> machine.getChannelReconciler().isAwaited(peer.index))) {
            coverage.add("snapshot with awaited peer");
        }
        cluster.transfers.values().stream()
                .filter(transfer -> transfer.id().shard() == index && !transfer.state().isTerminal())
                .map(Response.Transfer::state)
                .distinct()
                .forEach(open -> coverage.add("snapshot with " + open));
        listNotices().forEach(notice -> coverage.add("snapshot with " + notice.role() + " " + notice.type()));
        listLosses().stream()
                .map(Losses.Transfer::debitMissing)
                .distinct()
                .forEach(debitMissing -> coverage.add("snapshot with debitMissing=" + debitMissing));
    }

    private void handleEffect(Effect effect) {
        switch (effect) {
            case Effect.SendMessage(int destination, ByteWriter payload, var _) -> sendMessage(destination, payload);
            case Effect.StateChange change -> {
                var row = new ResponseRow();
                change.writeResponse(row);
                recordResponse(ResponseCodec.decodeRow(row));
            }
            case Effect.NotifyWaiter notification -> recordResponse(notification.response().get());
            default -> {}
        }
    }

    /** Appends to the outbox as ShardReplica does. */
    private void sendMessage(int destination, ByteWriter payload) {
        ByteWriter marker = machine.getFeatureLevel() == FeatureLevel.LEVEL_1
                ? null
                : channels.appendEpochMarker(destination, state.getPosition().term());
        if (marker != null) {
            writeMessage(destination, marker);
        }
        writeMessage(destination, channels.appendMessage(destination, payload));
        Message message = MessageCodec.readMessage(new ByteReader(payload.toByteArray()));
        events.add(message.getClass().getSimpleName());
        if (message instanceof StepRequest request) {
            events.add("request of " + request.getStep());
        }
    }

    private void writeMessage(int destination, ByteWriter content) {
        writeLine("sent", destination, channels.getOutboxes().getLastSequence(destination), formatBytes(content.toByteArray()));
    }

    @Override
    public void onWriteApplied(long requestId, Principal principal, MachineRequest write, ApplyResult applied) {
        ApplyResult result = decodeRow(applied);
        coverage.add("write " + ((Request) write).getSpec());
        if (write instanceof FencedWrite fenced && fenced.waitMillis() > 0) {
            coverage.add("update that has waited");
        }
        if (result != null) {
            appliedRequestIds.add(requestId);
        }
        if (write instanceof BeginLossBooking begin && result instanceof ApplyResult.Ready(Response.LossBooking booking)) {
            cluster.bookings.put(begin.id(), booking);
        }
        if (result instanceof ApplyResult.Resubmit && cluster.submissions.containsKey(requestId)) {
            cluster.resubmissions.add(cluster.submissions.get(requestId));
        } else if (result instanceof ApplyResult.Ready(MachineResponse response)) {
            recordResponse(response);
        } else if (write instanceof Request.KeyedWrite keyed
                && executeRead(new FindTransfer(keyed.account(), keyed.key(), true)) instanceof Response.Transfer transfer) {
            recordTransfer(transfer);
        }
    }

    private void recordResponse(MachineResponse response) {
        switch (response) {
            case Response.Account account -> cluster.accounts.put(account.id(), account);
            case Response.Transfer transfer -> recordTransfer(transfer);
            case Response.Alias alias -> coverage.add("alias with version=" + Math.min(alias.version(), 2));
            case Response.Claim claim -> coverage.add("claim with version=" + Math.min(claim.version(), 2));
            case Response.GroupStatus group -> coverage.add("reason " + group.reason());
            case Response.Problem problem when problem.code() == ErrorCode.CAPACITY_EXCEEDED ->
                coverage.add(problem.detail().replaceAll(".*(no room for) more (.*) of this participant.*", "$1 $2"));
            case Response.Problem problem when problem.detail().contains("later update") -> coverage.add("overtaken update");
            case Response.Problem problem -> coverage.add("problem " + problem.code());
            default -> {}
        }
    }

    private void recordTransfer(Response.Transfer transfer) {
        if (transfer.equals(cluster.transfers.put(transfer.id(), transfer))) {
            return;
        }
        coverage.add("state " + transfer.state());
        coverage.add("reason " + transfer.reason());
        transfer.steps().forEach(step -> coverage.add("step " + step.name()));
        if (transfer.state() != TransferState.COMPLETED) {
            return;
        }
        coverage.add("completed " + transfer.kind());
        if (transfer.capturedAmount() < transfer.amount()) {
            coverage.add("partial capture");
        }
        if (transfer.attributes().hasTransactionId()) {
            coverage.add("completed with transaction id");
        }
        if (!transfer.attributes().aliases().isEmpty()) {
            coverage.add("completed with alias");
        }
        if (transfer.attributes().getReturnKey() != null) {
            coverage.add("completed " + transfer.kind() + " with return key");
        }
        if (transfer.attributes().group() != null) {
            coverage.add("completed leg");
        }
        // The clocks of two shards differ by less than 100 ms.
        long startMillis = transfer.steps().getFirst().timeMillis();
        if (transfer.steps().stream().anyMatch(step -> step.name() == Step.Name.CREDIT && step.timeMillis() < startMillis - 100)) {
            coverage.add("reused credit");
        }
    }

    @Override
    public void onRetryApplied(long requestId) {}

    @Override
    public void onChannelsResumed(int peerShard) {}

    @Override
    public void onCuts(long firstCutNumber, long lastCutNumber) {}
}
