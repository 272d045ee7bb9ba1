package io.sagaledger.consensus;

import org.jspecify.annotations.Nullable;

/** Answers recovering peers. A replica does so in any role, and also during its own recovery. */
final class RecoveryResponder {
    private final RaftState state;

    /** By site, the latest request that waits for its link's {@link LinkPacer}. */
    private final Message.@Nullable FetchRequest[] fetchRequests = new Message.FetchRequest[NodeIds.SITE_COUNT];

    RecoveryResponder(RaftState state) {
        this.state = state;
    }

    void onRecoveryRequest(int site, Message.RecoveryRequest request) {
        if (state.node.wal.isStalled()) {
            return;
        }
        // The requester's incarnation must survive a crash here before the requester relies on the reply.
        state.node.wal.runAfterSync(() -> state.sendMessage(
                site, new Message.RecoveryReply(request.nonce(), state.getDiskState(), state.log.getLastId())));
    }

    void onFetchRequest(int site, Message.FetchRequest request) {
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
                sendSlice(site, request, RaftLog.MAX_SLICE_BYTES);
            }
        }
    }

    private void sendSlice(int site, Message.FetchRequest request, long maxBytes) {
        fetchRequests[site] = null;
        RaftLog log = state.log;
        LogSlice slice = log.contains(request.previous())
                ? log.getSlice(request.previous().index(), maxBytes)
                : log.getProbe(log.findPossibleMatch(request.previous()).index());
        state.members
                .getLink(site)
                .consumeCatchUpBudget(slice.entries().stream()
                        .mapToLong(RaftLog::getEntryBytes)
                        .sum());
        state.sendMessage(
                site, new Message.FetchReply(request.nonce(), state.getCommitIndex(), log.getLastId(), slice));
    }
}
