package io.sagaledger.replica.endpoint;

import com.carrotsearch.hppc.LongArrayDeque;
import io.sagaledger.replica.machine.EndpointCall;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The notices that one endpoint could not get when they were new. It stores only their ids, and loads one page at a time from the shards'
 * tables. The participant processes a request after the notices that it has received, so the size of a page follows the response times.
 */
final class NoticeBacklog {
    private static final int INITIAL_PAGE_SIZE = 16;
    private static final int MAX_PAGE_SIZE = 8_192;
    private static final int MAX_PAGE_BYTES = 8 << 20;

    /** The time by which a page may take longer than the fastest one. The participant's requests wait about as long. */
    private static final long TARGET_DELAY_NANOS = 500_000_000;

    private static final long MIN_BACKOFF_NANOS = 50_000_000;
    private static final long MAX_BACKOFF_NANOS = 2_000_000_000;

    /** No queue is empty. The owners take turns, so that the limits of all shards lift together. */
    private final LinkedHashMap<CallOwner, LongArrayDeque> idsByOwner = new LinkedHashMap<>();

    private int pageSize = INITIAL_PAGE_SIZE;
    private long minResponseNanos = Long.MAX_VALUE;
    private long backoffNanos;
    private long nextPageNanos = Long.MIN_VALUE;

    // These describe the latest page.
    private int noticeCount;
    private long startNanos;
    private int openPostCount;
    private boolean hasFailed;

    void addNotice(CallOwner owner, long noticeId) {
        idsByOwner.computeIfAbsent(owner, _ -> new LongArrayDeque()).addLast(noticeId);
    }

    boolean isEmpty() {
        return idsByOwner.isEmpty();
    }

    /** Returns {@link Long#MAX_VALUE} while a page is open or there is no notice. */
    long getDueNanos() {
        return isEmpty() || openPostCount > 0 ? Long.MAX_VALUE : nextPageNanos;
    }

    /** Returns pending notices whose owners have their leases. {@link #openPosts} must follow. */
    ArrayDeque<ScheduledCall> takePage(long nowNanos) {
        var page = new ArrayDeque<ScheduledCall>();
        int byteCount = 0;
        for (int remaining = idsByOwner.size();
                remaining > 0 && page.size() < pageSize && byteCount < MAX_PAGE_BYTES;
                remaining--) {
            Map.Entry<CallOwner, LongArrayDeque> entry = idsByOwner.pollFirstEntry();
            CallOwner owner = entry.getKey();
            LongArrayDeque ids = entry.getValue();
            if (!owner.isActive()) {
                continue;
            }
            while (owner.hasLease() && !ids.isEmpty() && page.size() < pageSize && byteCount < MAX_PAGE_BYTES) {
                EndpointCall notice = owner.loadNotice(ids.removeFirst());
                if (notice != null) {
                    page.add(ScheduledCall.createBacklogNotice(owner, notice));
                    byteCount += notice.estimateBytes();
                }
            }
            if (!ids.isEmpty()) {
                idsByOwner.putLast(owner, ids);
            }
        }
        noticeCount = page.size();
        startNanos = nowNanos;
        hasFailed = false;
        nextPageNanos = nowNanos + (page.isEmpty() ? MIN_BACKOFF_NANOS : 0);
        return page;
    }

    void openPosts(int postCount) {
        openPostCount = postCount;
    }

    void endPost(boolean isAnswered, long nowNanos) {
        hasFailed |= !isAnswered;
        if (--openPostCount > 0) {
            return;
        }
        if (hasFailed) {
            backoffNanos = Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
            nextPageNanos = nowNanos + backoffNanos;
        } else {
            backoffNanos = 0;
            adaptPageSize(nowNanos - startNanos);
        }
    }

    /** The endpoint has taken a part of a refused post, so it refuses single lines and is not failing. */
    void endBackoff() {
        backoffNanos = 0;
        nextPageNanos = Long.MIN_VALUE;
    }

    private void adaptPageSize(long responseNanos) {
        if (isEmpty()) {
            pageSize = INITIAL_PAGE_SIZE;
            minResponseNanos = Long.MAX_VALUE;
            return;
        }
        minResponseNanos = Math.min(minResponseNanos, responseNanos);
        double factor = Math.min(2, (double) (minResponseNanos + TARGET_DELAY_NANOS) / Math.max(1, responseNanos));
        pageSize = Math.clamp((long) Math.ceil(noticeCount * factor), 1, MAX_PAGE_SIZE);
    }
}
