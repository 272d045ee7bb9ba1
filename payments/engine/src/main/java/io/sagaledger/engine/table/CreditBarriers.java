package io.sagaledger.engine.table;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.message.Message;
import io.sagaledger.model.AliasHash;
import java.util.Arrays;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/**
 * Orders closures, changes of aliases and settings after the irrevocable credits that precede them. A shard numbers its barriers, sends each to all account
 * shards, and puts the latest number in its attestations. A barrier and its reply share the FIFO channels with the credits. So once every
 * shard has replied, the barrier is <em>complete</em>:
 *
 * <ul>
 *   <li>No credit with a lower number, for an account in the barrier's buckets, is in a channel or can still be sent.
 *   <li>Every credit that this shard sent before the barrier is applied.
 * </ul>
 */
public final class CreditBarriers {
    /** A barrier costs two messages per shard, so the closures of this interval share one. */
    private static final long MIN_INTERVAL_MILLIS = 500;

    /** The minimum for a peer whose barriers may be lost, until its next reply. */
    private static final long UNKNOWN_MINIMUM = Long.MAX_VALUE;

    private final MachineContext context;
    private final LongSupplier lastSagaSequence;

    /** The least barrier number of a valid attestation. */
    private final BucketMinimums minimumNumbers;

    /** The same for aliases, whose stale attestation has no fallback. It equals {@link #minimumNumbers} below level 6. */
    private final BucketMinimums minimumAliasNumbers;

    /** The least sequence of a saga that started after the last barrier. A saga does not store its attestation. */
    private final BucketMinimums minimumSequences;

    private final Fences fences = new Fences();
    private final ChangedAliases changedAliases;

    /** By shard, the latest barrier of this shard that it has answered. */
    private final long[] repliedNumbers;

    /** The minimum of {@link #repliedNumbers}. */
    private long completeNumber;

    /** The number of shards whose latest reply is {@link #completeNumber}. */
    private long laggingShardCount;

    private long barrierNumber;
    private long lastBarrierMillis;

    /** The buckets of the fences that need the next barrier. */
    private long unsentBucketMask;

    /** The fingerprints of the fenced aliases that need the next barrier. */
    private final SortedSet<Integer> unsentAliases = new TreeSet<>();

    /** The barrier that must be complete before this shard confirms its settings, or 0. */
    private long flushNumber;

    public CreditBarriers(MachineContext context, LongSupplier lastSagaSequence) {
        this.context = context;
        this.lastSagaSequence = lastSagaSequence;
        int shardCount = context.getSharding().shardCount();
        minimumNumbers = new BucketMinimums(shardCount);
        minimumSequences = new BucketMinimums(shardCount);
        minimumAliasNumbers = new BucketMinimums(shardCount);
        changedAliases = new ChangedAliases(List.of(minimumNumbers, minimumAliasNumbers), shardCount);
        repliedNumbers = new long[shardCount];
        laggingShardCount = shardCount;
    }

    /** Returns the number that this shard puts in its attestations. */
    public long getBarrierNumber() {
        return barrierNumber;
    }

    /** Returns whether this shard must not attest the account or alias {@code shardKey}, because its change waits for a barrier. */
    public boolean isFenced(long shardKey) {
        return fences.containsKey(shardKey);
    }

    /** Returns whether an attestation of {@code payee} with {@code attestedNumber} permits an irrevocable credit. */
    public boolean isCurrent(int payeeShard, long payee, long attestedNumber) {
        return minimumNumbers.isReached(payeeShard, payee, attestedNumber);
    }

    /** Returns whether an attestation of {@code alias} with {@code attestedNumber} may start a transfer. */
    public boolean isCurrent(int aliasShard, AliasHash alias, long attestedNumber) {
        return minimumAliasNumbers.isReached(aliasShard, alias.getShardKey(), attestedNumber)
                && !changedAliases.hasChanged(aliasShard, alias.getShardKey(), attestedNumber);
    }

