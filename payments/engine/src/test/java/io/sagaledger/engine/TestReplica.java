package io.sagaledger.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.Snapshot;
import io.sagaledger.model.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** A state machine with its history and recorded outputs. Its key hash has four values, so most keys collide. */
final class TestReplica implements SagaEffects {
    record SentMessage(int destination, byte[] bytes) {}

    final MemoryHistory history = new MemoryHistory();
    final ArrayDeque<SentMessage> outbox = new ArrayDeque<>();
    final List<Response.Transfer> changes = new ArrayList<>();
    final List<ApprovalTask> tasks = new ArrayList<>();
    SagaMachine machine;

    private final SagaConfig config;
    private final boolean owner;

    TestReplica(SagaConfig config, boolean owner) {
        this.config = config;
        this.owner = owner;
        machine = new ShardMachine(createState(), history);
    }

    static ArrayDeque<ByteReader> encodeChunks(Snapshot snapshot) {
        ArrayDeque<ByteReader> chunks = new ArrayDeque<>();
        snapshot.writeChunks(chunk -> chunks.add(new ByteReader(chunk.toByteArray())));
        return chunks;
    }

    void restartFromSnapshot() {
        ArrayDeque<ByteReader> chunks = encodeChunks(machine.takeSnapshot());
        MachineState state = createState();
        state.restore(new ChunkReader(chunks::remove));
        assertThat(chunks).isEmpty();
        machine = new ShardMachine(state, history);
    }

    @Override
    public void sendMessage(int destinationShard, ByteWriter message) {
        outbox.add(new SentMessage(destinationShard, message.toByteArray()));
    }

    @Override
    public boolean isWatched(long sequence) {
        return owner;
    }

    @Override
    public void onTransferChanged(Response.Transfer transfer) {
        changes.add(transfer);
    }

    @Override
    public boolean isOwner() {
        return owner;
    }

    @Override
    public void onApprovalTask(ApprovalTask task) {
        tasks.add(task);
    }

    private MachineState createState() {
        return new MachineState(new MachineContext(config, this, (_, key) -> key.hashCode() & 3));
    }
}
