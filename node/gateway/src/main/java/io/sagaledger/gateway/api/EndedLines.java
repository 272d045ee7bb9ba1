package io.sagaledger.gateway.api;

import io.sagaledger.gateway.operation.GatewayMetrics;
import io.sagaledger.gateway.operation.ParticipantQueue;
import io.sagaledger.memory.MemoryBudget;

/**
 * Accounts for the ended lines of one batch together. An atomic update for each line would wait for the cache misses of writing its result,
 * which otherwise overlap with the next line.
 */
final class EndedLines {
    private final GatewayMetrics metrics;
    private final ParticipantQueue queue;
    private final MemoryBudget.Reservation reservation;
    private int operationCount;
    private long reservedBytes;

    /** The latest results, which all have {@code lastStatus}. */
    private int resultCount;

    private int lastStatus;

    EndedLines(GatewayMetrics metrics, ParticipantQueue queue, MemoryBudget.Reservation reservation) {
        this.metrics = metrics;
        this.queue = queue;
        this.reservation = reservation;
    }

    void addOperation(long operationBytes) {
        operationCount++;
        reservedBytes += operationBytes;
    }

    void addResult(int status) {
        if (status != lastStatus) {
            publishResults();
            lastStatus = status;
        }
        resultCount++;
    }

    /** Releases the operations and their memory, and counts the results. */
    void publishLines() {
        publishResults();
        if (operationCount > 0) {
            queue.releaseOperations(operationCount);
            reservation.releaseBytes(reservedBytes);
            operationCount = 0;
            reservedBytes = 0;
        }
    }

    private void publishResults() {
        if (resultCount > 0) {
            metrics.recordResults(lastStatus, resultCount);
            queue.recordResults(lastStatus, resultCount);
            resultCount = 0;
        }
    }
}
