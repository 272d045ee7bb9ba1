package io.sagaledger.server.adapter;

import io.sagaledger.consensus.ConsensusCommands;
import io.sagaledger.consensus.ConsensusNode;
import io.sagaledger.server.thread.Mailbox;
import io.sagaledger.server.timing.EntryTimer;

/** Carries the commands of shard workers to the consensus thread. */
public record QueuedConsensusCommands(Mailbox<ConsensusNode> mailbox, EntryTimer entries) implements ConsensusCommands {
    @Override
    public void proposeEntry(int group, long term, byte[] payload) {
        entries.recordProposal(group, payload);
        mailbox.postTask(consensus -> consensus.proposeEntry(group, term, payload));
    }

    @Override
    public void requestReadBarrier(int group, long token) {
        mailbox.postTask(consensus -> consensus.requestReadBarrier(group, token));
    }

    @Override
    public void compactLog(int group, long index) {
        mailbox.postTask(consensus -> consensus.compactLog(group, index));
    }

    @Override
    public void onSnapshotInstalled(int group, long index, long term, long timeMillis) {
        mailbox.postTask(consensus -> consensus.onSnapshotInstalled(group, index, term, timeMillis));
    }

    @Override
    public void onSnapshotFailed(int group) {
        mailbox.postTask(consensus -> consensus.onSnapshotFailed(group));
    }

    @Override
    public void setStorageFault(int group, boolean faulty) {
        mailbox.postTask(consensus -> consensus.setStorageFault(group, faulty));
    }

    @Override
    public void onApplied(int group, long index) {
        mailbox.postTask(consensus -> consensus.onApplied(group, index));
    }
}
