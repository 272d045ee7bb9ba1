package io.sagaledger.bench.workload;

import com.carrotsearch.hppc.LongArrayList;
import io.sagaledger.bench.check.ExpectedSaga;
import io.sagaledger.bench.check.Outcome;
import io.sagaledger.bench.check.OutcomeTable;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.client.SagaState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One worker's access to the sagas of all workers. A hold is opened by its payer's worker and decided by its payee's,
 * so the outcomes and the open holds are shared.
 */
final class SagaRegistry {
    private static final int SAGAS_PER_TIMESTAMP = 1024;
    /** A run that outlasts the key period has too many sagas to keep every id. */
    private static final int SAGAS_PER_STORED_ID = 256;

    private final LongArrayList planningTimesMillis = new LongArrayList();
    private final Map<Long, String> sampledIdsBySequence = new HashMap<>();
    private final WorkloadConfig config;
    private final int workerIndex;
    private final SagaPlanner planner;
    private final List<OutcomeTable> outcomesByWorker;
    private final List<OpenHolds> holdsByParticipant;
    private long sagaCount;

    private SagaRegistry(
            WorkloadConfig config,
            int workerIndex,
            long keyNonce,
            List<OutcomeTable> outcomesByWorker,
            List<OpenHolds> holdsByParticipant) {
        this.config = config;
        this.workerIndex = workerIndex;
        planner = new SagaPlanner(config, keyNonce);
        this.outcomesByWorker = outcomesByWorker;
        this.holdsByParticipant = holdsByParticipant;
    }

    /** Returns one registry per worker. */
    static List<SagaRegistry> createRegistries(WorkloadConfig config, long keyNonce) {
        List<OutcomeTable> outcomes = Stream.generate(OutcomeTable::new)
                .limit(config.participantCount())
                .toList();
        List<OpenHolds> holds =
                Stream.generate(OpenHolds::new).limit(config.participantCount()).toList();
        return IntStream.range(0, config.participantCount())
                .mapToObj(index -> new SagaRegistry(config, index, keyNonce, outcomes, holds))
                .toList();
    }

    SagaPlan planNextSaga() {
        if (sagaCount % SAGAS_PER_TIMESTAMP == 0) {
            planningTimesMillis.add(System.currentTimeMillis());
        }
        return getOwnSaga(sagaCount++);
    }

    SagaPlan getOwnSaga(long sequence) {
        return planner.planSaga(workerIndex, sequence);
    }

    SagaPlan getSaga(OpenHolds.Hold hold) {
        return planner.planSaga(hold.workerIndex(), hold.sequence());
    }

    Outcome getOutcome(SagaPlan plan) {
        return outcomesByWorker.get(plan.workerIndex()).getOutcome(plan.sequence());
    }

    void setOutcome(SagaPlan plan, Outcome outcome) {
        outcomesByWorker.get(plan.workerIndex()).setOutcome(plan.sequence(), outcome);
    }

    /** Records the answer to a saga's creation, and passes an open hold to its payee's participant. */
    void recordCreation(SagaPlan plan, Result result) {
        recordOwnAnswer(plan.sequence(), result);
        if (result.state == SagaState.HELD && plan.kind() != SagaKind.ABANDONED_HOLD) {
            holdsByParticipant
                    .get(config.getParticipantIndex(plan.request().payee()))
                    .addHold(new OpenHolds.Hold(workerIndex, plan.sequence(), result.transferId));
        }
    }

    /** Records the answer to a creation that is not an open hold. */
    Outcome recordOwnAnswer(long sequence, Result result) {
        Outcome outcome = Outcome.fromResult(result);
        outcomesByWorker.get(workerIndex).setOutcome(sequence, outcome);
        if (sequence % SAGAS_PER_STORED_ID == 0) {
            sampledIdsBySequence.put(sequence, result.transferId);
        }
        return outcome;
    }

    /** Returns the holds that this worker decides. */
    OpenHolds getOpenHolds() {
        return holdsByParticipant.get(workerIndex);
    }

    @Nullable
    ExpectedSaga getExpectedSaga(long sequence) {
        if (sequence >= sagaCount) {
            return null;
        }
        SagaPlan plan = getOwnSaga(sequence);
        return new ExpectedSaga(
                plan.request(),
                getOutcome(plan),
                plan.capturedAmount(),
                planningTimesMillis.get((int) (sequence / SAGAS_PER_TIMESTAMP)),
                sampledIdsBySequence.get(sequence));
    }
}
