package io.sagaledger.model.operation.group;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.GroupMembership;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.View;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.operation.account.GetAccountProfile;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.model.operation.transfer.TransferReadCall;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Executes one request for a transfer group. Its payers and legs are on any shards, so it reads the payers before it starts a group, and
 * builds the answer from the group's status and a read of each leg.
 */
public final class GroupCall {
    /** A leg stays missing if it has no missing debit, its payer cannot pay, or the cluster's feature level is below 4. */
    private static final Set<ErrorCode> LEG_REFUSALS =
            EnumSet.of(ErrorCode.TRANSFER_NOT_FOUND, ErrorCode.INVALID_STATE, ErrorCode.CONFLICT);

    private final RouteCall call;

    /** Whether the group is known to exist, after which no error may say that the request had no effect. */
    private boolean started;

    /** The request of a group that has started, until its missing legs have been retried. */
    private @Nullable CreateTransferGroup retriableRequest;

    /** {@code currency} is what the sender states to be the currency of {@code payer}. */
    public record RequestedLeg(
            long payer, long payee, long amount, @Nullable String currency) {}

    public GroupCall(RouteCall call) {
        this.call = call;
    }

    public void createGroup(
            List<RequestedLeg> legs,
            Function<List<GroupLeg>, CreateTransferGroup> requestFactory,
            boolean waitForOutcome) {
        List<Long> payers = legs.stream().map(RequestedLeg::payer).distinct().toList();
        readInParallel(payers, GetAccountProfile::new, Response.AccountProfile.class::isInstance, responsesByPayer -> {
            List<GroupLeg> resolvedLegs = new ArrayList<>();
            for (RequestedLeg leg : legs) {
                Response response = Objects.requireNonNull(responsesByPayer.get(leg.payer()));
                if (!(response instanceof Response.AccountProfile payer)) {
                    call.sendView(response);
                    return;
                }
                if (leg.currency() != null && !leg.currency().equals(payer.currency())) {
                    call.sendView(createCurrencyProblem(resolvedLegs.size(), leg, payer));
                    return;
                }
                resolvedLegs.add(new GroupLeg(
                        resolvedLegs.size(),
                        leg.payer(),
                        leg.payee(),
                        leg.amount(),
                        payer.currency(),
                        payer.participantId()));
            }
            startGroup(requestFactory.apply(resolvedLegs), waitForOutcome);
        });
    }

    private static Response createCurrencyProblem(int legIndex, RequestedLeg leg, Response.AccountProfile payer) {
        String field = "legs[%d].currency".formatted(legIndex);
        return Response.Problem.ofInvalidField(
                field,
                "%s=%s differs from the currency %s of payer=%d"
                        .formatted(field, leg.currency(), payer.currency(), leg.payer()));
    }

    private void startGroup(CreateTransferGroup request, boolean waitForOutcome) {
        call.submitRequest(call.getPrincipal(), request, response -> {
            if (response instanceof Response.Transfer firstLeg) {
                started = true;
                retriableRequest = request;
                readGroup(new GetTransferGroup(
                        Objects.requireNonNull(firstLeg.attributes().group()).groupId(),
                        waitForOutcome,
                        !waitForOutcome));
            } else {
                call.sendView(response);
            }
        });
    }

    public void readGroup(GetTransferGroup request) {
        call.submitRequest(call.getPrincipal(), request, response -> {
            if (response instanceof Response.GroupStatus status) {
                readLegs(status, request.confirmed());
            } else if (started && !request.confirmed() && Problems.isTransferNotFound(response)) {
                readGroup(new GetTransferGroup(request.id(), request.waitForOutcome(), true));
            } else {
                sendProblem((Response.Problem) response);
            }
        });
    }

    private void readLegs(Response.GroupStatus status, boolean confirmed) {
        Predicate<Response> isTerminal = response ->
                response instanceof Response.Transfer leg && leg.state().isTerminal();
        readInParallel(status.legIds(), GetTransfer::new, isTerminal, responsesById -> {
            List<Response.Transfer> legs = new ArrayList<>();
            List<Integer> missingLegIndexes = new ArrayList<>();
            for (TransferId id : status.legIds()) {
                Response response = Objects.requireNonNull(responsesById.get(id));
                if (response instanceof Response.Transfer leg) {
                    legs.add(leg);
                } else if (Problems.isTransferNotFound(response)) {
                    missingLegIndexes.add(legs.size() + missingLegIndexes.size());
                } else {
                    sendProblem((Response.Problem) response);
                    return;
                }
            }
            Consumer<Map<TransferId, Long>> sender = refundedAmounts -> call.sendView(new View.TransferGroup(
                    reportDifferingLegs(status, legs), legs, missingLegIndexes, refundedAmounts));
            if (retriableRequest != null && status.state().isTerminal() && !missingLegIndexes.isEmpty()) {
                retryLegs(retriableRequest, status, missingLegIndexes.iterator());
            } else if (!started
                    && status.state().isTerminal()
                    && legs.stream().anyMatch(leg -> leg.state() == TransferState.COMPLETED)) {
                readRefundedAmounts(legs, confirmed, sender);
            } else if (status.state().isTerminal() || legs.stream().allMatch(GroupCall::isUndecided)) {
                sender.accept(Map.of());
            } else {
                // The group was decided between the reads, so only some legs show the outcome.
                readGroup(new GetTransferGroup(status.id(), true, confirmed));
            }
        });
    }

