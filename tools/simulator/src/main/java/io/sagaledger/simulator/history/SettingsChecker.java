package io.sagaledger.simulator.history;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.settings.RevokeToken;
import io.sagaledger.simulator.runtime.Invariant;
import java.util.List;

/** Checks that fees and token revocations apply from their acknowledgement, and never after a refusal. */
final class SettingsChecker {
    private static final int BASIS_POINTS_PER_UNIT = 10_000;

    private final ChangeLog changes;
    private final WriteIndex writes;

    SettingsChecker(ChangeLog changes, WriteIndex writes) {
        this.changes = changes;
        this.writes = writes;
    }

    void checkToken(Operation operation) {
        if (operation.getPrincipal().isOperator() || !operation.getRequest().confirmed()) {
            return;
        }
        List<Operation> revocations = changes.listChanges(
                change -> change.getRequest() instanceof RevokeToken revocation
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

    void checkFee(Response.Transfer transfer) {
        if (transfer.state() == TransferState.COMPLETED || !isMetered(transfer)) {
            List<Long> fees = listFees(transfer, transfer.capturedAmount());
            Invariant.SETTINGS_ENFORCED.checkCondition(
                    fees.contains(transfer.fee()), "the fee of %s is none of %s", transfer, fees);
        }
    }

    /** Returns the fee for {@code amount} under each schedule with which {@code transfer} may have started. */
    List<Long> listFees(Response.Transfer transfer, long amount) {
        if (!isMetered(transfer)) {
            return List.of(0L);
        }
        return changes
                .listPossibleValues(
                        writes.getStartTime(transfer),
                        writes.getCreationDeadline(transfer),
                        new Settings.FeeSchedule(0, 0),
                        change -> change.getRequest() instanceof PutFee fee
                                        && fee.currency().equals(transfer.currency())
                                ? fee.schedule()
                                : null)
                .stream()
                .map(schedule -> calculateFee(schedule, amount))
                .toList();
    }

    private static boolean isMetered(Response.Transfer transfer) {
        return transfer.kind() == TransferKind.TRANSFER || transfer.kind() == TransferKind.HOLD;
    }

    private static long calculateFee(Settings.FeeSchedule schedule, long amount) {
        return schedule.fixed() + (amount * schedule.basisPoints() + BASIS_POINTS_PER_UNIT / 2) / BASIS_POINTS_PER_UNIT;
    }
}
