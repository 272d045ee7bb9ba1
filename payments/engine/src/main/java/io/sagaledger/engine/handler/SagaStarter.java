package io.sagaledger.engine.handler;

import io.sagaledger.engine.history.HistoryAppender;
import io.sagaledger.engine.message.Message;
import io.sagaledger.engine.reconciliation.AliasRetry;
import io.sagaledger.engine.reconciliation.LostDebits;
import io.sagaledger.engine.reconciliation.MissingLegs;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.SagaDefinition;
import io.sagaledger.engine.saga.SagaEngine;
import io.sagaledger.engine.saga.StepResult;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.engine.step.Attestations;
import io.sagaledger.engine.step.CheckPayerStep;
import io.sagaledger.engine.step.Level1Definitions;
import io.sagaledger.engine.step.SagaDefinitions;
import io.sagaledger.engine.table.Loss;
import io.sagaledger.engine.table.OutcomeNotices;
import io.sagaledger.engine.table.RefundCounters;
import io.sagaledger.ledger.Account;
import io.sagaledger.ledger.Money;
import io.sagaledger.model.AliasHash;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.CurrencyCodes;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.GroupMembership;
import io.sagaledger.model.Losses;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.PartyAliases;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.ResolvedAliases;
import io.sagaledger.model.Response;
import io.sagaledger.model.SagaDetails;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransactionIds;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.operation.fee.SweepFees;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.model.operation.group.RetryLeg;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Principal;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Creates the saga of a transfer, hold, refund or fee sweep, and runs it as far as its first commit gets. */
final class SagaStarter {
    private static final Response.Problem CANCEL_BACKLOG = new Response.Problem(
            ErrorCode.OVERLOADED,
            "The participant's approval endpoint has %d or more undelivered cancel notices, or %d MiB of them. The request had no effect."
                    .formatted(
                            OutcomeNotices.MAX_COUNT_PER_ENDPOINT, OutcomeNotices.MAX_DETAIL_BYTES_PER_ENDPOINT >> 20));

    static final Response.Problem OUTDATED_REFUND_TOTAL = new Response.Problem(
            ErrorCode.OVERLOADED,
            "The request took over a minute to reach its shard, the shard has recovered since, or its original has changed. The request had no effect.");

    private final MachineState state;
    private final HistoryAppender history;
    private final SagaEngine engine;
    private final KeyLookup keys;

    SagaStarter(MachineState state, HistoryAppender history, SagaEngine engine, KeyLookup keys) {
        this.history = history;
        this.state = state;
        this.engine = engine;
        this.keys = keys;
    }

    ApplyResult startTransfer(Caller caller, CreateTransfer request) {
        ResolvedAliases resolved = request.resolvedAliases();
        return resolved == null ? startBetweenAccounts(caller, request) : startWithAliases(caller, request, resolved);
    }

    private ApplyResult startWithAliases(Caller caller, CreateTransfer request, ResolvedAliases resolved) {
        PartyAliases aliases = request.attributes().aliases();
        // The alias can have moved since the attempt whose credit has survived a forced recovery.
        Losses.Transfer credit =
                state.losses.isEmpty() ? null : LostDebits.findCredit(request, keys.hashKey(request), state.losses);
        if (credit != null) {
            AliasRetry retry = AliasRetry.classifyRequest(request, resolved.payee(), credit, state);
            if (retry == AliasRetry.RETRY) {
                return startBetweenAccounts(caller, request.withPayee(credit.payee()));
            }
            if (retry == AliasRetry.AMBIGUOUS) {
                return new ApplyResult.Ready(AliasRetry.createAmbiguityProblem(credit));
            }
        }
        if (isStale(resolved.payer(), aliases.payer()) || isStale(resolved.payee(), aliases.payee())) {
            state.aliases.countStaleAttestation();
            return new ApplyResult.Ready(Problems.STALE_ALIAS);
        }
        if (request.payee() == request.account()) {
            String field = (aliases.payee() != null ? Field.PAYEE_ALIAS : Field.PAYER_ALIAS).getName();
            return new ApplyResult.Ready(
                    Response.Problem.ofInvalidField(field, field + " must not name the account of the other party"));
        }
        // A forced recovery can lose the alias's account, whose id another participant can then take.
        boolean hasOtherHolder = resolved.payee().isPresent()
                && request.attestation().isPresent()
                && request.attestation().participantId() != resolved.payee().participantId();
        return startBetweenAccounts(caller, hasOtherHolder ? request.withPayee(0) : request);
    }

