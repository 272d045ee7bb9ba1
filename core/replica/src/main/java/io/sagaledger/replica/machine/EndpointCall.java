package io.sagaledger.replica.machine;

/** A call to a participant's endpoint, which the owner repeats until it is answered or no longer pending. */
public interface EndpointCall {
    int participantId();

    /** Selects one of the participant's endpoints. Each has its own queue of calls. */
    default int getEndpointIndex() {
        return 0;
    }

    /** Returns the value by which {@link ReplicatedStateMachine#findNotice} finds this call, if it is a notice. */
    long getNoticeId();

    /** Returns an upper bound of the bytes that the call adds to a post. */
    int estimateBytes();

    /** Returns the log time at which a request expires. Requests that were posted together usually have similar ones. */
    long deadlineMillis();

    /** Returns whether no payment waits for the answer. */
    boolean isNotice();
}
