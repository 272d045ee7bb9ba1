package io.sagaledger.engine.capacity;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.context.LevelRules;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.message.Message;
import io.sagaledger.engine.message.QuotaId;
import io.sagaledger.model.Quotas;
import io.sagaledger.model.Settings;
import io.sagaledger.settings.ReplicatedSettings;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The control shard's record of the {@link QuotaAllowances} of each quota. When they reach the quota, or are unknown, it recalls all of
 * them, and denies a request only if the shards' actual usage leaves nothing. The shards report at different times, so a recall can count
 * both a saga and its successor. A denial therefore takes a recall that began after the request, and in which no shard had an allowance:
 * usage then only falls, so it was at least the sum of the reports when that recall began. A report includes the overdue writes of the
 * shard's {@link QuotaBacklog}, so a lasting demand beyond the quota is denied even if its sagas end at once.
 */
public final class QuotaPools {
    /** A forced recovery can lose a part of a recall. */
    private static final long RECALL_TIMEOUT_MILLIS = 5_000;

    private final ReplicatedSettings settings;
    private final MachineContext context;
    private final Map<Long, Pool> poolsByKey = new TreeMap<>();

    private static final class Pool {
        final QuotaId id;

        /** By shard, the most that it uses or may use. Valid once a recall has ended. */
        final long[] maxUsages;

        BitSet waitingShards = new BitSet();
        /** By shard, the least that its latest request needs. */
        long[] requestedCounts;

        /** The waiting shards for which the previous recall left nothing. They are served first. */
        BitSet deferredShards = new BitSet();

        /** The shards that have yet to answer the recall that began at {@code recallMillis}. */
        BitSet recalledShards = new BitSet();

        long recallMillis;

        /** Identifies the latest recall; 0 before the first. */
        long recallCount;

        /** Whether a shard may have raised its usage since the latest recall began. */
        boolean isUsageRising;

        Pool(QuotaId id, long[] maxUsages) {
            this.id = id;
            this.maxUsages = maxUsages;
            requestedCounts = new long[maxUsages.length];
            Arrays.fill(requestedCounts, 1);
        }

        void writeTo(ByteWriter writer, LevelRules rules) {
            id.writeTo(writer);
            writer.writeVarLongs(maxUsages);
            writer.writeBytes(waitingShards.toByteArray());
            writer.writeBytes(recalledShards.toByteArray());
            writer.writeVarLong(recallMillis);
            writer.writeVarLong(recallCount);
            if (rules.confirmsQuotaDenials()) {
                writer.writeBytes(deferredShards.toByteArray());
            }
            if (rules.requestsQuotaCounts()) {
                writer.writeVarLongs(requestedCounts);
            }
            if (rules.deniesQuotasExactly()) {
                writer.writeBoolean(isUsageRising);
            }
        }

        static Pool readFrom(ByteReader reader, LevelRules rules) {
            Pool pool = new Pool(QuotaId.readFrom(reader), reader.readVarLongs());
            pool.waitingShards = BitSet.valueOf(reader.readBytes());
            pool.recalledShards = BitSet.valueOf(reader.readBytes());
            pool.recallMillis = reader.readVarLong();
            pool.recallCount = reader.readVarLong();
            if (rules.confirmsQuotaDenials()) {
                pool.deferredShards = BitSet.valueOf(reader.readBytes());
            }
            if (rules.requestsQuotaCounts()) {
                pool.requestedCounts = reader.readVarLongs();
            }
            pool.isUsageRising = rules.deniesQuotasExactly() && reader.readBoolean();
            return pool;
        }
    }

    public QuotaPools(MachineContext context, ReplicatedSettings settings) {
        this.context = context;
        this.settings = settings;
    }

    public void applyRequest(int sourceShard, Message.QuotaRequest request) {
        Pool pool = findCurrentPool(request.id());
        if (pool == null) {
            return;
        }
        pool.waitingShards.set(sourceShard);
        pool.requestedCounts[sourceShard] = request.count();
        boolean recalling = !pool.recalledShards.isEmpty();
        if (!recalling && pool.recallCount > 0) {
            grantWaitingShards(pool);
        }
        if (recalling
                ? context.getTimeMillis() > pool.recallMillis + RECALL_TIMEOUT_MILLIS
                : !pool.waitingShards.isEmpty()) {
            startRecall(pool);
        }
    }

    /** Recalls all allowances, which lost entries may have raised, in a round above {@code lastSkippedRound}. */
    public void recallAllowances(long lastSkippedRound) {
        for (Pool pool : poolsByKey.values()) {
            pool.recallCount = Math.max(pool.recallCount, lastSkippedRound) + 1;
            // The channels are about to be suspended, so the next request finds this recall overdue and sends it.
            pool.recallMillis = 0;
            pool.recalledShards.set(0, pool.maxUsages.length);
        }
    }

