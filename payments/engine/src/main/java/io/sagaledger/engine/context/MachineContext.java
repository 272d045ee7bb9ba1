package io.sagaledger.engine.context;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.message.Credit;
import io.sagaledger.engine.message.Message;
import io.sagaledger.engine.message.MessageCodec;
import io.sagaledger.engine.message.Stamp;
import io.sagaledger.engine.message.StepReply;
import io.sagaledger.engine.message.StepRequest;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Reason;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Effect;
import io.sagaledger.replica.machine.ReconciledGenerations;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.machine.Sharding;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** What all parts of one state machine share: configuration, outputs, the current log entry and the state hash. */
public final class MachineContext {
    /** Exceeds the average rate of one shard. A sequence times the number of shards still fits a long. */
    public static final long SEQUENCES_PER_MILLISECOND = 512;

    private final SagaConfig config;
    private final Consumer<Effect> effects;
    private final KeyHasher keyHasher;
    private final ShardWindows windows;
    private final StateHash stateHash = new StateHash();
    private final ByteWriter messageBuffer = new ByteWriter();
    private final ApplyResult.ReadyRow rowResult = new ApplyResult.ReadyRow(new ResponseRow());
    private final StepReply workingReply = StepReply.createWorkingCopy();
    private final Credit workingCredit = Credit.createWorkingCopy();

    private ReconciledGenerations generations = _ -> 0;
    private LongSupplier disclosedOffset = () -> Long.MAX_VALUE;
    private Stamp stamp = new Stamp(0, 0, 0);
    private long fencedDecisionCount;
    private int featureLevel = 1;

    public MachineContext(SagaConfig config, Consumer<Effect> effects, KeyHasher keyHasher) {
        this.config = config;
        this.effects = effects;
        this.keyHasher = keyHasher;
        windows = new ShardWindows(config.shard(), config.sharding().shardCount());
    }

    public int getShard() {
        return config.shard();
    }

    public Sharding getSharding() {
        return config.sharding();
    }

    public void setGenerations(ReconciledGenerations generations) {
        this.generations = generations;
    }

    /** See {@link ReconciledGenerations#getGeneration}. */
    public long getGeneration(int shard) {
        return generations.getGeneration(shard);
    }

    public void setDisclosedOffset(LongSupplier disclosedOffset) {
        this.disclosedOffset = disclosedOffset;
    }

    /** Returns an offset before which the history has no settlement whose credit may be uncommitted. Only reads may depend on it. */
    public long getDisclosedOffset() {
        return disclosedOffset.getAsLong();
    }

    public ShardWindows getWindows() {
        return windows;
    }

    public void emitEffect(Effect effect) {
        effects.accept(effect);
    }

    /** Returns the one result with which the apply thread answers by a row. The caller fills that row. */
    public ApplyResult.ReadyRow getRowResult() {
        return rowResult;
    }

    public int getFeatureLevel() {
        return featureLevel;
    }

    /** Returns the rules of the level at which the entry that is being applied was written. */
    public LevelRules getRules() {
        return LevelRules.forLevel(featureLevel);
    }

    /** Returns whether the log that is being applied was written by the released code of level 1, whose rules it must follow. */
    public boolean isLevel1() {
        return featureLevel == 1;
    }

    public void setFeatureLevel(int level) {
        featureLevel = level;
    }

    /** Restarts the count, which level 1 computed differently, so that it agrees on replicas that replayed different parts of its log. */
    public void resetFencedDecisionCount() {
        fencedDecisionCount = 0;
    }

    public StateHash getStateHash() {
        return stateHash;
    }

    public KeyHasher getKeyHasher() {
        return keyHasher;
    }

    public long hashKey(long account, String key) {
        return hashKey(account, PackedKey.of(key));
    }

    public long hashKey(long account, PackedKey key) {
        return keyHasher.hashKey(account, key);
    }

    /** Returns the owner and log time of the entry that is being applied. */
    public Stamp getStamp() {
        return stamp;
    }

    public long getTimeMillis() {
        return stamp.timeMillis();
    }

    /** Starts a log entry, and returns whether it begins a new epoch. Neither time nor epoch ever decreases. */
    public boolean beginEntry(long timeMillis, int ownerSite, long epoch) {
        boolean newEpoch = epoch > stamp.epoch();
        stamp = new Stamp(
                newEpoch ? ownerSite : stamp.site(),
                Math.max(epoch, stamp.epoch()),
                Math.max(timeMillis, stamp.timeMillis()));
        stateHash.add(stamp.packOwner(), stamp.timeMillis());
        return newEpoch;
    }

    /** Returns whether a decision that began under {@code epoch} must be rejected. */
    public boolean isStale(long epoch) {
        return epoch != stamp.epoch();
    }

    /** Like {@link #isStale}, and counts a rejected decision. */
    public boolean fenceDecision(long epoch) {
        if (isStale(epoch)) {
            stateHash.add(epoch, ++fencedDecisionCount);
        }
        return isStale(epoch);
    }

    public long getFencedDecisionCount() {
        return fencedDecisionCount;
    }

    /** Answers {@code request} with the present stamp; see {@link StepRequest#createReply}. The result is valid until the next call. */
    public StepReply answerRequest(
            StepRequest request, long movedAmount, @Nullable Reason refusal, int payeeParticipantId) {
        return request.fillReply(workingReply, movedAmount, refusal, payeeParticipantId, stamp);
    }

    /** Starts a credit with the present time. The result is valid until the next call. */
    public Credit startCredit(long sequence, long keyHash) {
        return workingCredit.startCredit(sequence, keyHash, getTimeMillis());
    }

    public void sendMessage(int destinationShard, Message message) {
        messageBuffer.clear();
        MessageCodec.writeMessage(message, messageBuffer);
        sendEncodedMessage(destinationShard, message);
    }

    private void sendEncodedMessage(int destinationShard, Message message) {
        stateHash.add(destinationShard, messageBuffer);
        effects.accept(new Effect.SendMessage(destinationShard, messageBuffer, message));
    }

    /** Sends {@code message} from the control shard to every account shard. */
    public void broadcastMessage(Message message) {
        messageBuffer.clear();
        MessageCodec.writeMessage(message, messageBuffer);
        for (int shard = 0; shard < getSharding().shardCount(); shard++) {
            sendEncodedMessage(shard, message);
        }
    }

    public void writeTo(ByteWriter writer) {
        stamp.writeTo(writer, 0);
        writer.writeVarLong(fencedDecisionCount);
        writer.writeLong(stateHash.getValue());
    }

    public void restore(ByteReader reader) {
        stamp = Stamp.readFrom(reader, 0);
        fencedDecisionCount = reader.readVarLong();
        stateHash.setValue(reader.readLong());
    }

    public void restoreFeatureLevel(int level) {
        featureLevel = level;
    }
}
