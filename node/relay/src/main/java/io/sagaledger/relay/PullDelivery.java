package io.sagaledger.relay;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.model.Settings;
import io.sagaledger.relay.StreamListener.CloseReason;
import io.sagaledger.relay.wire.OpenStream;
import io.sagaledger.relay.wire.RelayState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The streams that participants have opened at one node. */
final class PullDelivery {
    private static final long ACKNOWLEDGEMENT_TIMEOUT_NANOS = 10_000_000_000L;

    /** Fewer bytes of notices wait for a request or for the next tick, because each write also causes an acknowledgement. */
    private static final int MAX_DELAYED_NOTICE_BYTES = 64 << 10;

    private static final int NODE_BITS = 16;

    /** With the node's bits, a stream id is below 2^53 and so exact in JavaScript. */
    private static final long MAX_STREAM_NUMBER = 1L << 37;

    private final int node;
    private final RelayLimits limits;
    private final RelayEnvironment environment;
    private final ResultFrames results;
    private final DeliveryStatistics statistics;
    private final SplittableRandom random;
    private final Map<Long, PullStream> streamsById = new LinkedHashMap<>();

    /** Each list is in the order of opening. */
    private final Map<Integer, List<PullStream>> streamsByParticipant = new HashMap<>();

    private final Set<PullStream> streamsToWrite = new LinkedHashSet<>();
    private long unwrittenBytes;

    PullDelivery(
            int node,
            long processId,
            RelayLimits limits,
            RelayEnvironment environment,
            ResultFrames results,
            DeliveryStatistics statistics) {
        this.node = node;
        this.limits = limits;
        this.environment = environment;
        this.results = results;
        this.statistics = statistics;
        random = new SplittableRandom(processId);
    }

    static int getNode(long streamId) {
        return (int) (streamId & ((1 << NODE_BITS) - 1));
    }

    /** Returns the id of the new stream, or 0 if it is refused. */
    long openStream(int participantId, StreamListener listener, boolean isServing, Routes routes) {
        long id;
        do {
            id = random.nextLong(1, MAX_STREAM_NUMBER) << NODE_BITS | node;
        } while (streamsById.containsKey(id));
        var stream = new PullStream(id, participantId, environment.getLogTimeMillis(), listener);
        int otherCount =
                listStreams(participantId).size() + countEarlierRemoteStreams(participantId, Long.MAX_VALUE, routes);
        CloseReason refusal = findCloseReason(participantId, otherCount, isServing);
        if (refusal != null) {
            listener.onClosed(refusal);
            return 0;
        }
        streamsById.put(id, stream);
        streamsByParticipant
                .computeIfAbsent(participantId, _ -> new ArrayList<>())
                .add(stream);
        listener.onOpened(id);
        return id;
    }

    private List<PullStream> listStreams(int participantId) {
        return streamsByParticipant.getOrDefault(participantId, List.of());
    }

    /** All nodes order the streams alike, so if several open at once beyond {@code max_streams}, only the excess closes. */
    private int countEarlierRemoteStreams(int participantId, long openedMillis, Routes routes) {
        int count = 0;
        for (Routes.StreamLocation other : routes.listStreams(participantId)) {
            boolean isEarlier =
                    other.openedMillis() == openedMillis ? other.node() < node : other.openedMillis() < openedMillis;
            count += other.node() != node && isEarlier ? 1 : 0;
        }
        return count;
    }

    private @Nullable CloseReason findCloseReason(int participantId, int earlierStreamCount, boolean isServing) {
        Settings.Participant participant =
                environment.getSettings().participantsById().get(participantId);
        if (!isServing) {
            return CloseReason.NODE_UNAVAILABLE;
        }
        if (participant == null || !participant.pullsMessages()) {
            return CloseReason.NOT_PULLING;
        }
        return earlierStreamCount >= participant.maxStreams() ? CloseReason.TOO_MANY_STREAMS : null;
    }

