package io.sagaledger.replica;

import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;
import io.sagaledger.replica.machine.EndpointCall;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineSettings;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Calls to one endpoint of a participant, whose owners had their leases when they sent them. The worker's thread ends a batch with exactly
 * one call of {@link #onResponse} or {@link #onFailure}.
 */
public interface EndpointBatch {
    /** Selects the batches, of any workers, with which a batch may share a post. */
    enum MergeGroup implements Coded {
        NEW(0),
        /** The notices of earlier owners, which the endpoint may have refused. */
        INHERITED(1),
        /** The batch is posted alone, because the endpoint has refused a post with one of its calls. */
        NONE(2),
        /** The batch is posted alone, because the endpoint is still deciding its repeated requests, and would delay them for others. */
        COHORT(3);

        public static final CodeTable<MergeGroup> CODES = CodeTable.of(MergeGroup.class);

        private final int code;

        MergeGroup(int code) {
            this.code = code;
        }

        @Override
        public int getCode() {
            return code;
        }
    }

    /** Why a batch failed. */
    enum Failure {
        /** The endpoint or its relay is unreachable or limits its load, so smaller posts would only add to that load. */
        UNAVAILABLE,
        /** One of the calls may be the cause. */
        REFUSED,
        /** One of the calls may be the cause, or one of another batch in the same post. */
        REFUSED_MERGED
    }

    /**
     * What a response means for one call.
     *
     * @param answered false if the call must be repeated
     * @param write what the owner logs, with the operator's rights, if its epoch has not ended. It has no idempotency key.
     */
    record Outcome(boolean answered, @Nullable MachineRequest write) {
        public static final Outcome UNANSWERED = new Outcome(false, null);
    }

    MachineSettings getSettings();

    MergeGroup getMergeGroup();

    int getCallCount();

    EndpointCall getCall(int index);

    /** Returns the epoch that fences the call at {@code index}. */
    long getEpoch(int index);

    /** Has the calls sent once more, because the response is late. The batch stays open. */
    void onOverdue();

    /** Calls {@code outcomes} once for each index, in ascending order. */
    void onResponse(IntFunction<Outcome> outcomes);

    void onFailure(Failure failure);
}
