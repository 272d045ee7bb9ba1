package io.sagaledger.server.adapter;

import io.sagaledger.consensus.ConsensusNode;
import io.sagaledger.server.thread.Mailbox;
import io.sagaledger.storage.NodeStorage;
import io.sagaledger.storage.StorageListener;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries WAL syncs to the consensus thread, and storage failures to the operator. */
public record QueuedStorageListener(Mailbox<ConsensusNode> mailbox, Consumer<Throwable> fatalErrorHandler)
        implements StorageListener {
    private static final Logger LOG = LoggerFactory.getLogger(NodeStorage.class);

    @Override
    public void onWalSynced(long position) {
        mailbox.postTask(consensus -> consensus.onWalSynced(position));
    }

    @Override
    public void onFatalError(Throwable error) {
        fatalErrorHandler.accept(error);
    }

    @Override
    public void onWarning(String message) {
        LOG.warn("{}", message);
    }
}
