package io.sagaledger.engine.reconciliation;

import io.sagaledger.engine.history.MissingLegWindow;
import io.sagaledger.engine.message.Message;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.engine.table.Loss;
import io.sagaledger.model.Losses;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import java.util.List;

/**
 * The legs that this shard's groups list and that a recovery of another shard has lost. Only a retry of the group debits such a leg, so
 * its key must not start a new group, which would pay the other legs again.
 *
 * <p>A record has the id of its leg with the key hash of the group, under which a retry finds it.
 */
public record MissingLegs(MachineState state) {
    /** Runs on the shard of the leg. */
    public void sendReport(Message.MissingLeg report) {
        if (report.groupId().shard() == state.context.getShard()) {
            applyReport(report);
        } else {
            state.context.sendMessage(report.groupId().shard(), report);
        }
    }

    /** Returns the completed legs of the open groups. A shard that has lost one does not start it again. */
    List<MissingLegWindow.Leg> listCompletedLegs() {
        return state.groups.listGroups().stream()
                .flatMap(group -> group.legStatuses().listStatuses().stream()
                        .filter(leg -> leg.state() == TransferState.COMPLETED)
                        .map(leg -> new MissingLegWindow.Leg(group.id(), leg.id())))
                .toList();
    }

    static TransferId toRecordId(TransferId groupId, TransferId legId) {
        return new TransferId(legId.shard(), legId.sequence(), groupId.keyHash());
    }

    public void applyReport(Message.MissingLeg report) {
        putRecord(toRecordId(report.groupId(), report.legId()), report.resolved() ? state.context.getTimeMillis() : 0);
    }

    /** Keeps the first {@code resolvedMillis} other than 0, because a reconciliation or a retry can repeat its report. */
    void putRecord(TransferId recordId, long resolvedMillis) {
        Loss known = state.losses.findLoss(recordId, false);
        if (known == null || (known.stateValue() == 0 && resolvedMillis != 0)) {
            state.losses.putLoss(new Loss(
                    Losses.Transfer.ofAmount(recordId, "", 0, state.context.getTimeMillis()),
                    Loss.State.MISSING_LEG,
                    resolvedMillis,
                    0));
        }
    }

    /** Returns whether a group with {@code keyHash} has a missing leg that was not resolved before the cutoff of keys. */
    public boolean retainsKey(long keyHash) {
        return !state.losses.isEmpty()
                && state.losses.listByKeyHash(keyHash).stream()
                        .anyMatch(loss -> loss.state() == Loss.State.MISSING_LEG
                                && (loss.stateValue() == 0 || loss.stateValue() >= state.getKeyCutoffMillis()));
    }
}