    private boolean isStale(Response.AliasAttestation attestation, @Nullable AliasHash alias) {
        return alias != null
                && attestation.isPresent()
                && !Attestations.isValid(attestation, alias, engine.getStepContext());
    }

    /** The payee is 0 for an unknown alias. */
    private ApplyResult startBetweenAccounts(Caller caller, CreateTransfer request) {
        Account payer = state.ledger.getAccount(request.account());
        if (request.currency() != null && !request.currency().equals(payer.getCurrency())) {
            return new ApplyResult.Ready(Response.Problem.ofInvalidField(
                    Field.CURRENCY.getName(),
                    "currency=%s differs from the currency %s of payer=%d"
                            .formatted(request.currency(), payer.getCurrency(), payer.getId())));
        }
        Response.Problem deadlineProblem =
                request.deadlineMillis() == CreateTransfer.NO_DEADLINE ? null : checkDeadline(request);
        if (deadlineProblem != null) {
            return new ApplyResult.Ready(deadlineProblem);
        }
        ApplyResult refusal = checkAdmission(caller.principal(), payer.getParticipantId(), request);
        if (refusal != null) {
            return refusal;
        }
        Response.Attestation attestation = request.hold() ? Response.Attestation.NONE : request.attestation();
        boolean attested =
                Attestations.isValid(attestation, request.payee(), payer.getCurrencyNumber(), engine.getStepContext());
        boolean hinted = attestation.isHint() && attestation.currencyNumber() == payer.getCurrencyNumber();
        SagaDefinition definition = attested || hinted
                ? SagaDefinitions.PAYEE_APPROVED_TRANSFER
                : selectDefinition(request.hold() ? SagaDefinitions.HOLD : SagaDefinitions.TRANSFER);
        Saga saga = createSaga(
                request,
                definition,
                payer.getCurrencyNumber(),
                request.amount(),
                request.reference(),
                null,
                request.attributes());
        setPaymentTerms(saga, payer, request.payee(), request.timeoutMillis());
        saga.setDeadlineMillis(request.computeDeadlineMillis(state.context.getTimeMillis()));
        if (attested) {
            saga.markPayeeAttested(attestation.participantId());
        } else if (hinted) {
            saga.setPayeeParticipantId(attestation.participantId());
        }
        return request.attributes().hasTransactionId()
                ? runClaimingSaga(caller, request, saga)
                : runSaga(caller, request, saga);
    }

    private Response.@Nullable Problem checkDeadline(CreateTransfer request) {
        long remainingMillis = request.deadlineMillis() - state.context.getTimeMillis();
        if (remainingMillis > CreateTransfer.MAX_DEADLINE_LEAD_MILLIS) {
            return Response.Problem.ofInvalidField(
                    Field.DEADLINE.getName(),
                    "deadline must be at most one hour after the cluster's time "
                            + Instant.ofEpochMilli(state.context.getTimeMillis()));
        }
        return remainingMillis <= 0 && !retriesLostDebit(request)
                ? Problems.createDeadlinePassed(request.deadlineMillis())
                : null;
    }

    /** The payee has the money of such a transfer, so its deadline must not prevent the repair. */
    private boolean retriesLostDebit(CreateTransfer request) {
        return state.losses.listByKeyHash(keys.hashKey(request)).stream()
                .anyMatch(loss ->
                        loss.transfer().debitMissing() && (loss.isListed() || loss.state() == Loss.State.BOOKED));
    }

    /** Runs the new saga of a transfer with a transaction id. */
    private ApplyResult runClaimingSaga(Caller caller, CreateTransfer request, Saga saga) {
        if (state.claimGrants.tryTakeEarlyGrant(saga)) {
            return runSaga(caller, request, saga);
        }
        saga.setDefinition(SagaDefinitions.getUnclaimedDefinition(saga.getDefinition()));
        // No claim accompanies the operator's request. A duplicate must not be reported as lacking funds.
        if (!request.isClaimChecked()
                && (caller.principal().isOperator() || saga.getPayee() == 0 || engine.checkFirstStep(saga) != null)) {
            return new ApplyResult.Ready(TransactionIds.CLAIM_CHECK_REQUIRED);
        }
        if (request.isDuplicate() && !retriesLostDebit(request)) {
            engine.continueSaga(saga, StepResult.ofCheck(Reason.DUPLICATE_TRANSACTION));
            return TransferResults.awaitState(state.context, caller, saga, request.getAnsweredStateMask());
        }
        return runSaga(caller, request, saga);
    }