    void addBatch(RelayedBatch batch, ByteReader text, long nowNanos) {
        PullStream selected = null;
        long participantBytes = 0;
        for (PullStream stream : listStreams(batch.endpoint.participantId())) {
            participantBytes += stream.getUnwrittenBytes();
            selected = selected == null || isBetterStream(stream, selected, nowNanos) ? stream : selected;
        }
        // A participant may use as much as remains free.
        if (selected == null || participantBytes >= limits.maxWaitingBytes() - unwrittenBytes) {
            results.reportResult(batch, ResultType.STREAM_LOST);
            return;
        }
        unwrittenBytes -= selected.getUnwrittenBytes();
        selected.addBatch(batch, text, nowNanos);
        unwrittenBytes += selected.getUnwrittenBytes();
        if (!batch.requests.isEmpty() || selected.getUnwrittenBytes() >= MAX_DELAYED_NOTICE_BYTES) {
            streamsToWrite.add(selected);
        }
    }

    private static boolean isBetterStream(PullStream stream, PullStream other, long nowNanos) {
        return stream.isStalled(nowNanos) == other.isStalled(nowNanos)
                ? stream.getUnacknowledgedCount() < other.getUnacknowledgedCount()
                : other.isStalled(nowNanos);
    }

    void setWritable(long streamId, boolean isWritable) {
        PullStream stream = streamsById.get(streamId);
        if (stream != null) {
            stream.isWritable = isWritable;
            streamsToWrite.add(stream);
        }
    }

    void writeLines(long nowNanos) {
        for (PullStream stream : streamsToWrite) {
            dropExpiredLines(stream, nowNanos);
            if (stream.isWritable && stream.getUnwrittenBytes() > 0) {
                unwrittenBytes -= stream.getUnwrittenBytes();
                stream.writeLines();
            }
        }
        streamsToWrite.clear();
    }

    private void dropExpiredLines(PullStream stream, long nowNanos) {
        if (stream.hasExpiredLines(nowNanos)) {
            unwrittenBytes -= stream.getUnwrittenBytes();
            stream.dropUnwrittenLines(this::reportLoss);
        }
    }

    private void reportLoss(PullStream.Entry entry) {
        results.reportResult(entry.batch(), ResultType.STREAM_LOST);
    }

    void acknowledgeLines(int participantId, long streamId, long sequence) {
        PullStream stream = streamsById.get(streamId);
        if (stream == null || stream.participantId != participantId) {
            return;
        }
        long nowNanos = environment.getNanoTime();
        DeliveryStatistics.Counters counters = statistics.getCounters(participantId);
        boolean isValid = stream.tryAcknowledge(sequence, nowNanos, entry -> {
            counters.recordDelivery(entry.batch(), nowNanos - entry.addedNanos());
            results.reportResult(entry.batch(), ResultType.ACKNOWLEDGED);
        });
        if (!isValid) {
            endStream(stream, CloseReason.INVALID_ACKNOWLEDGEMENT);
        }
    }

    private void endStream(PullStream stream, CloseReason reason) {
        closeStream(stream.id);
        stream.listener.onClosed(reason);
    }

    void closeStream(long streamId) {
        PullStream stream = streamsById.remove(streamId);
        if (stream != null) {
            streamsByParticipant.computeIfPresent(
                    stream.participantId, (_, streams) -> streams.remove(stream) && streams.isEmpty() ? null : streams);
            unwrittenBytes -= stream.getUnwrittenBytes();
            stream.dropAllEntries(this::reportLoss);
        }
    }

    /** Applies the timeouts and the current settings, and adds the streams that stay open to {@code state}. */
    void onTick(RelayState.Builder state, Routes routes, long nowNanos) {
        for (PullStream stream : List.copyOf(streamsById.values())) {
            int earlierCount = listStreams(stream.participantId).indexOf(stream)
                    + countEarlierRemoteStreams(stream.participantId, stream.openedMillis, routes);
            CloseReason reason = stream.hasEntryFrom(nowNanos - ACKNOWLEDGEMENT_TIMEOUT_NANOS)
                    ? CloseReason.NOT_ACKNOWLEDGED
                    : findCloseReason(stream.participantId, earlierCount, state.getServing());
            if (reason != null) {
                endStream(stream, reason);
                continue;
            }
            if (stream.getUnwrittenBytes() > 0) {
                streamsToWrite.add(stream);
            }
            stream.shrinkBuffer();
            stream.markOverdueEntries(
                    nowNanos, entry -> results.reportResult(entry.batch(), ResultType.STREAM_OVERDUE));
            state.addStreams(OpenStream.newBuilder()
                    .setParticipantId(stream.participantId)
                    .setOpenedMillis(stream.openedMillis)
                    .setStalled(stream.isStalled(nowNanos))
                    .setSilent(stream.isSilent(nowNanos)));
        }
    }
}
