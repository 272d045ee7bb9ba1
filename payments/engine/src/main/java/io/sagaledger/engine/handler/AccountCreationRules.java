package io.sagaledger.engine.handler;

import io.sagaledger.engine.state.MachineState;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.IdRange;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.replica.machine.Principal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks a new account against the settings: its caller's status, the id ranges and the currencies. */
final class AccountCreationRules {
    private AccountCreationRules() {}

    /** Returns why {@code request} may not create an account of the participant {@code ownerId}, or null. */
    static Response.@Nullable Problem findProblem(
            MachineState state, Principal principal, int ownerId, CreateAccount request) {
        if (state.settings.isSuspended(principal.participantId())) {
            return describeSuspension("accounts");
        }
        Settings settings = state.settings.getSettings();
        if (state.context.getRules().checksCurrencies() && !settings.isKnownCurrency(request.currency())) {
            return Problems.createUnknownCurrency(request.currency());
        }
        return settings.idRanges().isEmpty() ? null : checkId(settings, ownerId, request.account());
    }

    /** Returns why the status of {@code principal} forbids it to create one of {@code resources} other than accounts, or null. */
    static Response.@Nullable Problem checkStatus(MachineState state, Principal principal, String resources) {
        return state.context.getRules().refusesSuspendedCreations()
                        && state.settings.isSuspended(principal.participantId())
                ? describeSuspension(resources)
                : null;
    }

    private static Response.Problem describeSuspension(String resources) {
        return new Response.Problem(
                ErrorCode.FORBIDDEN, "the participant is suspended, and cannot create " + resources);
    }

    private static Response.@Nullable Problem checkId(Settings settings, int ownerId, long id) {
        Settings.Participant owner = settings.participantsById().get(ownerId);
        List<IdRange> ranges = owner == null ? List.of() : owner.controls().idRanges();
        if (ranges.isEmpty()) {
            return settings.findOverlappingRange(new IdRange(id, id), null) == null
                    ? null
                    : new Response.Problem(
                            ErrorCode.FORBIDDEN,
                            "account id=%d is in the account_id_ranges of another participant".formatted(id));
        }
        return ranges.stream().anyMatch(range -> range.containsId(id))
                ? null
                : new Response.Problem(
                        ErrorCode.FORBIDDEN,
                        "account id=%d is outside the participant's account_id_ranges, of which the first is %s"
                                .formatted(id, ranges.getFirst()));
    }
}
