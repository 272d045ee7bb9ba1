package io.sagaledger.simulator.history;

import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.settings.RevokeToken;
import io.sagaledger.simulator.runtime.Invariant;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Checks that fees, freezes and token revocations apply from their acknowledgement, and never after a refusal. */
final class SettingsChecker {
    private static final int BASIS_POINTS_PER_UNIT = 10_000;

    private final List<Operation> operations;
    private final List<Operation> changes;
    private final WriteIndex writes;

    SettingsChecker(List<Operation> operations, WriteIndex writes) {
        this.operations = operations;
        this.writes = writes;
        changes = operations.stream()
                .filter(Operation::mayHaveEffect)
                .filter(operation -> operation.getRequest() instanceof Request.SettingsWrite
                        || operation.getRequest() instanceof UpdateAccount)
                .toList();
    }

    void checkEnforcement(FinalLedger ledger) {
        operations.stream()
                .filter(operation -> !operation.getPrincipal().isOperator())
                .forEach(this::checkToken);
        for (Response.Transfer transfer : ledger.getTransfers()) {
            boolean debited = transfer.steps().getFirst().name() == Step.Name.HOLD;
            // The operator may refund from a frozen account.
            boolean byOperator = writes.listCreations(transfer).stream()
                    .anyMatch(creation -> creation.getPrincipal().isOperator());
            if (debited
                    ? !(byOperator && transfer.kind() == TransferKind.REFUND)
                    : transfer.reason() == Reason.PAYER_FROZEN) {
                checkPayerStatus(transfer, debited ? AccountStatus.OPEN : AccountStatus.FROZEN);
            }
            if (transfer.kind() == TransferKind.REFUND) {
                Invariant.SETTINGS_ENFORCED.checkCondition(transfer.fee() == 0, "the refund %s has a fee", transfer);
            } else if (debited && transfer.state() == TransferState.COMPLETED) {
                checkFee(transfer);
            }
        }
    }

    private void checkToken(Operation operation) {
        if (!operation.getRequest().confirmed()) {
            return;
        }
        List<Operation> revocations = listChanges(
                request -> request instanceof RevokeToken revocation
                        && revocation.tokenId() == operation.getPrincipal().tokenId(),
                operation.getEndTime());
        boolean revoked =
                revocations.stream().anyMatch(revocation -> revocation.getEffectDeadline() < operation.getStartTime());
        Invariant.SETTINGS_ENFORCED.checkCondition(
                !revoked || !operation.isSuccessful(), "%s succeeded after %s", operation, revocations);
        Invariant.SETTINGS_ENFORCED.checkCondition(
                !revocations.isEmpty() || !operation.hasError(ErrorCode.UNAUTHORIZED),
                "%s used a valid token",
                operation);
    }

    private void checkPayerStatus(Response.Transfer transfer, AccountStatus status) {
        var initial = new UpdateAccount(transfer.payer(), AccountStatus.OPEN, null);
        List<Request> candidates = listPossiblyCurrent(
                transfer,
                initial,
                request -> request instanceof UpdateAccount update
                        && update.account() == transfer.payer()
                        && update.status() != null);
        boolean possible = candidates.stream().anyMatch(request -> ((UpdateAccount) request).status() == status);
        Invariant.SETTINGS_ENFORCED.checkCondition(
                possible, "%s needs status=%s, but ran under one of %s", transfer, status, candidates);
    }

    private void checkFee(Response.Transfer transfer) {
        var initial = new PutFee(transfer.currency(), new Settings.FeeSchedule(0, 0));
        List<Request> candidates = listPossiblyCurrent(
                transfer,
                initial,
                request -> request instanceof PutFee fee && fee.currency().equals(transfer.currency()));
        boolean possible = candidates.stream()
                .anyMatch(request ->
                        calculateFee(((PutFee) request).schedule(), transfer.capturedAmount()) == transfer.fee());
        Invariant.SETTINGS_ENFORCED.checkCondition(
                possible, "the fee of %s follows from none of %s", transfer, candidates);
    }

    private static long calculateFee(Settings.FeeSchedule schedule, long amount) {
        return schedule.fixed() + (amount * schedule.basisPoints() + BASIS_POINTS_PER_UNIT / 2) / BASIS_POINTS_PER_UNIT;
    }

    /** Returns the matching changes that were not certainly overwritten when {@code transfer} was created. */
    private List<Request> listPossiblyCurrent(Response.Transfer transfer, Request initial, Predicate<Request> filter) {
        List<Operation> creations = writes.listCreations(transfer);
        long startTime = creations.getFirst().getStartTime();
        List<Operation> started = listChanges(
                filter,
                creations.stream().mapToLong(Operation::getEffectDeadline).min().orElseThrow());
        long overwriteTime = started.stream()
                .filter(change -> change.getEffectDeadline() < startTime)
                .mapToLong(Operation::getStartTime)
                .max()
                .orElse(0);
        Stream<Request> current = started.stream()
                .filter(change -> change.getEffectDeadline() > overwriteTime)
                .map(Operation::getRequest);
        return (overwriteTime == 0 ? Stream.concat(Stream.of(initial), current) : current).toList();
    }

    private List<Operation> listChanges(Predicate<Request> filter, long startedBeforeTime) {
        return changes.stream()
                .filter(change -> change.getStartTime() < startedBeforeTime && filter.test(change.getRequest()))
                .toList();
    }
}
