package io.sagaledger.replica.channel;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.GroupStatus;
import io.sagaledger.consensus.Health;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.CutClock;
import io.sagaledger.replica.HostConfig;
import io.sagaledger.replica.HostEnvironment;
import io.sagaledger.replica.Stubs;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.MessageType;
import io.sagaledger.replica.worker.PeerLink;
import io.sagaledger.replica.worker.ReplicaView;
import io.sagaledger.replica.worker.WorkerCondition;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The channels of five sites with one worker each. Site {@code shard % 5} owns a shard. A frame takes 20 ms per site that it passes, and
 * a command is applied everywhere 80 ms after it was proposed.
 */
final class ChannelCluster {
    private static final int HOP_MILLIS = 20;
    private static final int COMMIT_MILLIS = 80;
    private static final int TICK_MILLIS = 20;

    private final TreeMap<Long, List<Runnable>> tasksByMillis = new TreeMap<>();
    private final List<Worker> workers;
    private Set<RowType> receivedTypes = EnumSet.noneOf(RowType.class);
    private long nowMillis;
    private long receivedBytes;

    ChannelCluster(int shardCount) {
        Topology topology = Topology.createUniform(shardCount, 1, 1);
        workers = IntStream.range(0, NodeIds.SITE_COUNT)
                .mapToObj(site -> new Worker(site, topology))
                .toList();
        for (int shard = 0; shard < shardCount; shard++) {
            Replica owner = getReplica(shard, shard % NodeIds.SITE_COUNT);
            owner.sender.onOwnershipStarted(owner);
            owner.receiver.onOwnershipStarted(owner);
            commitCommand(shard, _ -> {});
        }
        runForMillis(200);
        takeReceivedTypes();
    }

    Replica getReplica(int shard, int site) {
        return workers.get(site).replicas.get(shard);
    }

    long getReceivedBytes() {
        return receivedBytes;
    }

    Set<RowType> takeReceivedTypes() {
        Set<RowType> types = receivedTypes;
        receivedTypes = EnumSet.noneOf(RowType.class);
        return types;
    }

    /** Appends a message on the running replicas of {@code source}, and returns its sequence. */
    long sendMessage(int source, int destination) {
        return sendMessage(source, destination, 1);
    }

    long sendMessage(int source, int destination, int payloadBytes) {
        var payload = new ByteWriter();
        payload.writeRaw(new byte[payloadBytes], 0, payloadBytes);
        long sequence = 0;
        for (Replica replica : listRunningReplicas(source)) {
            sequence = replica.sender.sendMessage(destination, payload);
        }
        return sequence;
    }