    /** Returns whether an attestation of {@code payee} that was valid at the start of the saga {@code sagaSequence} still is. */
    public boolean isUnchangedSince(int payeeShard, long payee, long sagaSequence) {
        return minimumSequences.isReached(payeeShard, payee, sagaSequence);
    }

    /**
     * Fences {@code shardKey}, which is that of an account or an alias. Returns whether no shard accepts its attestations, and no credit that
     * used one is in transit. The caller must then make its change in the same command, because that ends the fence. Otherwise it calls
     * again in a later entry.
     */
    public boolean tryEndAttestations(long shardKey) {
        if (!context.getRules().sendsIrrevocableCredits()) {
            return true;
        }
        long requiredNumber = fences.renewFence(shardKey, barrierNumber + 1, context.getTimeMillis());
        context.getStateHash().add(shardKey, requiredNumber);
        if (requiredNumber > barrierNumber) {
            if (AliasHash.isShardKey(shardKey) && unsentAliases.size() < ChangedAliases.MAX_COUNT_PER_BARRIER) {
                unsentAliases.add(BucketMinimums.getFingerprint(shardKey));
            } else {
                unsentBucketMask |= BucketMinimums.getBucketMask(shardKey);
            }
            if (context.getTimeMillis() - lastBarrierMillis >= MIN_INTERVAL_MILLIS || repliedNumbers.length == 1) {
                sendBarrier();
            }
        }
        if (completeNumber < requiredNumber) {
            return false;
        }
        fences.removeFence(shardKey);
        return true;
    }

    public void removeExpiredFences() {
        fences.removeExpiredFences(context.getTimeMillis());
    }

    /** Makes {@link #isFlushing} true until the credits that this shard has sent are applied. The flushes of one round trip share a barrier. */
    public void startFlush() {
        if (context.getRules().sendsIrrevocableCredits()) {
            flushNumber = barrierNumber + 1;
            continueFlush();
        }
    }

    public boolean isFlushing() {
        return completeNumber < flushNumber;
    }

    private void continueFlush() {
        if (flushNumber > barrierNumber && completeNumber == barrierNumber) {
            sendBarrier();
        }
    }

    private void sendBarrier() {
        var barrier = new Message.Barrier(++barrierNumber, unsentBucketMask, List.copyOf(unsentAliases));
        if (unsentBucketMask != 0 || !unsentAliases.isEmpty()) {
            lastBarrierMillis = context.getTimeMillis();
        }
        unsentBucketMask = 0;
        unsentAliases.clear();
        for (int shard = 0; shard < repliedNumbers.length; shard++) {
            if (shard != context.getShard()) {
                context.sendMessage(shard, barrier);
            }
        }
        // A hold uses an attestation for a payee of its own shard too.
        raiseMinimums(context.getShard(), barrier);
        recordReply(context.getShard(), barrierNumber);
    }

    public void applyBarrier(int sourceShard, Message.Barrier barrier) {
        raiseMinimums(sourceShard, barrier);
        context.sendMessage(sourceShard, new Message.BarrierReply(barrier.number(), barrierNumber));
    }

    private void raiseMinimums(int payeeShard, Message.Barrier barrier) {
        minimumNumbers.raiseMinimums(payeeShard, barrier.number(), barrier.bucketMask());
        minimumSequences.raiseMinimums(payeeShard, lastSagaSequence.getAsLong() + 1, barrier.bucketMask());
        // The mask has an alias only if the list is full. The barrier of a reset needs no exception, because both
        // shards apply that reset.
        if (!context.getRules().separatesAliasBuckets()
                || barrier.aliasFingerprints().size() == ChangedAliases.MAX_COUNT_PER_BARRIER) {
            minimumAliasNumbers.raiseMinimums(payeeShard, barrier.number(), barrier.bucketMask());
        }
        changedAliases.applyBarrier(payeeShard, barrier);
        context.getStateHash()
                .add(
                        barrier.number(),
                        barrier.bucketMask() + barrier.aliasFingerprints().hashCode());
    }

