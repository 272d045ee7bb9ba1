package io.sagaledger.engine.handler;

import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.history.EntryQuery;
import io.sagaledger.engine.history.HistoryAppender;
import io.sagaledger.engine.message.IssuanceClaim;
import io.sagaledger.engine.message.QuotaId;
import io.sagaledger.engine.reconciliation.DeferredAborts;
import io.sagaledger.engine.saga.SagaEngine;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.ledger.Account;
import io.sagaledger.ledger.Ledger;
import io.sagaledger.ledger.Money;
import io.sagaledger.model.AccountControls;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.AccountResponseRow;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.TimeRange;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.ShardListCall;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.account.GetAccountProfile;
import io.sagaledger.model.operation.account.ListAccounts;
import io.sagaledger.model.operation.account.ListEntries;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates, updates and reads accounts. */
final class AccountOperations {
    private final MachineState state;
    private final MachineContext context;
    private final Ledger ledger;
    private final HistoryAppender history;
    private final SagaEngine engine;
    private final TransferGroups groups;

    AccountOperations(MachineState state, HistoryAppender history, SagaEngine engine, TransferGroups groups) {
        this.groups = groups;
        this.state = state;
        this.context = state.context;
        this.ledger = state.ledger;
        this.history = history;
        this.engine = engine;
    }

    ApplyResult getAccount(Caller caller, GetAccount request) {
        ApplyResult.ReadyRow result = state.context.getRowResult();
        AccountResponseRow.setAccount(result.response(), state.describeAccount(ledger.getAccount(request.account())));
        return result;
    }

    ApplyResult getAccountProfile(Caller caller, GetAccountProfile request) {
        Account account = ledger.getAccount(request.account());
        return new ApplyResult.Ready(new Response.AccountProfile(account.getCurrency(), account.getParticipantId()));
    }

    ApplyResult listAccounts(Caller caller, ListAccounts request) {
        return Authorizer.readForParticipant(
                state.settings.getSettings(), caller.principal(), request.participant(), participant -> {
                    List<Response.Account> accounts = new ArrayList<>();
                    int nextIndex = ledger.scanAccounts(
                            participant == null ? Ledger.ALL_PARTICIPANTS : participant.id(),
                            request.firstSlot() - 1,
                            request.limit(),
                            (account, _) -> accounts.add(state.describeAccount(account)));
                    return new Response.AccountPage(
                            accounts,
                            nextIndex < 0 ? 0 : ShardListCall.encodeCursor(context.getShard(), nextIndex + 1));
                });
    }

    ApplyResult listEntries(Caller caller, ListEntries request) {
        var query = new EntryQuery(
                context.getShard(),
                context.getKeyHasher(),
                request,
                ledger.getAccount(request.account()).getLastEntryOffset());
        // The search for the start of a time range reads an unknown number of records.
        return caller.readInBulk(
                request.range().equals(TimeRange.ALL) ? request.limit() : Integer.MAX_VALUE, query::readPage);
    }

