package io.sagaledger.transport;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.transport.OutboundConnection.Failure;
import io.sagaledger.transport.session.Carrier;
import io.sagaledger.transport.session.SegmentLimit;
import io.sagaledger.transport.session.SessionStatus;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maintains one session with one peer, dialing on demand. While datagrams carry the session, only its connection is replaced.
 * A frame enters at most one session, so it can be lost but never
 * duplicated. Unless stated, methods run on the event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The backoff is never cancelled.
final class OutboundLink implements OutboundConnection.Listener {
    static final long MAX_QUEUED_BYTES = 48L << 20;

    private static final Logger LOG = LoggerFactory.getLogger(OutboundLink.class);
    private static final long REDIAL_DELAY_MILLIS = 100;
    private static final int QUEUE_CHUNK_SIZE = 256;

    /** Spreads the handshakes of all links after a reload, and separates the attempts of one. */
    private static final long MAX_RENEWAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** How long a session with an untrusted certificate waits for a handshake that shows the peer's present one. */
    private static final long RENEWAL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final Dialer dialer;
    private final EventLoop eventLoop;
    private final BulkPacer bulkPacer;
    private final int node;
    private final ConnectionType type;
    private final Queue<OutboundFrame> queue = new MpscUnboundedArrayQueue<>(QUEUE_CHUNK_SIZE);
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AtomicLong timeoutCount = new AtomicLong();
    private final AtomicBoolean drainScheduled = new AtomicBoolean();
    private volatile long maxQueuedBytes = MAX_QUEUED_BYTES;
    private volatile long sessionQueuedBytes;
    private volatile byte @Nullable [] peerDescription;
    private volatile SessionStatus status = SessionStatus.NONE;

    /** False from a failure of the connection that the peer's exit could explain, until the peer answers again. */
    private volatile boolean peerResponding;

    private long connectionFailureNanos;
    private SegmentLimit segmentLimit = SegmentLimit.NONE;
    private @Nullable OutboundConnection connection;
    private @Nullable OutboundSession session;
    /** When the first frame in the queue may be sent, if the pacer has reserved a time for it. */
    private OptionalLong reservedNanos = OptionalLong.empty();

    /** The connection that presents the reloaded certificates, while {@code connection} still carries the session. */
    private @Nullable OutboundConnection renewal;

    /** When the session was first seen with outdated certificates. */
    private OptionalLong outdatedNanos = OptionalLong.empty();

    private long nextRenewalNanos;

    /** Whether {@code connection} started as {@code renewal}. */
    private boolean renewed;

    private boolean backingOff;
    private @Nullable String reportedFailure;

    OutboundLink(Dialer dialer, EventLoop eventLoop, BulkPacer bulkPacer, int node, ConnectionType type) {

        this.bulkPacer = bulkPacer;
        this.dialer = dialer;
        this.eventLoop = eventLoop;
        this.node = node;
        this.type = type;
    }

    /** Returns false, dropping {@code frame}, if the queue is full or the transport is closed. Thread-safe. */
    boolean enqueueFrame(OutboundFrame frame) {
        if (getQueuedBytes() >= maxQueuedBytes) {
            return false;
        }
        queuedBytes.addAndGet(frame.payload().length);
        queue.add(frame);
        return tryScheduleDrain();
    }

    /** Thread-safe. */
    long getQueuedBytes() {
        return queuedBytes.get() + sessionQueuedBytes;
    }

    /** A copy of files has its own window, and would restart after a dropped frame. Thread-safe. */
    void limitQueue(long limitBytes) {
        maxQueuedBytes = type == ConnectionType.BULK ? MAX_QUEUED_BYTES : Math.min(MAX_QUEUED_BYTES, limitBytes);
    }

    boolean trySendDatagram(OutboundFrame frame) {
        return session != null && session.trySendDatagram(frame);
    }

    /** Returns null unless the session is established. Thread-safe. */
    byte @Nullable [] getPeerDescription() {
        return peerResponding ? peerDescription : null;
    }

    /** Returns the status at the last {@link #maintainConnection}. Thread-safe. */
    SessionStatus getStatus() {
        return status;
    }

