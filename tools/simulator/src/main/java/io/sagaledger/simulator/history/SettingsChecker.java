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
        if (transfer.kind() != TransferKind.TRANSFER && transfer.kind() != TransferKind.HOLD) {
            Invariant.SETTINGS_ENFORCED.checkCondition(transfer.fee() == 0, "%s must have no fee", transfer);
        } else if (transfer.state() == TransferState.COMPLETED) {
            List<Settings.FeeSchedule> candidates = changes.listPossibleValues(
                    writes.getStartTime(transfer),
                    writes.getCreationDeadline(transfer),
                    new Settings.FeeSchedule(0, 0),
                    change -> change.getRequest() instanceof PutFee fee
                                    && fee.currency().equals(transfer.currency())
                            ? fee.schedule()
                            : null);
            boolean possible = candidates.stream()
                    .anyMatch(schedule -> calculateFee(schedule, transfer.capturedAmount()) == transfer.fee());
            Invariant.SETTINGS_ENFORCED.checkCondition(
                    possible, "the fee of %s follows from none of %s", transfer, candidates);
        }
    }

    private static long calculateFee(Settings.FeeSchedule schedule, long amount) {
        return schedule.fixed() + (amount * schedule.basisPoints() + BASIS_POINTS_PER_UNIT / 2) / BASIS_POINTS_PER_UNIT;
    }
}
