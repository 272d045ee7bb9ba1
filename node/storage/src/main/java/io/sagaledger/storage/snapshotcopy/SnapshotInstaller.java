package io.sagaledger.storage.snapshotcopy;

import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.consensus.Generations;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.ShardStore;
import io.sagaledger.storage.archive.Archiver;
import io.sagaledger.storage.checkpoint.Checkpoint;
import io.sagaledger.storage.checkpoint.CheckpointFiles;
import io.sagaledger.storage.checkpoint.CheckpointMetadata;
import io.sagaledger.storage.file.StorageFile;
import io.sagaledger.storage.history.ArchiveException;
import io.sagaledger.storage.history.DamagedPageException;
import io.sagaledger.storage.history.HistoryState;
import io.sagaledger.storage.history.HistoryView;
import io.sagaledger.storage.history.Pages;
import io.sagaledger.storage.history.SegmentFiles;
import io.sagaledger.storage.index.OffsetRange;
import io.sagaledger.storage.index.Run;
import io.sagaledger.storage.index.RunFiles;
import io.sagaledger.storage.task.ShardContext;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/**
 * Installs a peer's checkpoint: copy its state, copy the missing history, index the new history, restore, and commit. Until
 * the final rename it writes only a temporary file and data beyond the local end of history, which the next start discards,
 * so a failure or crash at any step leaves the store as it was. One installation runs at a time, and one of its steps.
 */
public final class SnapshotInstaller {
    /** A durable installation that the worker has yet to adopt. */
    public record Result<T>(T state, CheckpointMetadata metadata, List<Run> runs) {}

    /**
     * The input of an installation. Exactly one callback runs, on the worker thread.
     *
     * @param localHistory the local history, whose complete pages are written or on the history queue
     */
    public record Parameters<T>(
            long appliedIndex,
            HistoryView localHistory,
            ShardStore.Restorer<T> restorer,
            Consumer<Result<T>> onInstalled,
            Runnable onFailure) {}

    private final ShardContext context;
    private final ShardPeers peers;
    private final CheckpointFiles checkpoints;
    private final RunFiles runFiles;
    private final Archiver archiver;

    // The pages that failed installations copied. History is identical within a generation, so a retry continues after
    // them unless it copies another generation than that of copiedTerm.
    private long copiedTerm;
    private long copiedStartPage;
    private long copiedEndPage;

    public SnapshotInstaller(
            ShardContext context, ShardPeers peers, CheckpointFiles checkpoints, RunFiles runFiles, Archiver archiver) {
        this.archiver = archiver;
        this.context = context;
        this.peers = peers;
        this.checkpoints = checkpoints;
        this.runFiles = runFiles;
    }

    public <T> void installSnapshot(int sourceNode, Parameters<T> parameters) {
        new Installation<>(sourceNode, parameters).requestOffer();
    }

    private final class Installation<T> {
        private final Parameters<T> parameters;
        private final SegmentFiles segments;

        /** The requested source, followed by the peers to try if its checkpoint is damaged. */
        private final List<Integer> sourceNodes;

        private int sourceIndex;

        Installation(int sourceNode, Parameters<T> parameters) {
            this.parameters = parameters;
            this.segments = parameters.localHistory().files();
            this.sourceNodes = peers.listPeersFrom(sourceNode);
        }

        void requestOffer() {
            peers.requestOffer(sourceNodes.get(sourceIndex), offer -> {
                if (offer.isPresent() && isAhead(offer.get().metadata())) {
                    context.submitTask(context.queues().history(), () -> copyState(offer.get()));
                } else if (sourceIndex > 0) {
                    tryNextSource();
                } else {
                    context.postToWorker(parameters.onFailure());
                }
            });
        }

        private boolean isAhead(CheckpointMetadata offered) {
            return offered.position().index() > parameters.appliedIndex()
                    && offered.history().getEndOffset()
                            >= parameters.localHistory().endOffset();
        }

        private void tryNextSource() {
            if (++sourceIndex < sourceNodes.size()) {
                requestOffer();
            } else {
                context.postToWorker(parameters.onFailure());
            }
        }

        /** The state comes first, because only it depends on the source keeping a replaced checkpoint. */
        private void copyState(ShardPeers.Offer offer) throws IOException {
            StorageFile file = checkpoints.createTemporaryFile();
            peers.copyState(offer, file, (succeeded, _) -> {
                if (succeeded) {
                    context.submitTask(context.queues().checkpoints(), () -> verifyState(offer, file));
                } else {
                    checkpoints.discardTemporaryFile(file);
                    tryNextSource();
                }
            });
        }

