package io.sagaledger.approval;

import io.sagaledger.client.Message;
import io.sagaledger.client.MessageHandler;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies a policy to pulled messages. The client's consumer keeps the streams, acknowledges and filters repetitions. */
public final class PullingBank implements MessageHandler {
    private final ApprovalPolicy policy;

    public PullingBank(ApprovalPolicy policy) {
        this.policy = policy;
    }

    @Override
    public @Nullable Verdict decideRequest(Message request) throws InterruptedException {
        Decision decision;
        synchronized (this) {
            decision = policy.decideTransfer(toRequest(request));
        }
        Thread.sleep(decision.delayMillis());
        return switch (decision.verdict()) {
            case APPROVED -> Verdict.APPROVED;
            case DECLINED -> Verdict.createDecline(decision.reasonCode());
            case PENDING -> null;
        };
    }

    @Override
    public synchronized void recordOutcome(Message notice) {
        policy.recordOutcome(toRequest(notice));
    }

    @Override
    public synchronized void recordRecall(Message notice) {
        policy.recordRecall(toRequest(notice));
    }

    private static ApprovalRequest toRequest(Message message) {
        return new ApprovalRequest(
                ApprovalRequest.Type.valueOf(message.type().name()),
                message.transferId(),
                message.epoch(),
                message.site(),
                message.payer(),
                message.payee(),
                message.amount(),
                Instant.parse(message.deadline()).toEpochMilli(),
                Objects.requireNonNullElse(message.kind(), ""),
                Objects.requireNonNullElse(message.currency(), ""),
                message.reference(),
                message.metadata(),
                message.key(),
                message.reason(),
                message.reasonCode());
    }
}