    /** Debits the missing legs that have kept their credits, and reads the legs again, because a concurrent retry can debit them too. */
    private void retryLegs(CreateTransferGroup request, Response.GroupStatus status, Iterator<Integer> legIndexes) {
        if (!legIndexes.hasNext()) {
            retriableRequest = null;
            readLegs(status, true);
            return;
        }
        int index = legIndexes.next();
        var retry = new RetryLeg(
                status.legIds().get(index),
                request.legs().get(index),
                new GroupMembership(status.id(), index, request.hashLegs()),
                request.key(),
                request.reference(),
                request.metadata());
        call.submitRequest(call.getPrincipal(), retry, response -> {
            if (response instanceof Response.Problem problem && !LEG_REFUSALS.contains(problem.code())) {
                sendProblem(problem);
            } else {
                retryLegs(request, status, legIndexes);
            }
        });
    }

    /** A forced recovery can roll a leg back after its group has ended, and the leg can then end differently. */
    private static Response.GroupStatus reportDifferingLegs(Response.GroupStatus status, List<Response.Transfer> legs) {
        for (Response.Transfer leg : legs) {
            if (status.reason() != Reason.LOST_IN_RECOVERY
                    && leg.state().isTerminal()
                    && leg.state() != status.state()) {
                int failedLegIndex = leg.reason() == null
                        ? status.failedLegIndex()
                        : Objects.requireNonNull(leg.attributes().group()).legIndex();
                return new Response.GroupStatus(
                        status.id(),
                        status.participantId(),
                        TransferState.COMPENSATED,
                        Reason.LOST_IN_RECOVERY,
                        failedLegIndex,
                        status.legIds());
            }
        }
        return status;
    }

    private void readRefundedAmounts(
            List<Response.Transfer> legs, boolean confirmed, Consumer<Map<TransferId, Long>> callback) {
        List<View> views = new ArrayList<>();
        Map<TransferId, Long> amounts = new HashMap<>();
        for (Response.Transfer leg : legs) {
            TransferReadCall.readTransfer(new GetTransfer(leg.id(), confirmed, true), call, view -> {
                views.add(view);
                if (view instanceof View.RefundedTransfer refunded) {
                    amounts.put(leg.id(), refunded.refundedAmount());
                }
                if (views.size() == legs.size()) {
                    views.stream()
                            .filter(Response.Problem.class::isInstance)
                            .findFirst()
                            .ifPresentOrElse(call::sendView, () -> callback.accept(amounts));
                }
            });
        }
    }

    private static boolean isUndecided(Response.Transfer leg) {
        return leg.state() == TransferState.APPROVING || leg.state() == TransferState.HELD;
    }

    /** Reads each of the distinct {@code ids} locally, and again as a confirmed read unless the response {@code isFinal}. */
    private <I> void readInParallel(
            List<I> ids,
            BiFunction<I, Boolean, Request> readFactory,
            Predicate<Response> isFinal,
            Consumer<Map<I, Response>> callback) {
        Map<I, Response> responses = new HashMap<>();
        for (I id : ids) {
            Consumer<Response> collector = response -> {
                responses.put(id, response);
                if (responses.size() == ids.size()) {
                    callback.accept(responses);
                }
            };
            call.submitRequest(call.getPrincipal(), readFactory.apply(id, false), response -> {
                if (isFinal.test(response)) {
                    collector.accept(response);
                } else {
                    call.submitRequest(call.getPrincipal(), readFactory.apply(id, true), collector);
                }
            });
        }
    }

    private void sendProblem(Response.Problem problem) {
        call.sendView(
                started
                        ? new Response.Problem(
                                ErrorCode.OUTCOME_UNKNOWN,
                                "The group has started, but reading it failed with code=%s. Repeat the request to get its outcome."
                                        .formatted(problem.code().getApiName()))
                        : problem);
    }
}
