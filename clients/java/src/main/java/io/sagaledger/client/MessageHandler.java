package io.sagaledger.client;

import org.jspecify.annotations.Nullable;

/**
 * A participant's part of a {@link MessageConsumer}. Each call has its own virtual thread and may block. An exception ends the consumer.
 * The consumer filters repetitions for at least 15 s, but one can still arrive later, at another consumer or after a restart.
 */
public interface MessageHandler {
    /** The answer to an approval request. Only a decline stores {@code reasonCode}. */
    record Verdict(boolean approved, @Nullable String reasonCode) {
        public static final Verdict APPROVED = new Verdict(true, null);

        public static Verdict createDecline(@Nullable String reasonCode) {
            return new Verdict(false, reasonCode);
        }
    }

    /**
     * Returns the verdict, which the consumer submits, again if a new owner asks. With null, the caller submits it by {@link
     * SagaledgerClient#submitVerdict}, and this is called again for each higher epoch.
     */
    @Nullable
    Verdict decideRequest(Message request) throws InterruptedException;

    /** Stores the outcome of a transfer. The notice is acknowledged when this returns, and is then never sent again. */
    void recordOutcome(Message notice) throws InterruptedException;

    /** Like {@link #recordOutcome}, for the request or the outcome of a recall. By default it discards the notice, and the recall stays open. */
    default void recordRecall(Message notice) throws InterruptedException {}
}