    ApplyResult startRefund(Caller caller, CreateRefund request) {
        state.refunds.evictIdleCounters(history, RefundCounters.MAX_EVICTIONS_PER_REFUND);
        Account payer = state.ledger.getAccount(request.account());
        ApplyResult refusal = checkAdmission(caller.principal(), payer.getParticipantId(), request);
        if (refusal != null) {
            return refusal;
        }
        if (!state.refunds.isWindowOpen(request)) {
            return new ApplyResult.Ready(new Response.Problem(
                    ErrorCode.INVALID_STATE,
                    "transfer id=%s completed more than %d days ago and can no longer be refunded"
                            .formatted(request.original().toApiString(), RefundCounters.REFUND_WINDOW_DAYS)));
        }
        if (!state.refunds.isTotalKnown(request) || isReturnOutdated(request)) {
            return new ApplyResult.Ready(OUTDATED_REFUND_TOTAL);
        }
        Response.Problem problem = state.refunds.findTotal(request.original()) == null
                ? state.capacity.checkRefundCounter(caller.principal(), payer.getParticipantId())
                : null;
        if (problem != null) {
            return new ApplyResult.Ready(problem);
        }
        SagaDefinition definition = selectDefinition(SagaDefinitions.REFUND);
        Saga saga = createSaga(
                request,
                definition,
                payer.getCurrencyNumber(),
                request.amount(),
                request.reference(),
                request.original(),
                request.attributes());
        setPaymentTerms(saga, payer, request.payee(), request.timeoutMillis());
        return runSaga(caller, request, saga);
    }

    /** A pacs.004 is a refund only if it accepts no recall. Since the gateway has checked that, a repetition of the message may have accepted one. */
    private boolean isReturnOutdated(CreateRefund request) {
        if (request.attributes().getReturnKey() == null) {
            return false;
        }
        Saga recall = state.sagas.findOpenRecall(state.refunds.getKey(request.original()));
        // From level 6 the key check finds that accept, unless it repairs a loss and so has no key.
        boolean mayHaveUnknownAccept = !state.context.getRules().storesReturnOutcomes() || !state.losses.isEmpty();
        return (recall != null && recall.getState() == TransferState.HELD)
                || (mayHaveUnknownAccept && state.refunds.isUsedSinceRead(request));
    }

    /**
     * Creates the saga of {@code leg}. The result is valid until the next saga is created.
     *
     * @param firstDetails those of the group's first leg
     */
    Saga createLeg(GroupLeg leg, SagaDetails firstDetails, long deadlineMillis) {
        GroupMembership group =
                Objects.requireNonNull(firstDetails.attributes().group()).withLegIndex(leg.index());
        return createLeg(
                state.sagas.allocateId(group.getLegKeyHash()),
                leg,
                firstDetails.withAttributes(firstDetails.attributes().withGroup(group)),
                deadlineMillis);
    }

    private Saga createLeg(TransferId id, GroupLeg leg, SagaDetails details, long deadlineMillis) {
        Saga saga = state.sagas.createSaga(
                id,
                leg.index() == 0 ? SagaDefinitions.FIRST_LEG : SagaDefinitions.LEG,
                CurrencyCodes.toNumber(leg.currency()),
                leg.amount());
        saga.setDetails(details);
        saga.setPayer(leg.payer());
        saga.setPayerParticipantId(leg.payerParticipantId());
        setPaymentTerms(saga, leg.currency(), leg.payee(), deadlineMillis);
        return saga;
    }

    /**
     * Runs the new {@code leg}, or only records it as compensated with {@code refusal}. A leg whose credit has survived is past its commit, so it
     * completes regardless of its group. If its payer cannot pay or the operator is booking its loss, this has no effect and returns the id of that
     * credit. Otherwise it returns null.
     *
     * @param committed whether the group is committed, which proves that the leg was approved and its payee resolved
     */
    @Nullable
    TransferId runLeg(Saga leg, @Nullable Reason refusal, boolean committed) {
        boolean mayRepeatDebit =
                !state.losses.isEmpty() && state.context.getRules().completesMissingDebits() && hasOriginalPayer(leg);
        Loss loss = mayRepeatDebit ? LostDebits.findOpenLoss(leg, state) : null;
        if (loss != null) {
            if (LostDebits.hasCreditOfOwnGroup(leg, state)) {
                // A reconciliation takes a record with this step for proof of the commit.
                leg.setStep(Step.Name.COMMIT, state.context.getStamp());
            }
            return LostDebits.completeOpenRetry(leg, state, engine) instanceof ApplyResult.Ready(Response.Problem _)
                    ? reportMissingLeg(leg, loss)
                    : null;
        }
        Loss booking = mayRepeatDebit ? LostDebits.findBooking(leg, state) : null;
        if (booking != null) {
            return reportMissingLeg(leg, booking);
        }
        if (mayRepeatDebit
                && LostDebits.answerBookedRetry(leg, state, history)
                        instanceof ApplyResult.Ready(Response.Transfer _)) {
            return null;
        }
        Reason reason = refusal != null ? refusal : findLegRefusal(leg);
        if (reason != null) {
            engine.continueSaga(leg, StepResult.ofCheck(reason));
        } else if (committed && !leg.getState().isTerminal()) {
            engine.startWithCheck(leg, CheckPayerStep::checkCommittedLeg, Step.Name.COMMIT);
        } else if (!leg.getState().isTerminal()) {
            engine.runSaga(leg);
            if (leg.getState() == TransferState.HELD && state.context.getTimeMillis() >= leg.getDeadlineMillis()) {
                // Only a leg that may have voted starts after its deadline. This request precedes its late vote.
                state.legs.requestExpiry(leg);
            }
        }
        return null;
    }

