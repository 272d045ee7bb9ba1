package io.sagaledger.storage.snapshotcopy;

import io.sagaledger.consensus.FrameSender;
import io.sagaledger.storage.StorageConfig;
import io.sagaledger.storage.StoragePorts;
import io.sagaledger.storage.StorageSizes;
import io.sagaledger.storage.history.Pages;
import io.sagaledger.storage.wire.ResourceKind;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Runs the downloads of a node. The receiver requests every chunk, so one window and one rate limit cover all of them, and a
 * source keeps no download state that a restart of either side could invalidate. Thread-safe.
 *
 * <p>A source replies in the order of the requests, so a request is repeated only once a later one has been answered. A repetition
 * after a timeout would queue a second copy on a slow link. A silent source gets a probe instead, whose reply is small.
 */
final class Downloader {
    private static final long RETRY_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();
    private static final int MAX_SENDS_PER_SOURCE = 8;

    /** A source has failed after this time without a reply, plus the time that its next reply takes on a slow link. */
    private static final long SILENCE_TIMEOUT_NANOS = Duration.ofSeconds(4).toNanos();

    /** 0.25 Mbit/s, or half of the slowest supported link. */
    private static final long MAX_NANOS_PER_BYTE = 32_000;

    private static final double MAX_BURST_SECONDS = 0.025;
    private static final double NANOS_PER_SECOND = 1e9;

    /** The progress of one download. */
    private static final class Progress {
        final Download download;
        long nextPosition;
        int unansweredCount;
        int sourceIndex;
        int consecutiveFailureCount;

        Progress(Download download) {
            this.download = download;
            this.nextPosition = download.startPosition();
        }

        int getSourceNode() {
            return download.sourceNodes().get(sourceIndex);
        }
    }

    /** An unanswered request to the current source of its download. */
    private static final class PendingRequest {
        final Progress progress;
        final SnapshotCopyMessage.Request message;
        long sendNanos;
        int sendCount;

        /** The lowest id of a request that was created after the latest send of this one. */
        long nextRequestId;

        PendingRequest(Progress progress, SnapshotCopyMessage.Request message) {
            this.progress = progress;
            this.message = message;
        }
    }

    /** What one peer has answered. */
    private static final class Source {
        long answeredRequestId;
        long replyNanos;
        long probeNanos;

        Source(long answeredRequestId, long nowNanos) {
            this.answeredRequestId = answeredRequestId;
            this.replyNanos = nowNanos;
            this.probeNanos = nowNanos;
        }
    }

    private final StorageSizes sizes;
    private final FrameSender sender;
    private final LongSupplier monotonicNanos;
    private final Executor historyQueue;
    private final int chunkBytes;

    /** The downloads with unrequested chunks, served round-robin. */
    private final ArrayDeque<Progress> readyDownloads = new ArrayDeque<>();

    /** In the order of their first send. */
    private final SequencedMap<Long, PendingRequest> requestsById = new LinkedHashMap<>();

    private final Map<Integer, Source> sourcesByNode = new HashMap<>();

    private long nextRequestId;
    private long windowUsedBytes;
    private double budgetBytes;
    private long budgetNanos;
    private boolean paused;

    Downloader(StorageConfig config, StoragePorts ports, Executor historyQueue) {
        this.sizes = config.sizes();
        this.sender = ports.sender();
        this.monotonicNanos = ports.monotonicNanos();
        this.historyQueue = historyQueue;
        this.chunkBytes = Math.ceilDiv(sizes.copyChunkBytes(), Pages.PAGE_BYTES) * Pages.PAGE_BYTES;
        // A late reply to an earlier process run must not match a request of this one.
        this.nextRequestId = new SplittableRandom(config.bootNonce()).nextLong();
        this.budgetNanos = monotonicNanos.getAsLong();
    }

    synchronized void startDownload(Download download) {
        Progress progress = new Progress(download);
        if (download.startPosition() >= download.endPosition()
                || download.sourceNodes().isEmpty()) {
            finishDownload(progress);
        } else {
            readyDownloads.add(progress);
            requestChunks();
        }
    }

    synchronized void onData(int sourceNode, SnapshotCopyMessage.Data data) {
        recordReply(sourceNode, data.requestId());
        PendingRequest request = requestsById.get(data.requestId());
        if (request == null || !hasExpectedLength(request.message, data)) {
            return;
        }
        requestsById.remove(data.requestId());
        Progress progress = request.progress;
        progress.unansweredCount--;
        progress.consecutiveFailureCount = 0;
        listRequests(progress).forEach(other -> other.sendCount = 1);
        Download download = progress.download;
        download.scope()
                .submitTask(
                        historyQueue, () -> download.sink().acceptChunk(request.message.position(), data.content()));
        historyQueue.execute(() -> releaseWindow(request.message.length()));
        if (progress.unansweredCount == 0 && progress.nextPosition == download.endPosition()) {
            finishDownload(progress);
        }
    }

    synchronized void onUnavailable(int sourceNode, long requestId) {
        recordReply(sourceNode, requestId);
        PendingRequest request = requestsById.get(requestId);
        if (request != null && request.progress.getSourceNode() == sourceNode) {
            switchSource(request.progress);
        }
    }

    synchronized void setPaused(boolean newPaused) {
        paused = newPaused;
    }

    synchronized void runTimers() {
        long nowNanos = monotonicNanos.getAsLong();
        for (PendingRequest request : List.copyOf(requestsById.values())) {
            if (nowNanos - request.sendNanos >= RETRY_TIMEOUT_NANOS
                    && requestsById.containsKey(request.message.requestId())) {
                checkOverdueRequest(request, nowNanos);
            }
        }
        requestChunks();
    }

