package io.sagaledger.storage.snapshotcopy;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.storage.checkpoint.CheckpointMetadata;
import io.sagaledger.storage.file.StorageFile;
import io.sagaledger.storage.history.Pages;
import io.sagaledger.storage.history.SegmentFiles;
import io.sagaledger.storage.task.ShardContext;
import io.sagaledger.storage.wire.ResourceKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Copies data from the other replicas of one shard. Thread-safe. Callbacks run on the history queue. */
public final class ShardPeers {
    /** The checkpoint that {@code node} keeps readable under {@code checkpointId}. */
    record Offer(int node, long checkpointId, CheckpointMetadata metadata) {}

    private final ShardContext context;
    private final Downloader downloader;
    private final int localNode;
    private final Supplier<int[]> members;

    ShardPeers(ShardContext context, Downloader downloader, int localNode, Supplier<int[]> members) {
        this.context = context;
        this.downloader = downloader;
        this.localNode = localNode;
        this.members = members;
    }

    List<Integer> listPeers() {
        return Arrays.stream(members.get())
                .filter(node -> node != localNode)
                .boxed()
                .toList();
    }

    List<Integer> listPeersFrom(int preferredNode) {
        return Stream.concat(Stream.of(preferredNode), listPeers().stream())
                .distinct()
                .toList();
    }

    /** Asks for the latest checkpoint of {@code node}. The result is empty if it has none or does not answer. */
    void requestOffer(int node, Consumer<Optional<Offer>> onResult) {
        List<ByteReader> replies = new ArrayList<>();
        Resource resource = new Resource(context.shard(), ResourceKind.OFFER, 0);
        downloader.startDownload(new Download(
                resource,
                0,
                1,
                List.of(node),
                context.scope(),
                (_, content) -> replies.add(content),
                (succeeded, _) ->
                        onResult.accept(succeeded ? decodeOffer(node, replies.getFirst()) : Optional.empty())));
    }

    private Optional<Offer> decodeOffer(int node, ByteReader reply) {
        try {
            return Optional.of(new Offer(node, reply.readLong(), CheckpointMetadata.readFrom(reply)));
        } catch (MalformedDataException error) {
            context.reportWarning("invalid offer from node=%s: %s".formatted(NodeIds.format(node), error.getMessage()));
            return Optional.empty();
        }
    }

    void copyState(Offer offer, StorageFile target, Download.Completion completion) {
        int syncIntervalBytes = context.sizes().syncIntervalBytes();
        Download.ChunkSink sink = (position, content) -> {
            target.write(position, content.getArray(), content.getPosition(), content.getRemaining());
            if (position % syncIntervalBytes + content.getRemaining() >= syncIntervalBytes) {
                target.sync();
            }
        };
        Resource resource = new Resource(context.shard(), ResourceKind.STATE, offer.checkpointId());
        downloader.startDownload(new Download(
                resource, 0, offer.metadata().stateBytes(), List.of(offer.node()), context.scope(), sink, completion));
    }

    void copyPages(
            List<Integer> sourceNodes,
            long historyTerm,
            long startPage,
            long endPage,
            SegmentFiles target,
            Download.Completion completion) {
        Download.ChunkSink sink = (position, content) -> target.writePages(
                position / Pages.PAGE_BYTES,
                content.getArray(),
                content.getPosition(),
                content.getRemaining() / Pages.PAGE_BYTES);
        Resource resource = new Resource(context.shard(), ResourceKind.HISTORY, historyTerm);
        downloader.startDownload(new Download(
                resource,
                startPage * Pages.PAGE_BYTES,
                endPage * Pages.PAGE_BYTES,
                sourceNodes,
                context.scope(),
                sink,
                completion));
    }
}
