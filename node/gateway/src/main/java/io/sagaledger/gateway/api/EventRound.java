package io.sagaledger.gateway.api;

import io.sagaledger.model.Response;
import java.util.List;

/**
 * What the {@link EventFeed} has read since its previous round. It is immutable, and shared by the event loops.
 *
 * @param pages those of one shard are consecutive, and continue its pages of the previous round
 * @param positions the positions after {@code pages}
 * @param versions by shard, the version of the subscribers of its last read
 */
record EventRound(List<Page> pages, EventPositions positions, long[] versions) {
    /** The events from {@code startOffset} to the next offset of {@code content}, for the subscribers of {@code version}. */
    record Page(int shard, long startOffset, long version, Response.EventPage content) {}

    /** The event at {@code index} of {@code page}. */
    record Event(Page page, int index) {
        Response.Transfer getTransfer() {
            return page.content.transfers().get(index);
        }

        long getOffset() {
            return page.content.offsets().get(index);
        }
    }
}
