package io.sagaledger.engine.capacity;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.message.Message;
import io.sagaledger.engine.message.QuotaId;
import io.sagaledger.engine.saga.SagaTable;
import io.sagaledger.ledger.Ledger;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Quotas;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.settings.ReplicatedSettings;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How far this account shard may raise a participant's usage without asking the control shard's {@link QuotaPools}. The allowances of
 * all shards never sum to more than the quota, so it is exact although no transfer passes through the control shard.
 */
public final class QuotaAllowances {
    /** How long an answer waits for its write to be resubmitted. It is also the {@code Retry-After} of a denial. */
    private static final long ANSWER_LIFETIME_MILLIS = 1_000;

    /** A forced recovery can lose a request. */
    private static final long REQUEST_TIMEOUT_MILLIS = 3_000;

    private enum Phase implements Coded {
        IDLE(0),
        REQUESTED(1),
        /** The write that asked has not used the grant yet. */
        GRANTED(2),
        DENIED(3);

        private static final CodeTable<Phase> CODES = CodeTable.of(Phase.class);

        private final int code;

        Phase(int code) {
            this.code = code;
        }

        @Override
        public int getCode() {
            return code;
        }
    }

    /** {@code phase} began at {@code sinceMillis}. After a denial, {@code deniedUsage} is the usage that was too high. */
    private record Allowance(QuotaId id, long maxUsage, Phase phase, long sinceMillis, long deniedUsage) {
        void writeTo(ByteWriter writer) {
            id.writeTo(writer);
            writer.writeVarLong(maxUsage);
            writer.writeCode(phase);
            writer.writeVarLong(sinceMillis);
            writer.writeVarLong(deniedUsage);
        }

        static Allowance readFrom(ByteReader reader) {
            return new Allowance(
                    QuotaId.readFrom(reader),
                    reader.readVarLong(),
                    reader.readCode(Phase.CODES),
                    reader.readVarLong(),
                    reader.readVarLong());
        }
    }

    private final MachineContext context;
    private final ReplicatedSettings settings;
    private final Ledger ledger;
    private final SagaTable sagas;
    private final Map<Long, Allowance> allowancesByKey = new TreeMap<>();

    public QuotaAllowances(MachineContext context, ReplicatedSettings settings, Ledger ledger, SagaTable sagas) {
        this.context = context;
        this.settings = settings;
        this.ledger = ledger;
        this.sagas = sagas;
    }

    /** Returns null if the participant may have one more of {@code resource}, and otherwise the result of the write. */
    public @Nullable ApplyResult checkQuota(int participantId, QuotaId.Resource resource) {
        Settings.Participant participant = settings.findParticipantWithQuotas(participantId);
        if (participant == null || resource.getLimit(participant.quotas()) == Quotas.UNLIMITED) {
            return null;
        }
        Allowance allowance = getAllowance(new QuotaId(participantId, resource, participant.quotasVersion()));
        long usage = getUsage(allowance.id());
        if (usage < allowance.maxUsage()) {
            if (allowance.phase() == Phase.GRANTED) {
                enterPhase(allowance.id(), allowance.maxUsage(), Phase.IDLE);
            }
            return null;
        }
        if (isInPhase(allowance, Phase.DENIED, ANSWER_LIFETIME_MILLIS) && usage >= allowance.deniedUsage()) {
            return new ApplyResult.Ready(new Response.Problem(
                    ErrorCode.QUOTA_EXCEEDED,
                    "participant=%s has reached quotas.%s=%d. The request had no effect."
                            .formatted(
                                    participant.name(),
                                    resource.name().toLowerCase(Locale.ROOT),
                                    resource.getLimit(participant.quotas()))));
        }
        if (!isInPhase(allowance, Phase.REQUESTED, REQUEST_TIMEOUT_MILLIS)) {
            enterPhase(allowance.id(), allowance.maxUsage(), Phase.REQUESTED);
            sendToPool(new Message.QuotaRequest(allowance.id()));
        }
        return new ApplyResult.Resubmit(true);
    }

    public void applyGrant(Message.QuotaGrant grant) {
        enterPhase(grant.id(), grant.maxUsage(), grant.maxUsage() == 0 ? Phase.DENIED : Phase.GRANTED);
    }

    /** Gives up the allowance, except for one unit of a new grant, which competing recalls could otherwise always take first. */
    public void applyRecall(Message.QuotaRecall recall) {
        Allowance allowance = getAllowance(recall.id());
        long usage = getUsage(recall.id());
        long keptUsage = isInPhase(allowance, Phase.GRANTED, ANSWER_LIFETIME_MILLIS)
                ? Math.min(allowance.maxUsage(), usage + 1)
                : 0;
        storeAllowance(new Allowance(
                recall.id(), keptUsage, allowance.phase(), allowance.sinceMillis(), allowance.deniedUsage()));
        sendToPool(new Message.QuotaReturn(recall.id(), recall.round(), Math.max(usage, keptUsage)));
    }

    /** Discards all allowances, because lost entries may have returned them. */
    public void discardAllowances() {
        allowancesByKey.clear();
    }

    private Allowance getAllowance(QuotaId id) {
        Allowance allowance = allowancesByKey.get(id.getKey());
        return allowance != null && allowance.id().equals(id) ? allowance : new Allowance(id, 0, Phase.IDLE, 0, 0);
    }

    private long getUsage(QuotaId id) {
        return id.resource() == QuotaId.Resource.ACCOUNTS
                ? ledger.getAccountCount(id.participantId())
                : sagas.getSagaCounts().get(id.participantId());
    }

    private boolean isInPhase(Allowance allowance, Phase phase, long lifetimeMillis) {
        return allowance.phase() == phase && context.getTimeMillis() < allowance.sinceMillis() + lifetimeMillis;
    }

    private void enterPhase(QuotaId id, long maxUsage, Phase phase) {
        storeAllowance(new Allowance(id, maxUsage, phase, context.getTimeMillis(), getUsage(id)));
    }

    private void storeAllowance(Allowance allowance) {
        allowancesByKey.put(allowance.id().getKey(), allowance);
        context.getStateHash().add(allowance.maxUsage(), allowance.phase().getCode());
    }

    private void sendToPool(Message message) {
        context.sendMessage(context.getSharding().getControlShard(), message);
    }

    public void writeTo(ByteWriter writer) {
        writer.writeList(allowancesByKey.values(), Allowance::writeTo);
    }

    public void restore(ByteReader reader) {
        reader.readList(Allowance::readFrom)
                .forEach(allowance -> allowancesByKey.put(allowance.id().getKey(), allowance));
    }
}
