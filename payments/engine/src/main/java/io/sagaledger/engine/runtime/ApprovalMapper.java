package io.sagaledger.engine.runtime;

import io.sagaledger.engine.context.ApprovalTask;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.transfer.RecordCancelDelivered;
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
        if (participant == null || participant.approvalUrl() == null) {
            return null;
        }
        List<ApprovalBatch.Line> lines = calls.lines().stream()
                .map(line -> new ApprovalBatch.Line((ApprovalTask) line.call(), line.epoch()))
                .toList();
        return new ApprovalBatch(participant, calls.site(), calls.leaseExpiryNanos(), lines);
    }

    static EndpointBatch.Outcome mapVerdict(EndpointBatch.Line line, Map<TransferId, ApprovalBatch.Verdict> verdicts) {
        ApprovalTask task = (ApprovalTask) line.call();
        if (task.cancel()) {
            return new EndpointBatch.Outcome(true, new RecordCancelDelivered(task.id(), line.epoch()));
        }
        ApprovalBatch.Verdict verdict = verdicts.get(task.id());
        return switch (verdict) {
            case null -> EndpointBatch.Outcome.UNANSWERED;
            case PENDING -> new EndpointBatch.Outcome(true, null);
            case APPROVED, DECLINED ->
                new EndpointBatch.Outcome(
                        true, new SubmitVerdict(task.id(), verdict == ApprovalBatch.Verdict.APPROVED, line.epoch()));
        };
    }
}
