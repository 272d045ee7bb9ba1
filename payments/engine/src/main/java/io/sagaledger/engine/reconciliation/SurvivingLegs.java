package io.sagaledger.engine.reconciliation;

import io.sagaledger.engine.context.LevelRules;
import io.sagaledger.engine.group.OpenGroup;
import io.sagaledger.engine.history.GroupWindow;
import io.sagaledger.engine.message.GroupMessage.LegStatus;
import io.sagaledger.engine.table.Loss;
import io.sagaledger.engine.table.LossTable;
import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.GroupMembership;
import io.sagaledger.model.Losses;
import io.sagaledger.model.SagaDetails;
import io.sagaledger.model.TransferState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** Keeps the retry of a group that its coordinator has lost from paying again the legs that other shards have completed. */
public final class SurvivingLegs {
    private SurvivingLegs() {}

    /** No money is missing, so the loss has only the leg's id, under whose key hash a retry finds it. */
    static void recordLeg(GroupWindow.CommittedLeg leg, LossTable losses, long timeMillis) {
        if (losses.findLoss(leg.id(), false) == null) {
            losses.putLoss(new Loss(
                    Losses.Transfer.ofAmount(leg.id(), "", 0, timeMillis),
                    Loss.State.SURVIVING_LEG,
                    leg.group().legsHash(),
                    0));
        }
    }

    /** Returns {@code group} with the surviving legs of an earlier attempt in place of those that it has not started. */
    public static OpenGroup adoptLegs(OpenGroup group, LossTable losses, LevelRules rules) {
        if (losses.isEmpty()) {
            return group;
        }
        GroupMembership membership = Objects.requireNonNull(
                SagaDetails.decode(group.details()).attributes().group());
        List<LegStatus> adopted = new ArrayList<>();
        for (GroupLeg leg : group.legs()) {
            losses.listByKeyHash(membership.withLegIndex(leg.index()).getLegKeyHash()).stream()
                    .filter(loss ->
                            loss.state() == Loss.State.SURVIVING_LEG && loss.stateValue() == membership.legsHash())
                    .filter(_ -> group.legStatuses().findStatus(leg.index()) == null)
                    .min(Comparator.comparing(Loss::transfer, Losses.Transfer.ORDER))
                    .ifPresent(loss -> {
                        losses.putLoss(loss.withState(Loss.State.RETRIED, 0));
                        LegStatus status = LegStatus.ofSurvivor(
                                leg.index(), loss.transfer().id(), TransferState.COMPLETED);
                        adopted.add(rules.defersAborts() ? status.toAdopted() : status);
                    });
        }
        return group.withStatuses(adopted);
    }
}
