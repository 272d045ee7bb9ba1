package io.sagaledger.replica;

/**
 * The backlog of one worker.
 *
 * @param delayNanos how much queues add to a commit, as the median of the replicas
 * @param waitingCount the requests that wait for admission
 */
public record AdmissionStatus(long delayNanos, int waitingCount) {}