    ApplyResult createAccount(Caller caller, CreateAccount request) {
        Principal principal = caller.principal();
        Response.Problem problem = authorizeCreation(principal, request);
        if (problem != null) {
            return new ApplyResult.Ready(problem);
        }
        int ownerId = request.participant() == null
                ? principal.participantId()
                : state.settings
                        .getSettings()
                        .getParticipant(request.participant())
                        .id();
        Account existing = ledger.findAccount(request.account());
        if (existing != null && isRepeatedCreation(existing, ownerId, request)) {
            return new ApplyResult.Ready(state.describeAccount(existing));
        }
        // These come first, so that the answer does not tell which ids exist in another participant's range.
        problem = AccountCreationRules.findProblem(state, principal, ownerId, request);
        if (problem != null) {
            return new ApplyResult.Ready(problem);
        }
        if (existing != null) {
            return new ApplyResult.Ready(new Response.Problem(
                    ErrorCode.ACCOUNT_EXISTS,
                    "account id=" + request.account()
                            + " was created with a different currency, participant, opening_balance or limits"));
        }
        problem = state.capacity.checkNewAccount(principal, ownerId);
        ApplyResult refusal = problem == null
                ? state.quotaAllowances.checkQuota(ownerId, QuotaId.Resource.ACCOUNTS, 1)
                : new ApplyResult.Ready(problem);
        if (refusal != null) {
            return refusal;
        }
        return switch (state.allowance.consumeAllowance(
                new IssuanceClaim(request.currency(), request.openingBalance(), request.account()))) {
            case GRANTED -> {
                state.capacity.recordAccount(principal, !request.limits().equals(Limits.NONE));
                yield new ApplyResult.Ready(openAccount(principal, ownerId, request));
            }
            case PENDING -> new ApplyResult.Resubmit(true);
            case DENIED ->
                new ApplyResult.Ready(Response.Problem.ofInvalidField(
                        Field.OPENING_BALANCE.getName(),
                        "opening_balance=%d would raise the total issued in currency=%s above %d"
                                .formatted(request.openingBalance(), request.currency(), Money.MAX_AMOUNT)));
        };
    }

    private Response.@Nullable Problem authorizeCreation(Principal principal, CreateAccount request) {
        if (request.openingBalance() > 0 && !principal.isOperator()) {
            return Problems.createOperatorRequired("opening_balance=" + request.openingBalance());
        }
        return request.participant() == null
                ? null
                : Authorizer.checkParticipant(state.settings.getSettings(), principal, request.participant());
    }

    private Response openAccount(Principal principal, int ownerId, CreateAccount request) {
        Account account = ledger.createAccount(
                request.account(),
                request.currency(),
                ownerId,
                request.limits(),
                setsOperatorLimits(principal),
                request.openingBalance());
        context.getStateHash().add(request.account(), ((long) request.currency().hashCode() << Integer.SIZE) + ownerId);
        hashLimits(account, request.limits());
        state.losses.recordAccountCreation(request.account());
        if (request.openingBalance() > 0) {
            account.depositFunds(request.openingBalance());
            history.appendEntry(account, AccountEntry.Type.OPENING, request.openingBalance(), null);
        }
        return state.describeAccount(account);
    }

    private boolean isRepeatedCreation(Account existing, int ownerId, CreateAccount request) {
        return existing.getParticipantId() == ownerId
                && existing.getCurrency().equals(request.currency())
                && ledger.wasCreatedWith(existing, request.openingBalance(), request.limits());
    }

    ApplyResult updateAccount(Caller caller, UpdateAccount request) {
        Principal principal = caller.principal();
        Account account = ledger.getAccount(request.account());
        Response.Problem problem = authorizeUpdate(principal, account, request);
        if (problem == null
                && request.expectedVersion() != UpdateAccount.ANY_VERSION
                && request.expectedVersion() != account.getVersion()) {
            problem = new Response.Problem(
                    ErrorCode.PRECONDITION_FAILED,
                    "account id=%d has version=%d, expected %d"
                            .formatted(request.account(), account.getVersion(), request.expectedVersion()));
        }
        if (problem == null && request.limits() != null && !principal.isOperator()) {
            problem = state.capacity.checkAccount(principal, account.getParticipantId());
        }
        if (problem != null) {
            return new ApplyResult.Ready(problem);
        }
        // A closed account has no valid attestation. Until the barrier is complete, the closure has no visible effect.
        if (request.status() == AccountStatus.CLOSED
                && account.getStatus() != AccountStatus.CLOSED
                && !state.barriers.tryEndAttestations(request.account())) {
            return new ApplyResult.Resubmit(true);
        }
        if (context.getRules().countsAccountUpdates()) {
            account.incrementVersion();
        }
        boolean separate = context.getRules().separatesControls();
        AccountStatus status =
                separate || principal.isOperator() || !account.isLockedByOperator() ? request.status() : null;
        if (request.limits() != null) {
            changeControls(account, setsOperatorLimits(principal), null, request.limits());
            hashLimits(account, request.limits());
        }
        if (status != null) {
            boolean locked = principal.isOperator() && status != AccountStatus.OPEN;
            changeControls(account, principal.isOperator(), status, null);
            context.getStateHash().add(request.account(), 2L * status.getCode() + (locked ? 1 : 0));
            if (locked && account.getHeld() > 0 && context.getRules().endsApprovalsOnFreeze()) {
                endApprovingSagas(
                        request.account(), status == AccountStatus.FROZEN ? Reason.PAYER_FROZEN : Reason.PAYER_CLOSED);
            }
        }
        return new FreezeBarrier(state).awaitDecisions(principal, request, state.describeAccount(account));
    }