    private void startRecall(Pool pool) {
        // A shard that has not answered the previous recall can still be using its allowance.
        pool.isUsageRising =
                !pool.recalledShards.isEmpty() && context.getRules().deniesQuotasExactly();
        pool.recallMillis = context.getTimeMillis();
        pool.recalledShards.set(0, pool.maxUsages.length);
        context.broadcastMessage(new Message.QuotaRecall(pool.id, ++pool.recallCount));
    }

    public void applyActivity(Message.QuotaActivity activity) {
        Pool pool = findCurrentPool(activity.id());
        if (pool != null
                && activity.round() == pool.recallCount
                && context.getRules().deniesQuotasExactly()) {
            pool.isUsageRising = true;
        }
    }

    public void applyReturn(int sourceShard, Message.QuotaReturn returned) {
        Pool pool = findCurrentPool(returned.id());
        if (pool == null || returned.round() != pool.recallCount) {
            return;
        }
        pool.maxUsages[sourceShard] = returned.maxUsage();
        pool.recalledShards.clear(sourceShard);
        if (!pool.recalledShards.isEmpty()) {
            return;
        }
        if (context.getRules().deniesQuotasExactly()) {
            endRecall(pool);
        } else {
            grantWaitingShards(pool);
            denyOrDeferWaitingShards(pool);
        }
    }

    private void endRecall(Pool pool) {
        long freeCount = getFreeCount(pool);
        int[] unservedShards = pool.deferredShards.stream()
                .filter(shard -> pool.requestedCounts[shard] > freeCount)
                .toArray();
        if (!pool.isUsageRising) {
            Arrays.stream(unservedShards).forEach(shard -> answerShard(pool, shard, 0));
        }
        // Grants to smaller requests would keep the usage rising, so that a larger one could never be denied.
        if (!pool.isUsageRising || unservedShards.length == 0) {
            grantWaitingShards(pool);
        }
        // Later requests stay behind the deferred ones, so each is answered after a bounded number of others.
        if (pool.deferredShards.isEmpty()) {
            pool.deferredShards.or(pool.waitingShards);
        }
        if (!pool.waitingShards.isEmpty()) {
            startRecall(pool);
        }
    }

    private void denyOrDeferWaitingShards(Pool pool) {
        for (int shard : pool.waitingShards.stream().toArray()) {
            if (pool.deferredShards.get(shard) || !context.getRules().confirmsQuotaDenials()) {
                answerShard(pool, shard, 0);
            } else {
                pool.deferredShards.set(shard);
            }
        }
        if (!pool.waitingShards.isEmpty()) {
            startRecall(pool);
        }
    }

    private void answerShard(Pool pool, int shard, long maxUsage) {
        pool.waitingShards.clear(shard);
        pool.deferredShards.clear(shard);
        context.sendMessage(shard, new Message.QuotaGrant(pool.id, maxUsage));
    }

    /** Returns null if the quota has changed. The shard then gets that change, and asks again. */
    private @Nullable Pool findCurrentPool(QuotaId id) {
        Settings.Participant participant = settings.findParticipantWithQuotas(id.participantId());
        if (participant == null || participant.quotasVersion() != id.version()) {
            return null;
        }
        return poolsByKey.compute(
                id.getKey(),
                (_, pool) -> pool != null && pool.id.equals(id)
                        ? pool
                        : new Pool(id, new long[context.getSharding().shardCount()]));
    }

    private long getFreeCount(Pool pool) {
        Quotas quotas = Objects.requireNonNull(settings.findParticipantWithQuotas(pool.id.participantId()))
                .quotas();
        return pool.id.resource().getLimit(quotas)
                - Arrays.stream(pool.maxUsages).sum();
    }

    private void grantWaitingShards(Pool pool) {
        long freeCount = getFreeCount(pool);
        long waitingCount = pool.waitingShards.stream()
                .mapToLong(shard -> pool.requestedCounts[shard])
                .sum();
        int[] shards = IntStream.concat(pool.deferredShards.stream(), pool.waitingShards.stream())
                .distinct()
                .toArray();
        for (int shard : shards) {
            long requestedCount = pool.requestedCounts[shard];
            if (requestedCount > freeCount) {
                continue;
            }
            waitingCount -= requestedCount;
            long reservedCount = context.getRules().confirmsQuotaDenials() ? waitingCount : 0;
            long maxGrantCount = Math.max(0, freeCount - reservedCount) / 2;
            // A shard that keeps asking doubles its allowance, so one that has all of the usage needs few round trips.
            long grantedCount = Math.max(
                    requestedCount,
                    Math.clamp(pool.maxUsages[shard], maxGrantCount / pool.maxUsages.length, maxGrantCount));
            freeCount -= grantedCount;
            pool.maxUsages[shard] += grantedCount;
            answerShard(pool, shard, pool.maxUsages[shard]);
        }
    }

    public void writeTo(ByteWriter writer) {
        writer.writeList(poolsByKey.values(), (pool, target) -> pool.writeTo(target, context.getRules()));
    }

    public void restore(ByteReader reader) {
        reader.readList(source -> Pool.readFrom(source, context.getRules()))
                .forEach(pool -> poolsByKey.put(pool.id.getKey(), pool));
    }
}