    private static boolean hasExpectedLength(SnapshotCopyMessage.Request request, SnapshotCopyMessage.Data data) {
        return request.resource().kind() == ResourceKind.OFFER || data.content().getRemaining() == request.length();
    }

    private void checkOverdueRequest(PendingRequest request, long nowNanos) {
        int sourceNode = request.progress.getSourceNode();
        Source source = getSource(sourceNode);
        long silenceNanos = Math.min(nowNanos - request.sendNanos, nowNanos - source.replyNanos);
        if (source.answeredRequestId - request.nextRequestId >= 0) {
            if (request.sendCount < MAX_SENDS_PER_SOURCE) {
                sendRequest(request);
            } else {
                switchSource(request.progress);
            }
        } else if (silenceNanos >= SILENCE_TIMEOUT_NANOS
                && silenceNanos >= SILENCE_TIMEOUT_NANOS + findMaxRequestLength(sourceNode) * MAX_NANOS_PER_BYTE) {
            switchSource(request.progress);
        } else if (nowNanos - source.replyNanos >= RETRY_TIMEOUT_NANOS
                && nowNanos - source.probeNanos >= RETRY_TIMEOUT_NANOS) {
            source.probeNanos = nowNanos;
            var resource = new Resource(request.message.resource().shard(), ResourceKind.STATE, 0);
            sender.sendFrame(
                    sourceNode, new SnapshotCopyMessage.Request(nextRequestId++, resource, 0, 1).encodeFrame());
        }
    }

    private int findMaxRequestLength(int sourceNode) {
        return requestsById.values().stream()
                .filter(request -> request.progress.getSourceNode() == sourceNode)
                .mapToInt(request -> request.message.length())
                .max()
                .orElse(0);
    }

    /** Counts the replies to probes and to abandoned requests too, because they occupy the same link. */
    private void recordReply(int sourceNode, long requestId) {
        Source source = sourcesByNode.get(sourceNode);
        if (source != null) {
            source.replyNanos = monotonicNanos.getAsLong();
            if (Long.compareUnsigned(requestId - source.answeredRequestId, nextRequestId - source.answeredRequestId)
                    < 0) {
                source.answeredRequestId = requestId;
            }
        }
    }

    private Source getSource(int sourceNode) {
        return Objects.requireNonNull(sourcesByNode.get(sourceNode));
    }

    private synchronized void releaseWindow(int length) {
        windowUsedBytes -= length;
        requestChunks();
    }

    private void requestChunks() {
        refillBudget();
        while (!paused && !readyDownloads.isEmpty() && windowUsedBytes < sizes.copyWindowBytes() && budgetBytes >= 0) {
            Progress progress = readyDownloads.removeFirst();
            if (progress.download.scope().isActive()) {
                requestNextChunk(progress);
            }
        }
    }

    private void requestNextChunk(Progress progress) {
        Download download = progress.download;
        int length = (int) Math.min(chunkBytes, download.endPosition() - progress.nextPosition);
        var message =
                new SnapshotCopyMessage.Request(nextRequestId++, download.resource(), progress.nextPosition, length);
        PendingRequest request = new PendingRequest(progress, message);
        requestsById.put(message.requestId(), request);
        windowUsedBytes += length;
        budgetBytes -= length;
        progress.unansweredCount++;
        progress.nextPosition += length;
        if (progress.nextPosition < download.endPosition()) {
            readyDownloads.add(progress);
        }
        sendRequest(request);
    }

    private void refillBudget() {
        long nowNanos = monotonicNanos.getAsLong();
        double elapsedSeconds = (nowNanos - budgetNanos) / NANOS_PER_SECOND;
        long bytesPerSecond = sizes.copyBytesPerSecond();
        budgetBytes = Math.min(budgetBytes + elapsedSeconds * bytesPerSecond, MAX_BURST_SECONDS * bytesPerSecond);
        budgetNanos = nowNanos;
    }

    private void sendRequest(PendingRequest request) {
        request.sendCount++;
        request.sendNanos = monotonicNanos.getAsLong();
        request.nextRequestId = nextRequestId;
        sourcesByNode.computeIfAbsent(
                request.progress.getSourceNode(), _ -> new Source(nextRequestId - 1, request.sendNanos));
        sender.sendFrame(request.progress.getSourceNode(), request.message.encodeFrame());
    }

    private void switchSource(Progress progress) {
        int sourceCount = progress.download.sourceNodes().size();
        if (++progress.consecutiveFailureCount >= sourceCount) {
            finishDownload(progress);
            return;
        }
        progress.sourceIndex = (progress.sourceIndex + 1) % sourceCount;
        for (PendingRequest request : listRequests(progress)) {
            request.sendCount = 0;
            sendRequest(request);
        }
    }

    private void finishDownload(Progress progress) {
        readyDownloads.remove(progress);
        List<PendingRequest> unanswered = listRequests(progress);
        for (PendingRequest request : unanswered) {
            requestsById.remove(request.message.requestId());
            windowUsedBytes -= request.message.length();
        }
        long reachedPosition = unanswered.isEmpty()
                ? progress.nextPosition
                : unanswered.getFirst().message.position();
        Download download = progress.download;
        boolean succeeded = reachedPosition >= download.endPosition();
        download.scope().submitTask(historyQueue, () -> download.completion().onFinished(succeeded, reachedPosition));
    }

    private List<PendingRequest> listRequests(Progress progress) {
        return requestsById.values().stream()
                .filter(request -> request.progress.equals(progress))
                .toList();
    }
}
