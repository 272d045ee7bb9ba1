package io.sagaledger.client;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest.BodyPublisher;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One open HTTP request, which blocks the thread that created it. Measures how long it has waited for a byte. */
final class Exchange {
    private static final long STALLED_UPLOAD_MILLIS = 3_000;

    private final Thread thread = Thread.currentThread();
    private final HttpClient http;
    private final @Nullable Failover failover;
    private final boolean monitored;
    private final AtomicLong idleMillis = new AtomicLong();
    private volatile boolean waiting = true;
    private volatile boolean failedOver;
    private volatile boolean uploading;
    private volatile long uploadAllowanceMillis;
    private boolean ended;
    private boolean aborted;

    Exchange(HttpClient http, @Nullable Failover failover, boolean monitored) {
        this.monitored = monitored;
        this.http = http;
        this.failover = failover;
    }

    HttpClient getHttpClient() {
        return http;
    }

    /** Returns {@code body}, whose upload counts as activity until {@link #monitorBody}. */
    BodyPublisher monitorUpload(BodyPublisher body) {
        uploading = true;
        return Uplink.monitorBody(body, () -> idleMillis.set(0));
    }

    /** Keeps the largest allowance, because the time that this upload has spent behind others still counts as idle. */
    void allowForUploads(long allowanceMillis) {
        uploadAllowanceMillis = Math.max(uploadAllowanceMillis, allowanceMillis);
    }

    long getUploadAllowanceMillis() {
        return uploading ? uploadAllowanceMillis : 0;
    }

    /** A probe can time out behind a large upload, so it ends only one that has stopped advancing. */
    void recordProbeFailure() {
        if (getUploadAllowanceMillis() == 0) {
            if (failover == null) {
                abortExchange();
            }
        } else if (failover == null) {
            if (idleMillis.get() > STALLED_UPLOAD_MILLIS) {
                abortExchange();
            }
        } else if (idleMillis.get() > STALLED_UPLOAD_MILLIS + failover.getIdleTimeoutMillis()) {
            startFailover();
        }
    }

    /** The time that the reader spends between two reads does not count as idle. */
    InputStream monitorBody(InputStream body) {
        uploading = false;
        idleMillis.set(0);
        return new FilterInputStream(body) {
            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
                waiting = true;
                int byteCount = in.read(buffer, offset, length);
                waiting = false;
                idleMillis.set(0);
                return byteCount;
            }
        };
    }

    /** Returns the new idle time. It is a sum of timer ticks, so that a pause of this JVM does not add to it. */
    long addIdleTime(long tickMillis) {
        return waiting ? idleMillis.addAndGet(tickMillis) : 0;
    }

    boolean isFailoverDue() {
        return failover != null
                && !failedOver
                && idleMillis.get() > failover.getIdleTimeoutMillis() + getUploadAllowanceMillis();
    }

    /** Returns whether the node sends frequent keep-alive lines, and is probed while this is open. */
    boolean isMonitored() {
        return monitored;
    }

    boolean hasFailedOver() {
        return failedOver;
    }

    /** Runs the failover action at most once, and never after {@link #endExchange}. */
    synchronized void startFailover() {
        if (failover != null && !failedOver && !ended) {
            failedOver = true;
            failover.action().accept(this);
        }
    }

    synchronized void abortExchange() {
        if (!ended) {
            aborted = true;
            thread.interrupt();
        }
    }

    synchronized boolean isAborted() {
        return aborted;
    }

    /** Must run on the exchange's thread, whose interrupt status it clears. */
    synchronized void endExchange() {
        ended = true;
        Thread.interrupted();
    }
}
