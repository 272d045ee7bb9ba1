package io.sagaledger.checker.check;

import io.sagaledger.checker.history.ApprovalCall;
import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.FaultInterval;
import io.sagaledger.checker.history.Micros;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.StreamDelivery;
import io.sagaledger.checker.history.Transfer;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** P7: a minority site does no work, and a verdict counts only in the epoch for which it was given. */
final class FencingCheck implements Check {
    /** Covers the lease, failure detection, and the delivery of a call that was already sent. */
    private static final long LEASE_EXPIRY_MICROS = 3 * Micros.PER_SECOND;

    private static final List<ApprovalStep> APPROVAL_STEPS = List.of(
            new ApprovalStep("approve", "approve", "declined"),
            new ApprovalStep("payee_approve", "approve_credit", "payee_declined"));

    private record ApprovalStep(String name, String requestType, String declineReason) {}

    private record TransferEpoch(String transferId, long epoch) {}

    @Override
    public String getName() {
        return "P7 minorities and old owners are fenced";
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        for (FaultInterval fault : history.faults) {
            checkRefusals(history, fault, violations);
            for (ApprovalCall call : history.approvalCalls) {
                violations.requireThat(
                        !isWithoutLease(fault, call.site(), call.timeMicros()),
                        "a minority site called the approval endpoint",
                        call,
                        fault);
            }
            for (StreamDelivery delivery : history.streamDeliveries) {
                violations.requireThat(
                        !isWithoutLease(fault, delivery.site(), delivery.timeMicros()),
                        "a minority site delivered a message",
                        delivery,
                        fault);
            }
            for (Transfer transfer : history.finalTransfers.values()) {
                violations.requireThat(
                        transfer.steps().stream()
                                .filter(step -> fault.minoritySites().contains(step.site()))
                                .noneMatch(step -> isWithoutLease(fault, step.site(), step.parseTimeMicros())),
                        "a minority site executed a step",
                        transfer,
                        fault);
            }
        }
        checkVerdicts(history, violations);
    }

    private static boolean isWithoutLease(FaultInterval fault, String site, long timeMicros) {
        return fault.minoritySites().contains(site)
                && timeMicros > fault.startMicros() + LEASE_EXPIRY_MICROS
                && timeMicros < fault.endMicros();
    }

    private static void checkRefusals(History history, FaultInterval fault, Violations violations) {
        for (Call call : history.calls) {
            if (!call.request().operation().isCreation()
                    || !fault.minoritySites().contains(call.site())
                    || call.endMicros() >= fault.endMicros()) {
                continue;
            }
            if (history.listAttempts(call.request().toScopedKey()).stream()
                    .allMatch(attempt -> attempt.startMicros() > fault.startMicros())) {
                violations.requireThat(
                        !call.hasSucceeded(), "a minority site acknowledged a new transfer", call, fault);
                violations.requireThat(
                        call.status() != 504 || !isWithoutLease(fault, call.site(), call.startMicros()),
                        "a minority site did not refuse a new transfer",
                        call,
                        fault);
            }
        }
    }

    private static void checkVerdicts(History history, Violations violations) {
        Map<TransferEpoch, List<ApprovalCall>> callsByEpoch = history.approvalCalls.stream()
                .collect(Collectors.groupingBy(call -> new TransferEpoch(call.transferId(), call.epoch())));
        for (List<ApprovalCall> calls : callsByEpoch.values()) {
            violations.requireThat(
                    calls.stream().map(ApprovalCall::site).distinct().count() == 1, "two sites used one epoch", calls);
        }
        for (Transfer transfer : history.finalTransfers.values()) {
            for (ApprovalStep approval : APPROVAL_STEPS) {
                transfer.findStep(approval.name()).ifPresent(step -> {
                    List<ApprovalCall> calls =
                            callsByEpoch.getOrDefault(new TransferEpoch(transfer.id(), step.epoch()), List.of());
                    violations.requireThat(
                            hasVerdict(history, transfer, approval, step.epoch(), calls)
                                    || OfflineDeclines.isJustified(history, transfer, step),
                            "the %s step matches no verdict of its epoch".formatted(approval.name()),
                            transfer,
                            calls);
                });
            }
        }
    }

    private static boolean hasVerdict(
            History history, Transfer transfer, ApprovalStep approval, long epoch, List<ApprovalCall> callsOfEpoch) {
        boolean approved = !approval.declineReason().equals(transfer.reason());
        boolean answeredAtOnce = callsOfEpoch.stream()
                .anyMatch(call -> call.type().equals(approval.requestType())
                        && call.verdict().equals(approved ? "approved" : "declined"));
        return answeredAtOnce
                || history.streamDecisions(transfer, Operation.VERDICT)
                        .anyMatch(request -> request.getNumber("epoch") == epoch
                                && request.body().path("type").asText("approve").equals(approval.requestType())
                                && request.body().path("approved").asBoolean() == approved);
    }
}