    public void applyReply(int sourceShard, Message.BarrierReply reply) {
        if (minimumNumbers.getGreatestMinimum(sourceShard) == UNKNOWN_MINIMUM) {
            minimumNumbers.setMinimums(sourceShard, reply.senderNumber());
            minimumAliasNumbers.setMinimums(sourceShard, reply.senderNumber());
        }
        recordReply(sourceShard, reply.answeredNumber());
        continueFlush();
    }

    private void recordReply(int shard, long answeredNumber) {
        long previousNumber = repliedNumbers[shard];
        repliedNumbers[shard] = answeredNumber;
        if (previousNumber == completeNumber && answeredNumber > previousNumber && --laggingShardCount == 0) {
            updateCompleteNumber();
        }
        context.getStateHash().add(shard, answeredNumber);
    }

    private void updateCompleteNumber() {
        completeNumber = Arrays.stream(repliedNumbers).min().orElseThrow();
        laggingShardCount = Arrays.stream(repliedNumbers)
                .filter(number -> number == completeNumber)
                .count();
    }

    /** Invalidates the attestations of the open sagas, because a new generation of {@code peerShard} can have lost their payees. */
    public void applyResumption(int peerShard) {
        if (context.getRules().sendsIrrevocableCredits()) {
            minimumSequences.setMinimums(peerShard, lastSagaSequence.getAsLong() + 1);
        }
    }

    /**
     * Repeats the barriers that {@code peerShard} may have lost. This shard may have lost the peer's, or know numbers that the peer has lost
     * and will issue again, so the reply replaces its minimums.
     */
    public void applyChannelReset(int peerShard) {
        if (context.getRules().sendsIrrevocableCredits()) {
            applyResumption(peerShard);
            minimumNumbers.setMinimums(peerShard, UNKNOWN_MINIMUM);
            minimumAliasNumbers.setMinimums(peerShard, UNKNOWN_MINIMUM);
            changedAliases.clearShard(peerShard);
            context.sendMessage(peerShard, new Message.Barrier(barrierNumber, BucketMinimums.ALL_BUCKETS, List.of()));
        }
    }

    public void writeTo(ByteWriter writer) {
        if (context.getRules().sendsIrrevocableCredits()) {
            writer.writeVarLong(barrierNumber);
            writer.writeVarLong(lastBarrierMillis);
            writer.writeLong(unsentBucketMask);
            writer.writeVarLong(flushNumber);
            Arrays.stream(repliedNumbers).forEach(writer::writeVarLong);
            fences.writeTo(writer);
            minimumNumbers.writeTo(writer);
            minimumSequences.writeTo(writer);
            changedAliases.writeTo(writer);
            writer.writeList(unsentAliases, (fingerprint, target) -> target.writeInt(fingerprint));
            if (context.getRules().separatesAliasBuckets()) {
                minimumAliasNumbers.writeTo(writer);
            }
        }
    }

    public void restore(ByteReader reader) {
        if (context.getRules().sendsIrrevocableCredits()) {
            barrierNumber = reader.readVarLong();
            lastBarrierMillis = reader.readVarLong();
            unsentBucketMask = reader.readLong();
            flushNumber = reader.readVarLong();
            Arrays.setAll(repliedNumbers, _ -> reader.readVarLong());
            updateCompleteNumber();
            fences.restore(reader);
            minimumNumbers.restore(reader);
            minimumSequences.restore(reader);
            changedAliases.restore(reader);
            unsentAliases.addAll(reader.readList(ByteReader::readInt));
            if (context.getRules().separatesAliasBuckets()) {
                minimumAliasNumbers.restore(reader);
            } else {
                minimumAliasNumbers.copyFrom(minimumNumbers);
            }
        }
    }
}
