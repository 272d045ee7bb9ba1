package io.sagaledger.consensus;

/** Answers recovering peers. A replica does so in any role, and also during its own recovery. */
final class RecoveryResponder {
    private RecoveryResponder() {}

    static void handleRecoveryRequest(RaftState state, int site, Message.RecoveryRequest request) {
        if (state.node.wal.isStalled()) {
            return;
        }
        // The requester's incarnation must survive a crash here before the requester relies on the reply.
        state.node.wal.runAfterSync(() -> state.sendMessage(
                site, new Message.RecoveryReply(request.nonce(), state.getDiskState(), state.log.getLastId())));
    }

    static void handleFetchRequest(RaftState state, int site, Message.FetchRequest request) {
        RaftLog log = state.log;
        LogSlice slice = log.contains(request.previous())
                ? log.getSlice(request.previous().index(), RaftLog.MAX_SLICE_BYTES)
                : log.getProbe(log.findPossibleMatch(request.previous()).index());
        state.sendMessage(
                site, new Message.FetchReply(request.nonce(), state.getCommitIndex(), log.getLastId(), slice));
    }
}
