package io.sagaledger.simulator.cluster;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;

import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.simulator.runtime.TaskGroup;
import io.sagaledger.simulator.runtime.Trace;
import io.sagaledger.simulator.runtime.TraceEvent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;

/** A participant's approval service. It records every call, and answers by a replaceable policy. */
public final class ApprovalEndpoint {
    /** The approval URL of simulated participants. Nothing connects to it. */
    public static final String URL = "http://approval.invalid/";

    private static final long TYPICAL_RESPONSE_NANOS = 40 * MILLISECOND;
    private static final long TYPICAL_FAILURE_NANOS = 100 * MILLISECOND;

    private final SplittableRandom random;
    private final Trace trace;
    private final List<ApprovalBatch.Line> calls = new ArrayList<>();
    private final Set<SubmitVerdict> answers = new HashSet<>();
    private final Set<Notice> notices = new HashSet<>();
    private Function<ApprovalBatch.Line, ApprovalBatch.Verdict> policy = _ -> ApprovalBatch.Verdict.APPROVED;
    private double failureProbability;

    private record Notice(TransferId id, ApprovalRole role) {}

    ApprovalEndpoint(SplittableRandom random, Trace trace) {
        this.random = random;
        this.trace = trace;
    }

    public void setPolicy(Function<ApprovalBatch.Line, ApprovalBatch.Verdict> policy) {
        this.policy = policy;
    }

    /** Sets the fraction of posts of which the request or the response is lost. */
    public void setFailureProbability(double probability) {
        failureProbability = probability;
    }

    /** Returns the received lines in order of arrival. */
    public List<ApprovalBatch.Line> getCalls() {
        return Collections.unmodifiableList(calls);
    }

    /** Returns whether the response to a post contained {@code verdict}. */
    public boolean hasAnswered(SubmitVerdict verdict) {
        return answers.contains(verdict);
    }

    public boolean hasReceivedNotice(TransferId id, ApprovalRole role) {
        return notices.contains(new Notice(id, role));
    }

    void receivePost(
            ApprovalBatch batch,
            TaskGroup caller,
            Consumer<Map<TransferId, ApprovalBatch.Answer>> onVerdicts,
            Runnable onFailure) {
        if (random.nextDouble() >= failureProbability) {
            Map<TransferId, ApprovalBatch.Answer> verdicts = decideBatch(batch);
            caller.scheduleTask(caller.generateDelayNanos(TYPICAL_RESPONSE_NANOS), () -> onVerdicts.accept(verdicts));
            return;
        }
        if (random.nextBoolean()) {
            decideBatch(batch);
        }
        caller.scheduleTask(caller.generateDelayNanos(TYPICAL_FAILURE_NANOS), onFailure);
    }

    private Map<TransferId, ApprovalBatch.Answer> decideBatch(ApprovalBatch batch) {
        Map<TransferId, ApprovalBatch.Answer> verdicts = new HashMap<>();
        for (ApprovalBatch.Line line : batch.lines()) {
            calls.add(line);
            if (line.task().isNotice()) {
                trace.recordEvent(TraceEvent.OUTCOME_NOTIFIED, line);
                notices.add(new Notice(line.task().id(), batch.role()));
            } else {
                ApprovalBatch.Verdict verdict = policy.apply(line);
                trace.recordEvent(TraceEvent.APPROVAL_REQUESTED, line, verdict);
                verdicts.put(line.task().id(), new ApprovalBatch.Answer(verdict, null));
                if (verdict != ApprovalBatch.Verdict.PENDING) {
                    answers.add(new SubmitVerdict(
                            line.task().id(),
                            batch.role(),
                            verdict == ApprovalBatch.Verdict.APPROVED,
                            line.epoch(),
                            null));
                }
            }
        }
        return verdicts;
    }
}
