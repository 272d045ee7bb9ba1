package io.sagaledger.engine.runtime;

import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.transfer.RecordNoticeDelivered;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.replica.EndpointBatch;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Maps the runtime's endpoint calls to approval batches, and verdicts to the writes that the owner logs. */
final class ApprovalMapper {
    private ApprovalMapper() {}

    /** Returns null if the participant has no endpoint, or if a forced recovery has lost the participant. */
    static @Nullable ApprovalBatch createBatch(EndpointBatch calls) {
        Settings.Participant participant =
                ((Settings) calls.settings()).participantsById().get(calls.participantId());
        ApprovalRole role = ((ApprovalTask) calls.lines().getFirst().call()).role();
        if (participant == null || participant.findEndpointUrl(role) == null) {
            return null;
        }
        List<ApprovalBatch.Line> lines = calls.lines().stream()
                .map(line -> new ApprovalBatch.Line((ApprovalTask) line.call(), line.epoch()))
                .toList();
        return new ApprovalBatch(participant, role, calls.site(), calls.leaseExpiryNanos(), lines);
    }

    static EndpointBatch.Outcome mapVerdict(EndpointBatch.Line line, Map<TransferId, ApprovalBatch.Answer> verdicts) {
        ApprovalTask task = (ApprovalTask) line.call();
        if (task.isNotice()) {
            return new EndpointBatch.Outcome(
                    true,
                    new RecordNoticeDelivered(task.id().shard(), task.id().sequence(), task.role(), line.epoch()));
        }
        ApprovalBatch.Answer answer = verdicts.get(task.id());
        if (answer == null) {
            return EndpointBatch.Outcome.UNANSWERED;
        }
        return new EndpointBatch.Outcome(
                true,
                switch (answer.verdict()) {
                    case PENDING -> null;
                    case APPROVED -> new SubmitVerdict(task.id(), task.role(), true, line.epoch(), null);
                    case DECLINED ->
                        new SubmitVerdict(task.id(), task.role(), false, line.epoch(), answer.reasonCode());
                });
    }
}
