package io.sagaledger.engine.handler;

import io.sagaledger.engine.state.MachineState;
import io.sagaledger.engine.table.AliasTable;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.alias.UpdateAlias;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.model.operation.settings.PutAvailability;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Principal;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Executes the write of a {@link FencedWrite} if its alias or setting has the expected version. An account's update has its own condition.
 *
 * @param executor authorizes and executes the write
 */
record UpdateConditions(MachineState state, BiFunction<Caller, Request, ApplyResult> executor) {
    ApplyResult executeWrite(Caller caller, FencedWrite fenced) {
        Long expectedVersion = fenced.expectedVersion();
        if (expectedVersion == null) {
            return executor.apply(caller, fenced.write());
        }
        Response.Problem problem = fenced.write() instanceof Request.ForAlias change
                ? checkAlias(caller.principal(), change, expectedVersion)
                : checkSetting(caller.principal(), fenced.write(), expectedVersion);
        if (problem != null) {
            return new ApplyResult.Ready(problem);
        }
        ApplyResult result = executor.apply(caller, fenced.write());
        if (fenced.write() instanceof UpdateAlias move
                && result instanceof ApplyResult.Ready(Response.Alias alias)
                && alias.version() == expectedVersion) {
            // A move to the present account must also end the delayed moves that expect this version.
            state.aliases.putAlias(move.alias(), move.account(), move.participantId());
            return new ApplyResult.Ready(new AliasOperations(state).describeAlias(move.alias()));
        }
        return result;
    }

    /** The write itself refuses a missing alias and another participant's. */
    private Response.@Nullable Problem checkAlias(Principal principal, Request.ForAlias change, long expectedVersion) {
        AliasTable.Entry alias = state.aliases.findAlias(change.alias());
        return alias == null || !principal.canAccess(alias.participantId()) || alias.version() == expectedVersion
                ? null
                : new Response.Problem(
                        ErrorCode.PRECONDITION_FAILED,
                        "the alias has version=%d, expected %d".formatted(alias.version(), expectedVersion));
    }

    private boolean mayChange(Principal principal, Request.Fenceable write) {
        return principal.isOperator()
                || (write instanceof PutAvailability put
                        && Authorizer.checkParticipant(state.settings.getSettings(), principal, put.name()) == null);
    }

    private Response.@Nullable Problem checkSetting(
            Principal principal, Request.Fenceable write, long expectedVersion) {
        long changeVersion = state.recentUpdates.getSettingsVersion(write);
        long settingsVersion = state.settings.getSettings().version();
        return !mayChange(principal, write) || (changeVersion <= expectedVersion && expectedVersion <= settingsVersion)
                ? null
                : new Response.Problem(
                        ErrorCode.PRECONDITION_FAILED,
                        "the setting was last changed at version=%d and the settings have version=%d, expected a version between those but got %d"
                                .formatted(changeVersion, settingsVersion, expectedVersion));
    }
}
