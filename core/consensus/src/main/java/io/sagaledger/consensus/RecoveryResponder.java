package io.sagaledger.consensus;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Answers recovering peers. A replica does so in any role, and also during its own recovery. */
final class RecoveryResponder {
    /** Takes half a second on the slowest supported link. A frame that takes 2 s makes the peer consider the link failed. */
    private static final long MIN_SLICE_BYTES = 32 << 10;

    /** Exceeds a round trip. The slices of a requester that asks for the next one within this time grow. */
    private static final long FAST_REQUEST_NANOS = 400 * Timeouts.MILLISECOND_NANOS;

    /** 0.5 Mbit/s. */
    private static final long MAX_NANOS_PER_BYTE = 16_000;

    /** Exceeds the time that the largest entry takes at that rate. Larger slices travel only on faster links. */
    private static final long MAX_TRANSIT_NANOS = 5_000 * Timeouts.MILLISECOND_NANOS;

    private final RaftState state;

    /** By site, the latest request that waits for its link's {@link LinkPacer}. */
    private final Message.@Nullable FetchRequest[] fetchRequests = new Message.FetchRequest[NodeIds.SITE_COUNT];

    private final SentSlice[] sentSlices = new SentSlice[NodeIds.SITE_COUNT];

    /** The latest slice for one site. */
    private record SentSlice(EntryId previous, long sendNanos, long entryBytes) {}

    RecoveryResponder(RaftState state) {
        this.state = state;
        Arrays.fill(sentSlices, new SentSlice(new EntryId(0, 0), 0, 0));
    }

    void onRecoveryRequest(int site, Message.RecoveryRequest request) {
        if (state.node.wal.isStalled()) {
            return;
        }
        // The requester's incarnation must survive a crash here before the requester relies on the reply.
        state.node.wal.runAfterSync(() -> {
            EntryId last = state.log.getLastId();
            state.sendMessage(
                    site,
                    new Message.RecoveryReply(
                            request.nonce(), state.getDiskState(), last, state.node.plannedRecovery.isAwaitedBy(last)));
        });
    }

    void onFetchRequest(int site, Message.FetchRequest request) {
        SentSlice sent = sentSlices[site];
        if (request.previous().equals(sent.previous())
                && !state.node.time.hasElapsed(
                        sent.sendNanos(), Math.min(sent.entryBytes() * MAX_NANOS_PER_BYTE, MAX_TRANSIT_NANOS))) {
            // The reply can still be in transit, and a copy of it would delay the next one.
            return;
        }
        if (request.equals(fetchRequests[site])) {
            // The request has waited until its retry. One entry guarantees progress on any link.
            sendSlice(site, request, 1);
        } else {
            fetchRequests[site] = request;
        }
    }

    void sendSlices() {
        for (int site = 0; site < NodeIds.SITE_COUNT; site++) {
            Message.FetchRequest request = fetchRequests[site];
            if (request != null
                    && state.members.getLink(site).getCatchUpBudgetBytes(state.members.lacksMajorityWithout(site))
                            > 0) {
                sendSlice(site, request, selectSliceBytes(sentSlices[site]));
            }
        }
    }

    private long selectSliceBytes(SentSlice sent) {
        if (state.node.time.hasElapsed(sent.sendNanos(), Timeouts.DATA_SILENCE_NANOS)) {
            return MIN_SLICE_BYTES;
        }
        boolean fast = !state.node.time.hasElapsed(sent.sendNanos(), FAST_REQUEST_NANOS);
        return Math.clamp(
                fast ? 2 * sent.entryBytes() : sent.entryBytes() / 2, MIN_SLICE_BYTES, RaftLog.MAX_SLICE_BYTES);
    }

    private void sendSlice(int site, Message.FetchRequest request, long maxBytes) {
        fetchRequests[site] = null;
        RaftLog log = state.log;
        LogSlice slice = log.contains(request.previous())
                ? log.getSlice(request.previous().index(), maxBytes)
                : log.getProbe(log.findPossibleMatch(request.previous()).index());
        long entryBytes =
                slice.entries().stream().mapToLong(RaftLog::getEntryBytes).sum();
        state.members.getLink(site).consumeCatchUpBudget(entryBytes);
        sentSlices[site] = new SentSlice(request.previous(), state.node.time.getNanos(), entryBytes);
        state.sendMessage(
                site, new Message.FetchReply(request.nonce(), state.getCommitIndex(), log.getLastId(), slice));
    }
}
