package io.sagaledger.engine.capacity;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;
import io.sagaledger.engine.context.LevelRules;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.group.GroupTable;
import io.sagaledger.engine.message.Message;
import io.sagaledger.engine.message.QuotaId;
import io.sagaledger.engine.saga.SagaUsage;
import io.sagaledger.engine.table.AliasTable;
import io.sagaledger.ledger.Ledger;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Quotas;
import io.sagaledger.model.Request;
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
 *
 * <p>All legs of a group count on its coordinator until the group has ended, because another shard cannot wait for a grant.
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

    private static final class Allowance {
        final QuotaId id;
        final QuotaBacklog backlog = new QuotaBacklog();
        long maxUsage;
        Phase phase = Phase.IDLE;
        long phaseStartMillis;
        /** In the phase {@code DENIED}, the usage that was too high. */
        long deniedUsage;
        /** The units that the latest request needs. */
        int requestedCount = 1;
        /** The usage that the latest denied group would have reached. Single writes continue meanwhile, so this is no phase. */
        long deniedGroupUsage;

        long groupDenialEndMillis;

        /** Whether a write was admitted since the latest request. It may be the one that asked, so a denial proves no excess. */
        boolean isRequestObsolete;

        Allowance(QuotaId id) {
            this.id = id;
        }

        void writeTo(ByteWriter writer, LevelRules rules) {
            id.writeTo(writer);
            writer.writeVarLong(maxUsage);
            writer.writeCode(phase);
            writer.writeVarLong(phaseStartMillis);
            writer.writeVarLong(deniedUsage);
            if (rules.requestsQuotaCounts()) {
                writer.writeVarLong(requestedCount);
                writer.writeVarLong(deniedGroupUsage);
                writer.writeVarLong(groupDenialEndMillis);
            }
            if (rules.deniesQuotasExactly()) {
                writer.writeBoolean(isRequestObsolete);
                backlog.writeTo(writer);
            }
        }

        static Allowance readFrom(ByteReader reader, LevelRules rules) {
            Allowance allowance = new Allowance(QuotaId.readFrom(reader));
            allowance.maxUsage = reader.readVarLong();
            allowance.phase = reader.readCode(Phase.CODES);
            allowance.phaseStartMillis = reader.readVarLong();
            allowance.deniedUsage = reader.readVarLong();
            if (rules.requestsQuotaCounts()) {
                allowance.requestedCount = reader.readVarInt();
                allowance.deniedGroupUsage = reader.readVarLong();
                allowance.groupDenialEndMillis = reader.readVarLong();
            }
            if (rules.deniesQuotasExactly()) {
                allowance.isRequestObsolete = reader.readBoolean();
                allowance.backlog.restore(reader);
            }
            return allowance;
        }
    }

    private final MachineContext context;
    private final ReplicatedSettings settings;
    private final Ledger ledger;
    private final SagaUsage sagaUsage;
    private final GroupTable groups;
    private final AliasTable aliases;
    private final Map<Long, Allowance> allowancesByKey = new TreeMap<>();

    public QuotaAllowances(
            MachineContext context,
            ReplicatedSettings settings,
            Ledger ledger,
            SagaUsage sagaUsage,
            GroupTable groups,
            AliasTable aliases) {
        this.context = context;
        this.settings = settings;
        this.ledger = ledger;
        this.sagaUsage = sagaUsage;
        this.groups = groups;
        this.aliases = aliases;
    }

    /** Returns null if the participant may have {@code count} more of {@code resource}, and otherwise the result of the write. */
    public @Nullable ApplyResult checkQuota(int participantId, QuotaId.Resource resource, int count) {
        Settings.Participant participant = settings.findParticipantWithQuotas(participantId);
        if (participant == null || resource.getLimit(participant.quotas()) == Quotas.UNLIMITED) {
            return null;
        }
        Allowance allowance = getAllowance(new QuotaId(participantId, resource, participant.quotasVersion()));
        long usage = getUsage(allowance.id);
        if (usage + count <= allowance.maxUsage) {
            allowance.isRequestObsolete = context.getRules().deniesQuotasExactly();
            if (allowance.phase == Phase.GRANTED && count >= allowance.requestedCount) {
                enterPhase(allowance, Phase.IDLE);
            }
            return null;
        }
        long limit = resource.getLimit(participant.quotas());
        if ((isInPhase(allowance, Phase.DENIED, ANSWER_LIFETIME_MILLIS) && usage >= allowance.deniedUsage)
                || (count > 1 && (count > limit || isGroupDenied(allowance, usage + count)))) {
            return new ApplyResult.Ready(new Response.Problem(
                    ErrorCode.QUOTA_EXCEEDED,
                    "participant=%s %s quotas.%s=%d. The request had no effect."
                            .formatted(
                                    participant.name(),
                                    count == 1 ? "has reached" : "cannot add " + count + " legs within",
                                    resource.name().toLowerCase(Locale.ROOT),
                                    limit)));
        }
        if (!isInPhase(allowance, Phase.REQUESTED, REQUEST_TIMEOUT_MILLIS)) {
            // An answer does not name its request, so a repeated request has the same count.
            if (allowance.phase != Phase.REQUESTED) {
                allowance.requestedCount = count;
                allowance.isRequestObsolete = false;
            }
            enterPhase(allowance, Phase.REQUESTED);
            sendToPool(new Message.QuotaRequest(allowance.id, allowance.requestedCount));
        }
        return new ApplyResult.Resubmit(true);
    }

    /** Like {@link #checkQuota} for open sagas, and records whether {@code write} waits. */
    public @Nullable ApplyResult checkSagaQuota(int participantId, int count, Request.KeyedWrite write) {
        ApplyResult result = checkQuota(participantId, QuotaId.Resource.OPEN_SAGAS, count);
        Settings.Participant participant = settings.findParticipantWithQuotas(participantId);
        if (participant != null && context.getRules().deniesQuotasExactly()) {
            QuotaBacklog backlog = getAllowance(
                            new QuotaId(participantId, QuotaId.Resource.OPEN_SAGAS, participant.quotasVersion()))
                    .backlog;
            if (!(result instanceof ApplyResult.Resubmit)) {
                backlog.removeWrite(write);
            } else if (!backlog.tryAddWrite(write, count, context.getTimeMillis())) {
                return new ApplyResult.Ready(new Response.Problem(
                        ErrorCode.OVERLOADED,
                        "Other writes of participant=%s keep taking quotas.open_sagas. The request had no effect."
                                .formatted(participant.name())));
            }
        }
        return result;
    }

    private boolean isGroupDenied(Allowance allowance, long requiredUsage) {
        return context.getTimeMillis() < allowance.groupDenialEndMillis && requiredUsage >= allowance.deniedGroupUsage;
    }

    public void applyGrant(Message.QuotaGrant grant) {
        Allowance allowance = getAllowance(grant.id());
        allowance.maxUsage = grant.maxUsage();
        if (grant.maxUsage() > 0) {
            enterPhase(allowance, Phase.GRANTED);
        } else if (allowance.isRequestObsolete) {
            enterPhase(allowance, Phase.IDLE);
        } else if (allowance.requestedCount == 1) {
            enterPhase(allowance, Phase.DENIED);
        } else {
            allowance.deniedGroupUsage = getUsage(allowance.id) + allowance.requestedCount;
            allowance.groupDenialEndMillis = context.getTimeMillis() + ANSWER_LIFETIME_MILLIS;
            enterPhase(allowance, Phase.IDLE);
        }
    }

    /** Gives up the allowance, except for the requested units of a new grant, which competing recalls could otherwise always take first. */
    public void applyRecall(Message.QuotaRecall recall) {
        Allowance allowance = getAllowance(recall.id());
        long usage = getUsage(recall.id());
        if (allowance.maxUsage > 0 && context.getRules().deniesQuotasExactly()) {
            sendToPool(new Message.QuotaActivity(recall.id(), recall.round()));
        }
        allowance.maxUsage = isInPhase(allowance, Phase.GRANTED, ANSWER_LIFETIME_MILLIS)
                ? Math.min(allowance.maxUsage, usage + allowance.requestedCount)
                : 0;
        storeAllowance(allowance);
        long demand = usage + allowance.backlog.applyRecall(allowance.requestedCount, context.getTimeMillis());
        sendToPool(new Message.QuotaReturn(recall.id(), recall.round(), Math.max(demand, allowance.maxUsage)));
    }

    /** Discards all allowances, because lost entries may have returned them. */
    public void discardAllowances() {
        allowancesByKey.clear();
    }

    private Allowance getAllowance(QuotaId id) {
        Allowance allowance = allowancesByKey.get(id.getKey());
        return allowance != null && allowance.id.equals(id) ? allowance : new Allowance(id);
    }

    private long getUsage(QuotaId id) {
        int participantId = id.participantId();
        return switch (id.resource()) {
            case ACCOUNTS -> ledger.getAccountCount(participantId);
            case ALIASES -> aliases.getCounts().get(participantId);
            case OPEN_SAGAS ->
                sagaUsage.getSagaCounts().get(participantId)
                        - sagaUsage.getLegCounts().get(participantId)
                        + groups.getCoordinatedLegCounts().get(participantId);
        };
    }

    private boolean isInPhase(Allowance allowance, Phase phase, long lifetimeMillis) {
        return allowance.phase == phase && context.getTimeMillis() < allowance.phaseStartMillis + lifetimeMillis;
    }

    private void enterPhase(Allowance allowance, Phase phase) {
        allowance.phase = phase;
        allowance.phaseStartMillis = context.getTimeMillis();
        allowance.deniedUsage = getUsage(allowance.id);
        storeAllowance(allowance);
    }

    private void storeAllowance(Allowance allowance) {
        allowancesByKey.put(allowance.id.getKey(), allowance);
        context.getStateHash().add(allowance.maxUsage, allowance.phase.getCode());
    }

    private void sendToPool(Message message) {
        context.sendMessage(context.getSharding().getControlShard(), message);
    }

    public void writeTo(ByteWriter writer) {
        writer.writeList(
                allowancesByKey.values(), (allowance, target) -> allowance.writeTo(target, context.getRules()));
    }

    public void restore(ByteReader reader) {
        reader.readList(source -> Allowance.readFrom(source, context.getRules()))
                .forEach(allowance -> allowancesByKey.put(allowance.id.getKey(), allowance));
    }
}
