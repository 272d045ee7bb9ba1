package io.sagaledger.engine.capacity;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.message.Message;
import io.sagaledger.engine.state.MachineContext;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.model.Quotas;
import io.sagaledger.model.Settings;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The control shard's record of the {@link QuotaAllowances} of each quota. When they reach the quota, or are unknown, it recalls all of
 * them, and denies a request only if the shards' actual usage leaves nothing.
 */
public final class QuotaPools {
    /** A forced recovery can lose a part of a recall. */
    private static final long RECALL_TIMEOUT_MILLIS = 5_000;

    private final MachineState state;
    private final MachineContext context;
    private final Map<Integer, Pool> poolsByKey = new TreeMap<>();

    private static final class Pool {
        final QuotaId id;

        /** By shard, the most that it uses or may use. Valid once a recall has ended. */
        final long[] maxUsages;

        BitSet waitingShards = new BitSet();

        /** The shards that have yet to answer the recall that began at {@code recallMillis}. */
        BitSet recalledShards = new BitSet();

        long recallMillis;

        /** Identifies the latest recall; 0 before the first. */
        long recallCount;

        Pool(QuotaId id, long[] maxUsages) {
            this.id = id;
            this.maxUsages = maxUsages;
        }

        void writeTo(ByteWriter writer) {
            id.writeTo(writer);
            writer.writeVarLongs(maxUsages);
            writer.writeBytes(waitingShards.toByteArray());
            writer.writeBytes(recalledShards.toByteArray());
            writer.writeVarLong(recallMillis);
            writer.writeVarLong(recallCount);
        }

        static Pool readFrom(ByteReader reader) {
            Pool pool = new Pool(QuotaId.readFrom(reader), reader.readVarLongs());
            pool.waitingShards = BitSet.valueOf(reader.readBytes());
            pool.recalledShards = BitSet.valueOf(reader.readBytes());
            pool.recallMillis = reader.readVarLong();
            pool.recallCount = reader.readVarLong();
            return pool;
        }
    }

    public QuotaPools(MachineState state) {
        this.state = state;
        this.context = state.context;
    }

    public void applyRequest(int sourceShard, Message.QuotaRequest request) {
        Pool pool = findCurrentPool(request.id());
        if (pool == null) {
            return;
        }
        pool.waitingShards.set(sourceShard);
        boolean recalling = !pool.recalledShards.isEmpty();
        if (!recalling && pool.recallCount > 0) {
            grantWaitingShards(pool);
        }
        if (recalling
                ? context.getTimeMillis() > pool.recallMillis + RECALL_TIMEOUT_MILLIS
                : !pool.waitingShards.isEmpty()) {
            pool.recallMillis = context.getTimeMillis();
            pool.recalledShards.set(0, pool.maxUsages.length);
            context.broadcastMessage(new Message.QuotaRecall(pool.id, ++pool.recallCount));
        }
    }

    public void applyReturn(int sourceShard, Message.QuotaReturn returned) {
        Pool pool = findCurrentPool(returned.id());
        if (pool == null || returned.round() != pool.recallCount) {
            return;
        }
        pool.maxUsages[sourceShard] = returned.maxUsage();
        pool.recalledShards.clear(sourceShard);
        if (pool.recalledShards.isEmpty()) {
            grantWaitingShards(pool);
            pool.waitingShards.stream()
                    .forEach(shard -> context.sendMessage(shard, new Message.QuotaGrant(pool.id, 0)));
            pool.waitingShards.clear();
        }
    }

    /** Returns null if the quota has changed. The shard then gets that change, and asks again. */
    private @Nullable Pool findCurrentPool(QuotaId id) {
        Settings.Participant participant = state.settings.findParticipantWithQuotas(id.participantId());
        if (participant == null || participant.quotasVersion() != id.version()) {
            return null;
        }
        return poolsByKey.compute(
                id.getKey(),
                (_, pool) -> pool != null && pool.id.equals(id)
                        ? pool
                        : new Pool(id, new long[context.getSharding().shardCount()]));
    }

    private void grantWaitingShards(Pool pool) {
        Quotas quotas = Objects.requireNonNull(state.settings.findParticipantWithQuotas(pool.id.participantId()))
                .quotas();
        long freeCount = pool.id.resource().getLimit(quotas)
                - Arrays.stream(pool.maxUsages).sum();
        for (int shard = pool.waitingShards.nextSetBit(0);
                shard >= 0 && freeCount > 0;
                shard = pool.waitingShards.nextSetBit(shard + 1)) {
            // A shard that keeps asking doubles its allowance, so one that has all of the usage needs few round trips.
            long grantedCount = Math.max(
                    1, Math.clamp(pool.maxUsages[shard], freeCount / 2 / pool.maxUsages.length, freeCount / 2));
            freeCount -= grantedCount;
            pool.maxUsages[shard] += grantedCount;
            pool.waitingShards.clear(shard);
            context.sendMessage(shard, new Message.QuotaGrant(pool.id, pool.maxUsages[shard]));
        }
    }

    public void writeTo(ByteWriter writer) {
        writer.writeList(poolsByKey.values(), Pool::writeTo);
    }

    public void restore(ByteReader reader) {
        reader.readList(Pool::readFrom).forEach(pool -> poolsByKey.put(pool.id.getKey(), pool));
    }
}
