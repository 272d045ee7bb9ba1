package io.sagaledger.engine.handler;

import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.message.QuotaId;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.engine.table.AliasTable;
import io.sagaledger.ledger.table.SlotTable;
import io.sagaledger.model.AliasAttestationRow;
import io.sagaledger.model.AliasHash;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.api.ShardListCall;
import io.sagaledger.model.operation.alias.CreateAlias;
import io.sagaledger.model.operation.alias.DeleteAlias;
import io.sagaledger.model.operation.alias.GetAlias;
import io.sagaledger.model.operation.alias.ListAliases;
import io.sagaledger.model.operation.alias.ResolveAlias;
import io.sagaledger.model.operation.alias.UpdateAlias;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Creates, moves, deletes, reads and attests aliases. A move or a deletion waits for a barrier, as a closure does. When it applies, no shard
 * accepts an earlier attestation, so it takes effect everywhere at once.
 */
record AliasOperations(MachineState state) {
    private static final ApplyResult NOT_FOUND =
            new ApplyResult.Ready(new Response.Problem(ErrorCode.ALIAS_NOT_FOUND, "no alias has this type and value"));
    private static final ApplyResult EXISTS = new ApplyResult.Ready(
            new Response.Problem(ErrorCode.ALIAS_EXISTS, "an alias with this type and value exists"));
    private static final ApplyResult NOT_HOLDER = new ApplyResult.Ready(new Response.Problem(
            ErrorCode.FORBIDDEN, "only the participant of an alias's account may change the alias"));

    ApplyResult createAlias(Caller caller, CreateAlias request) {
        Principal principal = caller.principal();
        if (!principal.canAccess(request.participantId())) {
            return NOT_HOLDER;
        }
        Response.Problem suspension = AccountCreationRules.checkStatus(state, principal, "aliases");
        if (suspension != null) {
            return new ApplyResult.Ready(suspension);
        }
        if (state.aliases.findAlias(request.alias()) != null) {
            return EXISTS;
        }
        Response.Problem problem = state.capacity.checkNewAlias(principal, request.participantId());
        ApplyResult refusal = problem == null ? checkQuota(request.participantId()) : new ApplyResult.Ready(problem);
        if (refusal != null) {
            return refusal;
        }
        state.capacity.recordAlias(principal);
        return new ApplyResult.Ready(
                describeAlias(state.aliases.putAlias(request.alias(), request.account(), request.participantId())));
    }

    ApplyResult updateAlias(Caller caller, UpdateAlias request) {
        AliasTable.Entry alias = state.aliases.findAlias(request.alias());
        if (alias == null) {
            return NOT_FOUND;
        }
        if (!caller.principal().canAccess(alias.participantId())
                || !caller.principal().canAccess(request.participantId())) {
            return NOT_HOLDER;
        }
        boolean keepsHolder = alias.participantId() == request.participantId();
        if (keepsHolder && alias.account() == request.account()) {
            return new ApplyResult.Ready(describeAlias(alias));
        }
        ApplyResult refusal = keepsHolder ? null : checkQuota(request.participantId());
        if (refusal != null) {
            return refusal;
        }
        if (!state.barriers.tryEndAttestations(request.alias().getShardKey())) {
            return new ApplyResult.Resubmit(true);
        }
        return new ApplyResult.Ready(
                describeAlias(state.aliases.putAlias(request.alias(), request.account(), request.participantId())));
    }

    ApplyResult deleteAlias(Caller caller, DeleteAlias request) {
        AliasTable.Entry alias = state.aliases.findAlias(request.alias());
        if (alias == null) {
            return NOT_FOUND;
        }
        if (!caller.principal().canAccess(alias.participantId())) {
            return NOT_HOLDER;
        }
        if (!state.barriers.tryEndAttestations(request.alias().getShardKey())) {
            return new ApplyResult.Resubmit(true);
        }
        state.aliases.removeAlias(request.alias());
        return new ApplyResult.Ready(describeAlias(request.alias()));
    }

    private @Nullable ApplyResult checkQuota(int participantId) {
        return state.quotaAllowances.checkQuota(participantId, QuotaId.Resource.ALIASES, 1);
    }

    ApplyResult getAlias(Caller caller, GetAlias request) {
        AliasTable.Entry alias = state.aliases.findAlias(request.alias());
        return alias == null ? NOT_FOUND : new ApplyResult.Ready(describeAlias(alias));
    }

    ApplyResult listAliases(Caller caller, ListAliases request) {
        return Authorizer.readForParticipant(
                state.settings.getSettings(), caller.principal(), request.participant(), participant -> {
                    List<Response.Alias> aliases = new ArrayList<>();
                    int nextSlot =
                            participant != null && state.aliases.getCounts().get(participant.id()) == 0
                                    ? SlotTable.NO_SLOT
                                    : state.aliases.scanAliases(
                                            participantId -> participant == null || participantId == participant.id(),
                                            request.firstSlot(),
                                            request.limit(),
                                            alias -> aliases.add(describeAlias(alias)));
                    return new Response.AliasPage(
                            aliases,
                            nextSlot == SlotTable.NO_SLOT
                                    ? 0
                                    : ShardListCall.encodeCursor(state.context.getShard(), nextSlot));
                });
    }

    /** Runs on any replica of the alias's shard, however far it lags. */
    ApplyResult attestAlias(Caller caller, ResolveAlias request) {
        ApplyResult.ReadyRow result = state.context.getRowResult();
        AliasAttestationRow.setAttestation(result.response(), createAttestation(request.alias()));
        return result;
    }

    private Response.AliasAttestation createAttestation(AliasHash hash) {
        AliasTable.Entry alias = state.aliases.findAlias(hash);
        if (alias == null) {
            return Response.AliasAttestation.NONE;
        }
        if (state.barriers.isFenced(hash.getShardKey())) {
            return Response.AliasAttestation.ofRetryOnly(alias.account(), alias.participantId());
        }
        MachineContext context = state.context;
        return new Response.AliasAttestation(
                alias.account(),
                alias.participantId(),
                alias.mayHaveMoved(state.getKeyCutoffMillis(), context.getTimeMillis()),
                context.getGeneration(context.getShard()),
                state.barriers.getBarrierNumber());
    }

    /** Returns the present state of an alias, which may be deleted. */
    Response.Alias describeAlias(AliasHash hash) {
        AliasTable.Entry alias = state.aliases.findAlias(hash);
        return alias == null ? new Response.Alias(hash, 0, null, 0) : describeAlias(alias);
    }

    private Response.Alias describeAlias(AliasTable.Entry alias) {
        Settings.Participant holder =
                state.settings.getSettings().participantsById().get(alias.participantId());
        return new Response.Alias(
                alias.hash(), alias.account(), holder == null ? null : holder.name(), alias.version());
    }
}