        private void verifyState(ShardPeers.Offer offer, StorageFile file) throws IOException {
            CheckpointMetadata offered = offer.metadata();
            HistoryState history =
                    offered.history().dropPagesBefore(parameters.localHistory().firstPage());
            Checkpoint checkpoint = checkpoints.completeCopy(
                    file, new CheckpointMetadata(offered.position(), history, offered.stateBytes()));
            if (verifyCopy(checkpoint, "the checkpoint of node=" + NodeIds.format(offer.node()))) {
                copyHistory(offer.node(), checkpoint);
            } else {
                checkpoints.discardTemporaryFile(file);
                tryNextSource();
            }
        }

        /** Returns false, after a warning that names {@code subject}, if {@code checkpoint} is damaged. */
        private boolean verifyCopy(Checkpoint checkpoint, String subject) throws IOException {
            try {
                checkpoint.verifyChunks();
                return true;
            } catch (MalformedDataException damage) {
                context.reportWarning("%s is damaged: %s".formatted(subject, damage.getMessage()));
                return false;
            }
        }

        private void copyHistory(int sourceNode, Checkpoint checkpoint) {
            HistoryState history = checkpoint.metadata().history();
            long firstMissingPage = Math.max(
                    history.firstPage(), Pages.getPage(parameters.localHistory().getStreamEndOffset()));
            long term = checkpoint.metadata().position().term();
            boolean changesGeneration =
                    Generations.startsGeneration(Math.min(copiedTerm, term), Math.max(copiedTerm, term));
            copiedTerm = term;
            if (changesGeneration || firstMissingPage < copiedStartPage || firstMissingPage > copiedEndPage) {
                copiedStartPage = firstMissingPage;
                copiedEndPage = firstMissingPage;
            }
            Download.Completion completion = (succeeded, reachedPosition) -> {
                copiedEndPage = reachedPosition / Pages.PAGE_BYTES;
                if (succeeded) {
                    segments.syncPages();
                    submitCommit(checkpoint);
                } else {
                    abortInstallation(checkpoint);
                }
            };
            peers.copyPages(
                    peers.listPeersFrom(sourceNode), term, copiedEndPage, history.getEndPage(), segments, completion);
        }

        private void submitCommit(Checkpoint checkpoint) {
            HistoryState state = checkpoint.metadata().history();
            HistoryView history =
                    archiver.createView(state.catalog(), true).extendIndexedHistory(state.createView(segments));
            OffsetRange addedRange = new OffsetRange(parameters.localHistory().endOffset(), history.endOffset());
            context.submitTask(
                    runFiles.selectBuildQueue(history, addedRange),
                    () -> indexHistory(checkpoint, history, addedRange));
        }

        private void indexHistory(Checkpoint checkpoint, HistoryView history, OffsetRange addedRange)
                throws IOException {
            CheckpointMetadata metadata;
            List<Run> runs;
            try {
                metadata = correctSegmentEnds(checkpoint);
                runs = runFiles.buildRuns(history, addedRange);
            } catch (MalformedDataException | DamagedPageException | ArchiveException damage) {
                context.reportWarning("discarding a copied snapshot: " + damage.getMessage());
                copiedEndPage = copiedStartPage;
                abortInstallation(checkpoint);
                return;
            }
            context.postToWorker(() -> {
                parameters.restorer().releaseState();
                context.submitTask(
                        context.queues().checkpoints(), () -> commitInstallation(checkpoint, metadata, runs));
            });
        }

        /** The replica has no state to continue with, so any failure but a damaged copy stops the node, which restarts from its own checkpoint. */
        private void commitInstallation(Checkpoint checkpoint, CheckpointMetadata metadata, List<Run> runs)
                throws IOException {
            Result<T> result;
            try {
                result = new Result<>(checkpoint.restoreState(parameters.restorer()), metadata, runs);
            } catch (MalformedDataException error) {
                if (verifyCopy(checkpoint, "a verified copy of a snapshot")) {
                    throw error;
                }
                runFiles.deleteRuns(runs);
                abortInstallation(checkpoint);
                return;
            }
            checkpoints.commitCheckpoint(checkpoint);
            context.postToWorker(() -> parameters.onInstalled().accept(result));
        }

        private CheckpointMetadata correctSegmentEnds(Checkpoint checkpoint) {
            CheckpointMetadata copied = checkpoint.metadata();
            HistoryState history = checkpoint.readCorrectedHistory(context.timeReader(), segments);
            return new CheckpointMetadata(copied.position(), history, copied.stateBytes());
        }

        private void abortInstallation(Checkpoint checkpoint) throws IOException {
            checkpoints.discardTemporaryFile(checkpoint.file());
            context.postToWorker(parameters.onFailure());
        }
    }
}