    /** Thread-safe. */
    long getTimeoutCount() {
        return timeoutCount.get();
    }

    void maintainConnection(long keepaliveNanos) {
        if (session != null && session.isStreamStalled()) {
            onFailed(Failure.TIMEOUT, "TCP delivers nothing, although UDP does");
        } else if (session != null && connection != null && renewal == null && session.needsNewStream()) {
            connection.close();
            connection = null;
            session.closeStream();
        }
        renewCertificates();
        OutboundSession current = session;
        if (current != null) {
            status = current.getStatus();
            sessionQueuedBytes = current.getQueuedBytes();
            if (current.hasDeliveredSince(connectionFailureNanos)) {
                peerResponding = true;
            }
            current.sendKeepalives(keepaliveNanos);
        }
        if (current != null || type == ConnectionType.INTERACTIVE) {
            openConnectionIfClosed();
        }
    }

    /** Replaces the connection after a reload, so that both ends know each other's present certificate without an interruption of the session. */
    private void renewCertificates() {
        OutboundSession current = session;
        if (current == null || !current.getAuthentication().isOutdated()) {
            return;
        }
        long nowNanos = System.nanoTime();
        if (outdatedNanos.isEmpty()) {
            outdatedNanos = OptionalLong.of(nowNanos);
            nextRenewalNanos = nowNanos + ThreadLocalRandom.current().nextLong(MAX_RENEWAL_DELAY_NANOS);
        }
        if (nowNanos - outdatedNanos.getAsLong() > RENEWAL_TIMEOUT_NANOS
                && !current.getAuthentication().isTrusted()) {
            endSession(Failure.REFUSED, "its certificate is no longer trusted");
        } else if (renewal == null
                && connection != null
                && connection.isAccepted()
                && nowNanos - nextRenewalNanos >= 0) {
            renewal = new OutboundConnection(current.getResumptionHandshake(), new RenewalListener());
            renewal.dialPeer(dialer, segmentLimit);
        }
    }

    /** Closes {@code connection} in favor of {@code renewal}, and returns whether there was one. */
    private boolean trySwitchToRenewal() {
        OutboundConnection replacement = renewal;
        if (replacement == null) {
            return false;
        }
        Objects.requireNonNull(connection).close();
        Objects.requireNonNull(session).closeStream();
        replacement.setListener(this);
        connection = replacement;
        renewal = null;
        renewed = true;
        return true;
    }

    void closeSession() {
        if (session != null || connection != null) {
            endSession(Failure.CLOSED, "the peer was removed or has a new address");
        }
    }

    /** At most one drain waits in the event loop, so all frames that precede it share one write. Thread-safe. */
    private boolean tryScheduleDrain() {
        try {
            if (!drainScheduled.getAndSet(true)) {
                eventLoop.execute(() -> {
                    drainScheduled.set(false);
                    drainQueue();
                });
            }
            return true;
        } catch (RejectedExecutionException _) {
            return false;
        }
    }

    private void drainQueue() {
        OutboundSession current = session;
        if (current != null) {
            for (int count = queue.size(); count > 0 && isNextFrameDue(); count--) {
                current.addFrame(removeFrame());
            }
            current.flushOutput();
            sessionQueuedBytes = current.getQueuedBytes();
        } else if (!queue.isEmpty()) {
            openConnectionIfClosed();
        }
    }

    private boolean isNextFrameDue() {
        if (type != ConnectionType.BULK) {
            return true;
        }
        long nowNanos = System.nanoTime();
        if (reservedNanos.isEmpty()) {
            long sendNanos = bulkPacer.reserveSendTime(queue.element().payload().length, nowNanos);
            reservedNanos = OptionalLong.of(sendNanos);
            if (sendNanos != nowNanos) {
                eventLoop.schedule(this::drainQueue, sendNanos - nowNanos, TimeUnit.NANOSECONDS);
            }
        }
        return nowNanos - reservedNanos.getAsLong() >= 0;
    }

    private OutboundFrame removeFrame() {
        reservedNanos = OptionalLong.empty();
        OutboundFrame frame = queue.remove();
        queuedBytes.addAndGet(-frame.payload().length);
        return frame;
    }