    /** Returns the id under which the group of {@code leg} lists it. */
    private TransferId reportMissingLeg(Saga leg, Loss loss) {
        TransferId groupId =
                Objects.requireNonNull(leg.getDetails().attributes().group()).groupId();
        new MissingLegs(state)
                .sendReport(new Message.MissingLeg(groupId, loss.transfer().id(), false));
        return loss.transfer().id();
    }

    /** Returns why the first leg of {@code request} cannot repeat its missing debit, or null. A group cannot omit that leg, whose record has the key. */
    Response.@Nullable Problem checkFirstLeg(CreateTransferGroup request) {
        if (state.losses.isEmpty() || !state.context.getRules().completesMissingDebits()) {
            return null;
        }
        long keyHash = keys.hashKey(request);
        if (state.losses.listByKeyHash(keyHash).isEmpty()) {
            return null;
        }
        Saga leg = createLeg(
                state.sagas.allocateId(keyHash),
                request.legs().getFirst(),
                new SagaDetails(keys.getStoredKey(request), null, null),
                state.context.getTimeMillis());
        return LostDebits.checkOpenRetry(leg, state, engine);
    }

    ApplyResult retryLeg(RetryLeg request) {
        var details = new SagaDetails(
                keys.getStoredKey(request),
                request.reference(),
                null,
                TransferAttributes.of(request.metadata(), false).withGroup(request.group()));
        Saga leg = createLeg(request.id(), request.leg(), details, state.context.getTimeMillis());
        ApplyResult result = hasOriginalPayer(leg) ? answerLossRetry(leg) : null;
        if (state.losses.listByKeyHash(request.id().keyHash()).stream()
                .noneMatch(loss -> loss.isListed() && loss.transfer().debitMissing())) {
            new MissingLegs(state)
                    .sendReport(new Message.MissingLeg(request.group().groupId(), request.id(), true));
        }
        return result != null ? result : new ApplyResult.Ready(Problems.TRANSFER_NOT_FOUND);
    }

    /** A forced recovery can lose the payer after the gateway has read it. */
    private boolean hasOriginalPayer(Saga leg) {
        Account payer = state.ledger.findAccount(leg.getPayer());
        return payer != null
                && payer.getParticipantId() == leg.getPayerParticipantId()
                && payer.getCurrencyNumber() == leg.getCurrencyNumber();
    }

    /** Completes {@code leg} instead if it retries a loss that the operator has booked. */
    private @Nullable Reason findLegRefusal(Saga leg) {
        if (!hasOriginalPayer(leg)
                || (!state.losses.isEmpty()
                        && LostDebits.answerBookedRetry(leg, state, history)
                                instanceof ApplyResult.Ready(Response.Problem _))) {
            return Reason.LOST_IN_RECOVERY;
        }
        return !leg.getState().isTerminal()
                        && state.context.getTimeMillis() >= leg.getDeadlineMillis()
                        && !state.legs.mayHaveVoted(leg)
                ? Reason.EXPIRED
                : null;
    }

    ApplyResult startSweep(Caller caller, SweepFees request) {
        Account payee = state.ledger.getAccount(request.account());
        if (!payee.getCurrency().equals(request.currency())) {
            return new ApplyResult.Ready(Response.Problem.ofInvalidField(
                    Field.ACCOUNT.getName(),
                    "account=%d has currency=%s, expected %s"
                            .formatted(payee.getId(), payee.getCurrency(), request.currency())));
        }
        Saga saga = createSaga(
                request, SagaDefinitions.FEE_SWEEP, payee.getCurrencyNumber(), 0, null, null, TransferAttributes.NONE);
        saga.setPayee(payee.getId());
        saga.setPayeeParticipantId(payee.getParticipantId());
        saga.setDeadlineMillis(state.context.getTimeMillis());
        return runSaga(caller, request, saga);
    }