    void runForMillis(int durationMillis) {
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis++) {
            workers.forEach(worker -> worker.context.readClock());
            while (!tasksByMillis.isEmpty() && tasksByMillis.firstKey() <= nowMillis) {
                tasksByMillis.pollFirstEntry().getValue().forEach(Runnable::run);
            }
            workers.forEach(Worker::flushOutput);
        }
    }

    private void scheduleTask(int delayMillis, Runnable task) {
        tasksByMillis
                .computeIfAbsent(nowMillis + delayMillis, _ -> new ArrayList<>())
                .add(task);
    }

    private void commitCommand(int shard, Consumer<ChannelState> command) {
        scheduleTask(COMMIT_MILLIS, () -> {
            for (Replica replica : listRunningReplicas(shard)) {
                command.accept(replica.channels);
                replica.receiver.onEntryApplied(new LogEntry(1, 1, nowMillis, shard % NodeIds.SITE_COUNT, new byte[0]));
            }
        });
    }

    private List<Replica> listRunningReplicas(int shard) {
        return workers.stream()
                .map(worker -> worker.replicas.get(shard))
                .filter(replica -> replica.running)
                .toList();
    }

    private final class Worker {
        final HostContext context;
        final ChannelExchange exchange;
        final List<Replica> replicas;

        Worker(int site, Topology topology) {
            int node = NodeIds.of(site, 0);
            HostEnvironment environment = Stubs.createStub(HostEnvironment.class, (method, arguments) -> {
                if (method.equals("sendFrame")) {
                    int toSite = NodeIds.getSite((int) arguments[0]);
                    scheduleTask(
                            HOP_MILLIS * Math.abs(toSite - site),
                            () -> workers.get(toSite).onFrame(node, (byte[]) arguments[2]));
                }
                return method.equals("getCutClock") ? new CutClock() : (Object) (nowMillis * 1_000_000);
            });
            context = new HostContext(
                    new HostConfig(node, 0, 1, 1, 1, 1, 1, 1, Stubs.CONFIG.featureLevels()),
                    topology,
                    Stubs.PROTOCOL,
                    environment);
            exchange = new ChannelExchange(context);
            replicas = IntStream.range(0, topology.sharding().shardCount())
                    .mapToObj(shard -> new Replica(this, shard))
                    .toList();
        }

        void onFrame(int fromNode, byte[] frame) {
            receivedBytes += frame.length;
            var reader = new ByteReader(frame);
            PeerLink link = context.getLink(fromNode, reader.readVarInt());
            link.acceptFrame(reader.readLong(), reader.readVarLong());
            while (reader.hasRemaining()) {
                int length = reader.readInt();
                var message = new ByteReader(frame, reader.skipBytes(length), length);
                MessageType type = MessageType.readFrom(message);
                message.readVarInt();
                switch (type) {
                    case PING -> link.onPing(WorkerCondition.HEALTHY);
                    case PONG -> link.onPong(message.readVarLong(), message.readVarLong(), WorkerCondition.HEALTHY);
                    default -> {
                        receivedTypes.add(RowType.readFrom(message.duplicate()));
                        exchange.onRows(link, message);
                    }
                }
            }
        }

        void flushOutput() {
            if (nowMillis % TICK_MILLIS == 0) {
                context.tickLinks();
                replicas.stream().filter(replica -> replica.running).forEach(replica -> replica.sender.onTick());
            }
            exchange.flushRows();
            context.sendFrames();
        }
    }

    final class Replica implements ReplicaView, ChannelProposer {
        final ChannelState channels;
        final ChannelSender sender;
        final ChannelReceiver receiver;
        Health health = Health.HEALTHY;
        int degradedSiteMask;
        boolean acceptsMessages = true;

        /** The cut number at the latest acknowledgement that this owner logged. */
        long acknowledgedCutNumber;

        private final Worker worker;
        private final int shard;
        private boolean running = true;

        private Replica(Worker worker, int shard) {
            this.worker = worker;
            this.shard = shard;
            channels = new ChannelState(worker.context.getTopology().sharding().getGroupCount());
            var ports = new ChannelPorts(this, () -> channels, () -> 1, () -> FeatureLevel.LATEST);
            sender = worker.exchange.addSender(ports);
            receiver = worker.exchange.addReceiver(ports);
        }

        void stopReplica() {
            running = false;
            worker.exchange.removeReplica(shard);
        }

        @Override
        public int getShard() {
            return shard;
        }

        @Override
        public GroupStatus getGroupStatus() {
            return new GroupStatus(
                    1,
                    NodeIds.of(shard % NodeIds.SITE_COUNT, 0),
                    0,
                    true,
                    1,
                    health,
                    0x1F,
                    0x1F,
                    degradedSiteMask,
                    false);
        }

        @Override
        public boolean isOwner() {
            return shard % NodeIds.SITE_COUNT == worker.context.getSite();
        }

        @Override
        public boolean isServing() {
            return true;
        }

        @Override
        public boolean isInstallingSnapshot() {
            return false;
        }

        @Override
        public boolean isAwaitingCheckpoint() {
            return false;
        }

        @Override
        public @Nullable PeerLink findLinkToLeader() {
            return isOwner()
                    ? null
                    : worker.context.getLinkToReplica(getGroupStatus().leaderNode(), shard);
        }

        @Override
        public boolean canAddMessage() {
            return acceptsMessages;
        }

        @Override
        public void addMessage(int source, long sequence, ByteReader content) {
            commitCommand(shard, state -> {
                Objects.checkIndex(sequence - state.getAppliedSequence(source) - 1, 1);
                state.recordApplied(source, 0);
            });
        }

        @Override
        public void addCut(long cutNumber) {
            commitCommand(shard, state -> state.setCutNumber(cutNumber));
        }

        @Override
        public void addChannelControl(ChannelControl control) {
            commitCommand(shard, state -> {
                acknowledgedCutNumber = state.getCutNumber();
                state.applyAcknowledgement((ChannelControl.Acknowledge) control);
            });
        }
    }
}
