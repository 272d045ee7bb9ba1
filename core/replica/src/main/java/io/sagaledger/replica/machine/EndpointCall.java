package io.sagaledger.replica.machine;

/** A call to a participant's endpoint, which the owner repeats until it is answered or no longer pending. */
public interface EndpointCall {
    /** Each participant has its own queue of calls. */
    int participantId();
}