    /** Returns null if {@code participantId} may start another saga, and otherwise the result of a write that has no effect. */
    @Nullable
    ApplyResult checkAdmission(Principal principal, int participantId, Request.KeyedWrite request) {
        Response.Problem problem = checkCapacity(principal, participantId);
        return problem == null
                ? state.quotaAllowances.checkSagaQuota(participantId, 1, request)
                : new ApplyResult.Ready(problem);
    }

    /** Returns why this shard cannot store another saga of {@code participantId}, or null. */
    Response.@Nullable Problem checkCapacity(Principal principal, int participantId) {
        if (state.notices.isBacklogged(ApprovalRole.PAYER, participantId)) {
            return CANCEL_BACKLOG;
        }
        Response.Problem problem = state.capacity.checkSaga(principal, participantId);
        return problem != null ? problem : state.capacity.checkHistory(principal, participantId);
    }

    private SagaDefinition selectDefinition(SagaDefinition current) {
        return state.context.getRules().usesLevel1Definitions()
                ? Level1Definitions.getDefinition(current.getKind())
                : current;
    }

    private Saga createSaga(
            Request.KeyedWrite request,
            SagaDefinition definition,
            long currencyNumber,
            long amount,
            @Nullable String reference,
            @Nullable TransferId refundOf,
            TransferAttributes attributes) {
        PackedKey key = keys.getStoredKey(request);
        Saga saga = state.sagas.createSaga(
                state.sagas.allocateId(request.account(), key), definition, currencyNumber, amount);
        saga.setDetails(new SagaDetails(key, reference, refundOf, attributes));
        return saga;
    }

    private void setPaymentTerms(Saga saga, Account payer, long payee, long timeoutMillis) {
        saga.setPayerAccount(payer);
        setPaymentTerms(saga, payer.getCurrency(), payee, state.context.getTimeMillis() + timeoutMillis);
    }

    private void setPaymentTerms(Saga saga, String currency, long payee, long deadlineMillis) {
        saga.setPayee(payee);
        state.capacity.recordTransfer(saga.getPayerParticipantId(), saga.getRetainedDetailBytes());
        saga.setDeadlineMillis(deadlineMillis);
        if (state.caps.allowances.isCapped(saga.getCapId()) || awaitsApprovalWithoutPayee(saga)) {
            saga.setDefinition(SagaDefinitions.getCappedDefinition(saga.getDefinition()));
        }
        if (saga.getDefinition().isMetered()) {
            saga.setFeeSchedule(state.settings.getFeeSchedule(currency));
            saga.setFee(Money.calculateFee(saga.getFeeSchedule(), saga.getAmount()));
        }
    }

    /** Without the step {@code reserve_cap}, a payment within one participant would count in its exposure until the verdict. A transfer has its attestation. */
    private boolean awaitsApprovalWithoutPayee(Saga saga) {
        SagaDefinition definition = saga.getDefinition();
        return (definition.getKind() == TransferKind.HOLD
                        || definition.getKind() == TransferKind.REFUND
                        || definition.isLeg())
                && state.context.getRules().findsPayeeBeforeApproval()
                && state.settings.hasApprovalEndpoint(ApprovalRole.PAYER, saga.getPayerParticipantId());
    }

    ApplyResult runSaga(Caller caller, Request.KeyedWrite request, Saga saga) {
        saga.request = request;
        saga.startedByOperator = caller.principal().isOperator();
        ApplyResult retryResult = state.losses.isEmpty() ? null : answerLossRetry(saga);
        if (retryResult != null) {
            return retryResult;
        }
        if (saga.getPayee() == 0) {
            engine.continueSaga(saga, StepResult.ofCheck(Reason.PAYEE_NOT_FOUND));
        } else {
            engine.runSaga(saga);
        }
        return TransferResults.awaitState(state.context, caller, saga, request.getAnsweredStateMask());
    }

    /** Returns null unless the new {@code saga} retries a transfer whose credit has survived. */
    private @Nullable ApplyResult answerLossRetry(Saga saga) {
        ApplyResult booked = LostDebits.answerBookedRetry(saga, state, history);
        return booked != null ? booked : LostDebits.completeOpenRetry(saga, state, engine);
    }
}