    private void openConnectionIfClosed() {
        if (connection != null || backingOff || eventLoop.isShuttingDown()) {
            return;
        }
        renewed = false;
        connection = new OutboundConnection(
                session == null ? dialer.createHandshake(node) : session.getResumptionHandshake(), this);
        connection.dialPeer(dialer, segmentLimit);
    }

    @Override
    public void onAccepted(Channel channel, Handshake handshake, byte[] description) {
        if (session == null) {
            session = dialer.createSession(channel, handshake, type, this::endSession);
        } else {
            session.resumeStream(channel, renewed);
        }
        outdatedNanos = OptionalLong.empty();
        peerDescription = description;
        peerResponding = true;
        if (reportedFailure != null) {
            reportedFailure = null;
            LOG.info(
                    "Established the {} connection to {} with segmentLimit={}",
                    type,
                    dialer.getNodeName(node),
                    segmentLimit);
        }
        drainQueue();
    }

    @Override
    public void onAcknowledgement(ByteReader packet) {
        Objects.requireNonNull(session).onAcknowledgement(Carrier.STREAM, packet);
    }

    @Override
    public void onWritable() {
        // This event can fire inside flush, where a nested flush has no effect.
        tryScheduleDrain();
    }

    @Override
    public void onFailed(Failure failure, String reason) {
        // The acceptor closes the previous connection before it answers the renewal.
        if (trySwitchToRenewal()) {
            return;
        }
        OutboundSession current = session;
        if (current == null || failure == Failure.REFUSED || !current.isAnsweringDatagrams()) {
            endSession(failure, reason);
            return;
        }
        if (failure == Failure.CLOSED && current.getStatus().hasStream()) {
            peerResponding = false;
            connectionFailureNanos = System.nanoTime();
        }
        closeConnection(failure, reason);
        current.closeStream();
        tryScheduleDrain();
    }

    private void endSession(Failure failure, String reason) {
        if (renewal != null) {
            renewal.close();
            renewal = null;
        }
        closeConnection(failure, reason);
        if (session != null) {
            session.close();
        }
        session = null;
        peerDescription = null;
        status = SessionStatus.NONE;
        sessionQueuedBytes = 0;
        // Senders retransmit what they still need; a backlog would only delay that after the outage.
        for (int count = queue.size(); count > 0; count--) {
            removeFrame();
        }
    }

    private void closeConnection(Failure failure, String reason) {
        OutboundConnection failed = connection;
        if (failed == null) {
            return;
        }
        connection = null;
        failed.close();
        if (failure == Failure.TIMEOUT) {
            timeoutCount.incrementAndGet();
        }
        segmentLimit =
                failure == Failure.TIMEOUT ? segmentLimit.selectAfterTimeout(failed.isAccepted()) : SegmentLimit.NONE;
        backingOff = true;
        if (eventLoop.isShuttingDown()) {
            return;
        }
        if (!reason.equals(reportedFailure)) {
            reportedFailure = reason;
            LOG.warn("No {} connection to {}: {}", type, dialer.getNodeName(node), reason);
        }
        eventLoop.schedule(this::endBackoff, REDIAL_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void endBackoff() {
        backingOff = false;
        drainQueue();
    }

    /** A renewal that fails leaves the session on its previous connection. */
    private final class RenewalListener implements OutboundConnection.Listener {
        @Override
        public void onAccepted(Channel channel, Handshake handshake, byte[] description) {
            trySwitchToRenewal();
            OutboundLink.this.onAccepted(channel, handshake, description);
        }

        @Override
        public void onAcknowledgement(ByteReader packet) {
            throw new IllegalStateException("an acknowledgement preceded the acceptance of the renewal");
        }

        @Override
        public void onWritable() {}

        @Override
        public void onFailed(Failure failure, String reason) {
            renewal = null;
            nextRenewalNanos = System.nanoTime() + MAX_RENEWAL_DELAY_NANOS;
            LOG.debug("Cannot renew the {} connection to {}: {}", type, dialer.getNodeName(node), reason);
        }
    }
}
