package io.sagaledger.engine;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.machine.Sharding;

/** What all parts of one state machine share: configuration, outputs, the current log entry and the state hash. */
final class MachineContext {
    private final SagaConfig config;
    private final SagaEffects effects;
    private final KeyHasher keyHasher;
    private final StateHash stateHash = new StateHash();
    private final ByteWriter messageBuffer = new ByteWriter();
    private Stamp stamp = new Stamp(0, 0, 0);
    private long fencedDecisionCount;

    MachineContext(SagaConfig config, SagaEffects effects, KeyHasher keyHasher) {
        this.config = config;
        this.effects = effects;
        this.keyHasher = keyHasher;
    }

    int getShard() {
        return config.shard();
    }

    Sharding getSharding() {
        return config.sharding();
    }

    SagaEffects getEffects() {
        return effects;
    }

    StateHash getStateHash() {
        return stateHash;
    }

    long hashKey(long account, String key) {
        return keyHasher.hashKey(account, key);
    }

    /** Returns the owner and log time of the entry that is being applied. */
    Stamp getStamp() {
        return stamp;
    }

    long getTimeMillis() {
        return stamp.timeMillis();
    }

    /** Starts a log entry, and returns whether it begins a new epoch. Neither time nor epoch ever decreases. */
    boolean beginEntry(long timeMillis, int ownerSite, long epoch) {
        boolean newEpoch = epoch > stamp.epoch();
        stamp = new Stamp(
                newEpoch ? ownerSite : stamp.site(),
                Math.max(epoch, stamp.epoch()),
                Math.max(timeMillis, stamp.timeMillis()));
        stateHash.add(stamp.packOwner(), stamp.timeMillis());
        return newEpoch;
    }

    /** Returns whether a decision that began under {@code epoch} must be rejected, and counts it if so. */
    boolean fenceDecision(long epoch) {
        if (epoch == stamp.epoch()) {
            return false;
        }
        stateHash.add(epoch, ++fencedDecisionCount);
        return true;
    }

    long getFencedDecisionCount() {
        return fencedDecisionCount;
    }

    void sendMessage(int destinationShard, Message message) {
        messageBuffer.clear();
        MessageCodec.writeMessage(message, messageBuffer);
        stateHash.add(destinationShard, messageBuffer);
        effects.sendMessage(destinationShard, messageBuffer);
    }

    /** Sends {@code message} from the control shard to every account shard. */
    void broadcastMessage(Message message) {
        for (int shard = 0; shard < getSharding().shardCount(); shard++) {
            sendMessage(shard, message);
        }
    }

    void writeTo(ByteWriter writer) {
        stamp.writeTo(writer, 0);
        writer.writeVarLong(fencedDecisionCount);
        writer.writeLong(stateHash.getValue());
    }

    void restore(ByteReader reader) {
        stamp = Stamp.readFrom(reader, 0);
        fencedDecisionCount = reader.readVarLong();
        stateHash.setValue(reader.readLong());
    }
}
