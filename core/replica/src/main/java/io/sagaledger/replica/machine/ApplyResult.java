package io.sagaledger.replica.machine;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A response, or what produces it. */
public sealed interface ApplyResult {
    record Ready(MachineResponse response) implements ApplyResult {}

    /** A frequent response. The machine reuses {@code response} for its next command. */
    record ReadyRow(ResponseRow response) implements ApplyResult {}

    /** Is answered by the first {@link Effect.StateChange} of {@code waitKey} whose state has its bit in {@code stateMask}. */
    record AwaitingState(long waitKey, int stateMask) implements ApplyResult {}

    /** Runs off the apply thread, so {@code task} uses only the history and immutable values. Its result does not wait for a change. */
    record Deferred(Function<HistoryReader, ApplyResult> task) implements ApplyResult {}

    /**
     * A {@code read} of up to {@code recordCount} records. Few of one participant's records are read at a time, so that they delay nobody
     * else. It is or yields a {@link Deferred}.
     */
    record BulkRead(int participantId, int recordCount, boolean isReplay, ApplyResult read) implements ApplyResult {
        public BulkRead(int participantId, int recordCount, ApplyResult read) {
            this(participantId, recordCount, false, read);
        }

        /** Creates a read of a stream that is catching up. It would fall further behind in a queue with the participant's other reads. */
        public static BulkRead createReplay(int participantId, ApplyResult read) {
            return new BulkRead(participantId, Integer.MAX_VALUE, true, read);
        }

        /** Reads with the same id share a limit. */
        public int getQueueId() {
            return isReplay ? ~participantId : participantId;
        }

        /** Creates a read of unknown size, which runs alone. */
        public BulkRead(int participantId, ApplyResult read) {
            this(participantId, Integer.MAX_VALUE, read);
        }
    }

    /** A read that also needs the state of the shard's channels. {@code read} runs at once, on the apply thread. */
    record GenerationRead(Function<ReconciledGenerations, ApplyResult> read) implements ApplyResult {}

    /** Waits for the first {@link Effect.NotifyWaiter} or {@link Effect.StateChange} of {@code waitKey} from which {@code resolver} derives a response. */
    record Pending(long waitKey, Function<MachineResponse, @Nullable MachineResponse> resolver)
            implements ApplyResult {}

    /**
     * The write had no effect and used no key. The replica submits it again: at once, or at its next tick if {@code delayed}.
     *
     * @param awaitsOtherShards the write needs messages from other shards, so its timeout refuses it instead of trying another replica
     */
    record Resubmit(boolean delayed, boolean awaitsOtherShards) implements ApplyResult {
        public static final Resubmit AFTER_OTHER_SHARDS = new Resubmit(true, true);

        public Resubmit(boolean delayed) {
            this(delayed, false);
        }
    }
}