    private void changeControls(
            Account account, boolean byOperator, @Nullable AccountStatus status, @Nullable Limits limits) {
        AccountControls operator = account.getOperatorControls();
        AccountControls participant = account.getParticipantControls();
        boolean separate = context.getRules().separatesControls();
        if (byOperator) {
            AccountControls erased = participant.withChanges(
                    status == null ? null : AccountStatus.OPEN, limits == null ? null : Limits.NONE);
            account.setControls(operator.withChanges(status, limits), separate ? participant : erased);
        } else {
            // A checkpoint without separate controls tells only which of the participant's limits differ.
            Limits ownLimits = separate || limits == null ? limits : limits.withoutLimitsOf(operator.limits());
            account.setControls(operator, participant.withChanges(status, ownLimits));
        }
    }

    private Response.@Nullable Problem authorizeUpdate(Principal principal, Account account, UpdateAccount request) {
        // With separate controls, only a reopening is refused, because a client would take its success to mean that the
        // account is open.
        boolean overridesLock = context.getRules().separatesControls()
                ? request.status() == AccountStatus.OPEN
                : request.status() != null
                        && request.status() != account.getStatus()
                        && request.status() != account.getOperatorControls().status();
        if (overridesLock && account.isLockedByOperator() && !principal.isOperator()) {
            return Problems.createOperatorRequired(
                    "changing the status that the operator set on account id=" + request.account());
        }
        Limits ceiling = account.getOperatorControls().limits();
        if (request.limits() != null
                && !setsOperatorLimits(principal)
                && !request.limits().isWithin(ceiling)) {
            return Problems.createOperatorRequired(
                    "loosening or omitting the limits per_transfer=%s and daily=%s that the operator set on account id=%d"
                            .formatted(
                                    formatLimit(ceiling.perTransfer()),
                                    formatLimit(ceiling.daily()),
                                    request.account()));
        }
        return null;
    }

    private static String formatLimit(long limit) {
        return limit == Limits.UNLIMITED ? "none" : Long.toString(limit);
    }

    /** A checkpoint of level 1 does not tell who set a limit, so all of that level count as the operator's. */
    private boolean setsOperatorLimits(Principal principal) {
        return principal.isOperator() || !context.getRules().recordsLimitAuthor();
    }

    private void hashLimits(Account account, Limits limits) {
        context.getStateHash().add(limits.perTransfer(), limits.daily());
        context.getStateHash()
                .add(
                        account.getOperatorControls().limits().perTransfer(),
                        account.getOperatorControls().limits().daily());
    }

    private void endApprovingSagas(long account, Reason reason) {
        if (context.getRules().endsApprovalsInSlotOrder()) {
            var aborts = new DeferredAborts(state);
            state.sagas.forEachApprovingSaga(account, saga -> {
                // A leg that may have voted ends by its coordinator's decision.
                if (!state.legs.mayHaveVoted(saga)) {
                    aborts.abortSaga(engine, saga, reason);
                }
            });
            groups.abortVotedLegs(account, reason);
            return;
        }
        state.sagas.forEachActiveSaga(
                (step, payer) -> payer == account && step.waitingState() == TransferState.APPROVING,
                saga -> engine.compensateSaga(saga, reason));
    }
}
