package io.sagaledger.client;

import java.time.Instant;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Selects a part of the event stream. Start with {@link #ALL}.
 *
 * @param from the time at which a read without a cursor starts, or null for the oldest retained transfer
 * @param includeHolds whether each hold also appears when it becomes held, with that state
 * @param partition from 0 to before {@code partitionCount}. All transfers of one payer are in one partition.
 * @param partitionCount at most the cluster's number of shards
 * @param includeRecalls like {@code includeHolds}, for recalls
 */
public record EventSelection(
        @Nullable Instant from, boolean includeHolds, int partition, int partitionCount, boolean includeRecalls) {
    /** Every terminal transfer that the caller may see. */
    public static final EventSelection ALL = new EventSelection(null, false, 0, 1);

    public EventSelection {
        if (partition < 0 || partition >= partitionCount) {
            throw new IllegalArgumentException(
                    "partition=%s must be at least 0 and below partitionCount=%s".formatted(partition, partitionCount));
        }
    }

    public EventSelection(@Nullable Instant from, boolean includeHolds, int partition, int partitionCount) {
        this(from, includeHolds, partition, partitionCount, false);
    }

    public EventSelection withRecalls(boolean included) {
        return new EventSelection(from, includeHolds, partition, partitionCount, included);
    }

    public EventSelection withFrom(@Nullable Instant time) {
        return new EventSelection(time, includeHolds, partition, partitionCount, includeRecalls);
    }

    public EventSelection withHolds(boolean included) {
        return new EventSelection(from, included, partition, partitionCount, includeRecalls);
    }

    public EventSelection withPartition(int index, int count) {
        return new EventSelection(from, includeHolds, index, count, includeRecalls);
    }

    String createPath(@Nullable String cursor, boolean follow) {
        StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
        if (!follow) {
            query.add("follow=false");
        }
        if (includeHolds) {
            query.add(includeRecalls ? "include=holds,recalls" : "include=holds");
        } else if (includeRecalls) {
            query.add("include=recalls");
        }
        if (partitionCount > 1) {
            query.add("partition=" + partition).add("partition_count=" + partitionCount);
        }
        if (cursor != null) {
            query.add("cursor=" + ApiUrls.encodeComponent(cursor));
        } else if (from != null) {
            query.add("from=" + ApiUrls.encodeComponent(from.toString()));
        }
        return "/v1/events" + query;
    }
}
