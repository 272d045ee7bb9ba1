package io.sagaledger.storage.wal;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.storage.file.DescriptorCache;
import io.sagaledger.storage.file.Directory;
import io.sagaledger.storage.file.StorageFile;
import io.sagaledger.storage.file.Witness;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Replays the longest verified prefix of the log, and distinguishes a torn last batch from damage to synced batches. */
final class WalScan {
    private record Batch(WalFile file, BatchHeader header, boolean complete) {}

    private final Directory directory;
    private final List<WalFile> files = new ArrayList<>();
    private final List<Batch> verifiedBatches = new ArrayList<>();
    private @Nullable String damage;

    private WalScan(Directory directory) {
        this.directory = directory;
    }

    /** Reads and verifies the log without changing it. */
    static WalScan scanDirectory(Directory directory) throws IOException {
        WalScan scan = new WalScan(directory);
        DescriptorCache descriptors = WalFile.createDescriptorCache();
        List<Batch> batches = new ArrayList<>();
        for (String name : directory.listFiles()) {
            if (name.endsWith(WalFilePool.FILE_SUFFIX)) {
                WalFile file = WalFile.open(directory, name, descriptors);
                scan.files.add(file);
                findBatches(file, batches);
            }
        }
        // The sort is stable, so the batches of a segment stay in offset order.
        batches.sort(Comparator.comparingLong(batch -> batch.header().sequence()));
        scan.verifyChain(batches);
        return scan;
    }

    /** Tries every aligned offset, so that batches after a damaged one are found too. */
    private static void findBatches(WalFile file, List<Batch> batches) throws IOException {
        byte[] content = file.readContent();
        for (int offset = 0; offset < content.length; offset += BatchHeader.MIN_ALIGNMENT_BYTES) {
            BatchHeader header = BatchHeader.decodeAt(content, offset, file.salt());
            if (header != null) {
                batches.add(new Batch(file, header, header.hasValidPayload(content)));
            }
        }
    }

    private void verifyChain(List<Batch> batches) {
        Optional<Batch> newestComplete =
                batches.reversed().stream().filter(Batch::complete).findFirst();
        if (newestComplete.isEmpty()) {
            damage = "the WAL has no valid batch";
            return;
        }
        long firstSequence = newestComplete.get().header().firstSequence();
        batches.removeIf(batch -> batch.header().sequence() < firstSequence);
        for (Batch batch : batches) {
            BatchHeader header = batch.header();
            boolean linked = verifiedBatches.isEmpty()
                    ? header.sequence() == firstSequence && header.offset() == 0
                    : header.followsBatch(verifiedBatches.getLast().header());
            if (!linked || !batch.complete()) {
                boolean tornTail = linked && verifiedBatches.size() == batches.size() - 1;
                if (!tornTail) {
                    damage = "the WAL is damaged at or before offset=%d of file=%s"
                            .formatted(header.offset(), batch.file().name());
                }
                return;
            }
            verifiedBatches.add(batch);
        }
    }

    /** Returns why synced records are missing, or null if there is no evidence of that. */
    @Nullable
    String findLoss(Witness.@Nullable Mark mark, Witness.@Nullable Mark diskMark) {
        if (damage != null) {
            return damage;
        }
        if (mark != null
                && verifiedBatches.stream()
                        .noneMatch(batch -> batch.header().getMark().equals(mark))) {
            return "the WAL does not contain the witnessed position=" + mark.position();
        }
        // The disk witness lags, so its batch may have been released. A later batch of the same process proves that it
        // was there.
        if (diskMark != null
                && verifiedBatches.stream()
                        .map(Batch::header)
                        .noneMatch(header -> header.bootNonce() == diskMark.bootNonce()
                                && header.lastPosition() >= diskMark.position())) {
            return "the WAL does not reach position=%d of the disk witness".formatted(diskMark.position());
        }
        return null;
    }

    List<WalSegment> getSegments() {
        Map<WalFile, WalSegment> segments = new LinkedHashMap<>();
        verifiedBatches.forEach(batch -> segments.put(batch.file(), new WalSegment(batch.file(), batch.header())));
        return List.copyOf(segments.values());
    }

    /** Makes the verified batches durable, and removes all others so that a later scan cannot mistake them for damage. */
    void discardUnverified(Witness.@Nullable Mark mark) throws IOException {
        List<WalFile> liveFiles = getSegments().stream().map(WalSegment::file).toList();
        if (!verifiedBatches.isEmpty()) {
            syncLastBatch(verifiedBatches.getLast(), mark);
        }
        for (WalFile file : files) {
            if (!liveFiles.contains(file)) {
                file.deleteFrom(directory);
            }
        }
        directory.syncEntries();
    }

    private static void syncLastBatch(Batch batch, Witness.@Nullable Mark mark) throws IOException {
        BatchHeader header = batch.header();
        StorageFile file = batch.file().file();
        // An empty batch has the mark of its predecessor.
        boolean witnessed = header.getMark().equals(mark) && header.recordCount() > 0;
        if (!witnessed) {
            // After a failed sync Linux can keep unwritten pages cached and clean. Only a new write makes them dirty.
            byte[] content = batch.file().readContent();
            checkUnchanged(batch, content);
            file.write(header.offset(), content, header.offset(), header.getEndOffset() - header.offset());
        }
        file.truncate(header.getEndOffset());
        file.sync();
    }

    void replayRecords(ObjLongConsumer<byte[]> consumer) throws IOException {
        byte[] content = {};
        for (Batch batch : verifiedBatches) {
            BatchHeader header = batch.header();
            if (header.offset() == 0) {
                content = batch.file().readContent();
            }
            checkUnchanged(batch, content);
            ByteReader reader = new ByteReader(content, header.getPayloadOffset(), header.payloadBytes());
            for (int remaining = header.recordCount() - 1; remaining >= 0; remaining--) {
                consumer.accept(reader.readBytes(), header.lastPosition() - remaining);
            }
        }
    }

    private static void checkUnchanged(Batch batch, byte[] content) throws IOException {
        if (!batch.header().hasValidPayload(content)) {
            throw new IOException(
                    "WAL file=%s changed during replay".formatted(batch.file().name()));
        }
    }
}
