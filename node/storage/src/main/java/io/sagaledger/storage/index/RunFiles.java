package io.sagaledger.storage.index;

import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.storage.file.ChunkWriter;
import io.sagaledger.storage.file.Directory;
import io.sagaledger.storage.file.StorageFile;
import io.sagaledger.storage.history.ArchiveException;
import io.sagaledger.storage.history.ArchivedRange;
import io.sagaledger.storage.history.DamagedPageException;
import io.sagaledger.storage.history.HistoryView;
import io.sagaledger.storage.history.Pages;
import io.sagaledger.storage.history.RecordCursor;
import io.sagaledger.storage.task.ShardContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Creates, opens and deletes the runs of a shard. Runs are derived from history and describe themselves, so no manifest
 * lists them: a range without a valid run is indexed again. Methods block, and may run on any thread.
 */
public final class RunFiles {
    /** Sealed runs hold most keys and determine the memory use. This gives 0.4% false positives per run. */
    private static final double SEALED_RUN_BITS_PER_KEY = 12;

    /** The other runs are more numerous. This gives 0.05% false positives per run. */
    private static final double UNSEALED_RUN_BITS_PER_KEY = 18;

    private static final int TABLES_PER_REBUILT_RUN = 16;
    /** The index of each archived segment needs a buffer of 256 KiB. */
    private static final int SEGMENTS_PER_REBUILT_RUN = 16;

    private final ShardContext context;
    private final Directory directory;
    private final AtomicLong lastNumber = new AtomicLong();

    public RunFiles(ShardContext context) {
        this.context = context;
        this.directory = context.directory();
    }

    /** Opens disjoint valid runs within {@code retained}, in offset order, and deletes all other run files. */
    List<Run> openRuns(OffsetRange retained) throws IOException {
        List<Run> runs = new ArrayList<>();
        for (RunName name : listCompleteRuns()) {
            lastNumber.accumulateAndGet(name.number(), Math::max);
            OffsetRange range = name.range();
            boolean superseded =
                    !runs.isEmpty() && range.start() < runs.getLast().getRange().end();
            if (superseded || range.end() <= retained.start() || range.start() >= retained.end()) {
                directory.deleteFile(name.toFileName());
            } else {
                openRun(shortenRun(name, retained.end())).ifPresent(runs::add);
            }
        }
        return runs;
    }

    /** Deletes unfinished runs, and lists the others with each merged run ahead of its inputs. */
    private List<RunName> listCompleteRuns() throws IOException {
        List<RunName> names = new ArrayList<>();
        for (String fileName : directory.listFiles()) {
            RunName name = RunName.parse(fileName);
            if (name != null) {
                names.add(name);
            } else if (fileName.startsWith(RunName.PREFIX)) {
                directory.deleteFile(fileName);
            }
        }
        names.sort(Comparator.<RunName>comparingLong(name -> name.range().start())
                .thenComparingLong(name -> -name.range().end())
                .thenComparingLong(name -> -name.number()));
        return names;
    }

    /** Excludes the keys of records that were truncated from history. */
    private RunName shortenRun(RunName name, long endOffset) throws IOException {
        if (name.range().end() <= endOffset) {
            return name;
        }
        RunName shortened = new RunName(new OffsetRange(name.range().start(), endOffset), name.number());
        directory.renameFile(name.toFileName(), shortened.toFileName());
        return shortened;
    }

    private Optional<Run> openRun(RunName name) throws IOException {
        StorageFile file = directory.openCachedFile(name.toFileName(), context.descriptors());
        try {
            return Optional.of(new Run(name, file, getSalt(name), RunLayout.readFrom(file, getSalt(name))));
        } catch (MalformedDataException damage) {
            context.reportWarning("rebuilding damaged file=%s: %s".formatted(name.toFileName(), damage.getMessage()));
            directory.deleteFile(name.toFileName());
            directory.closeFile(file);
            return Optional.empty();
        }
    }

    /** Writes consecutive tables as one run. */
    Run writeTables(List<RecentKeys> tables, long endOffset) throws IOException {
        return writeRun(
                new OffsetRange(tables.getFirst().getStartOffset(), endOffset),
                tables.stream().mapToLong(RecentKeys::getCount).sum(),
                tables.stream().map(RecentKeys::createSortedCursor).toList());
    }

    /** Merges consecutive runs, leaving out the keys before {@code firstOffset}. */
    Run mergeRuns(List<Run> inputs, long firstOffset) throws IOException {
        double estimatedKeyCount = 0;
        for (Run input : inputs) {
            OffsetRange range = input.getRange();
            estimatedKeyCount += input.getKeyCount()
                    * ((double) range.dropBefore(firstOffset).getLength() / range.getLength());
        }
        return writeRun(
                new OffsetRange(
                        inputs.getFirst().getRange().start(),
                        inputs.getLast().getRange().end()),
                Math.round(estimatedKeyCount),
                inputs.stream().map(input -> input.createCursor(firstOffset)).toList());
    }

    /** Returns the queue for {@link #buildRuns}. No local work may wait behind the archive. */
    public Executor selectBuildQueue(HistoryView history, OffsetRange range) {
        boolean readsArchive = history.archive() != null && Pages.getPage(range.start()) <= history.firstLocalPage();
        return readsArchive
                ? context.queues().archiveBuilds()
                : context.queues().bulk();
    }

    /** Indexes the retained records of {@code range}. Leaves no run behind if it cannot read a page. */
    public List<Run> buildRuns(HistoryView history, OffsetRange range) throws IOException {
        List<Run> runs = new ArrayList<>();
        try {
            long startOffset = Math.max(range.start(), history.getFirstOffset());
            while (startOffset < range.end()) {
                runs.add(buildRun(history, new OffsetRange(startOffset, range.end())));
                // The summaries of a long range would not fit in the heap.
                runs.getLast().setCachedSummary(null);
                startOffset = runs.getLast().getRange().end();
            }
            return runs;
        } catch (DamagedPageException | ArchiveException damage) {
            deleteRuns(runs);
            throw damage;
        }
    }

    /** Indexes as long a prefix of {@code range} as fits in a bounded amount of memory. */
    private Run buildRun(HistoryView history, OffsetRange range) throws IOException {
        RecordCursor cursor = new RecordCursor(history, context.keyHashPredictor());
        if (range.start() == history.getFirstOffset() || !cursor.seekTo(range.start())) {
            cursor.seekToPage(history.firstPage());
        }
        long firstPage = Pages.getPage(cursor.getNextFrameOffset());
        if (firstPage < history.firstLocalPage() && history.archive() instanceof ArchivedIndexes archive) {
            try {
                return copyArchivedIndexes(history, archive, firstPage, range);
            } catch (ArchiveException error) {
                if (!error.isObjectLost()) {
                    throw error;
                }
                context.reportWarning("indexing keys from their pages: " + error.getMessage());
            }
        }
        return indexRecords(cursor, range);
    }

    /** Merges the indexes of the segments from that of {@code firstPage}. They are a tenth as large as the pages. */
    private Run copyArchivedIndexes(HistoryView history, ArchivedIndexes archive, long firstPage, OffsetRange range)
            throws IOException {
        long maxKeyCount = (long) TABLES_PER_REBUILT_RUN * context.sizes().recentKeyCount();
        List<BucketIndex> indexes = new ArrayList<>();
        long keyCount = 0;
        long endPage = firstPage;
        do {
            ArchivedRange segment = archive.findSegment(endPage);
            indexes.add(archive.openIndex(segment));
            keyCount += segment.keyCount();
            endPage = segment.endPage();
        } while (endPage < history.firstLocalPage()
                && Pages.getStartOffset(endPage) < range.end()
                && keyCount < maxKeyCount
                && indexes.size() < SEGMENTS_PER_REBUILT_RUN);

        // A segment indexes the frames that start in it, and the last of them can end in a later page.
        RecordCursor nextFrame = new RecordCursor(history, context.keyHashPredictor());
        nextFrame.seekToPage(endPage);
        var copiedRange = new OffsetRange(range.start(), Math.min(nextFrame.getNextOffset(), range.end()));
        return writeRun(
                copiedRange,
                keyCount,
                indexes.stream().map(index -> index.createCursor(copiedRange)).toList());
    }

    private Run indexRecords(RecordCursor cursor, OffsetRange range) throws IOException {
        List<RecentKeys> tables = new ArrayList<>();
        long indexedEnd = range.start();
        while (indexedEnd < range.end() && tables.size() < TABLES_PER_REBUILT_RUN) {
            RecentKeys table = new RecentKeys(context.sizes().recentKeyCount(), indexedEnd);
            while (!table.isFull() && cursor.getNextOffset() < range.end() && cursor.moveToNext()) {
                if (cursor.isIndexed()) {
                    table.addEntry(
                            Fingerprints.computeFingerprint(cursor.readRecord().keyHash()), cursor.getOffset());
                }
            }
            tables.add(table);
            indexedEnd = Math.min(cursor.getNextOffset(), range.end());
        }
        return writeTables(tables, indexedEnd);
    }

    /** The result has its summary in memory, so that {@link SummaryCache} need not read it back. */
    private Run writeRun(OffsetRange range, long expectedKeyCount, List<EntryCursor> inputs) throws IOException {
        RunName name = new RunName(range, lastNumber.incrementAndGet());
        String temporaryName = name.toFileName() + ".tmp";
        StorageFile file = directory.createFile(temporaryName);
        boolean sealed = expectedKeyCount >= context.sizes().sealedRunKeyCount();
        BloomFilter filter =
                BloomFilter.create(expectedKeyCount, sealed ? SEALED_RUN_BITS_PER_KEY : UNSEALED_RUN_BITS_PER_KEY);
        ChunkWriter chunks =
                new ChunkWriter(file, getSalt(name), 0, context.sizes().syncIntervalBytes());
        try {
            RunWriter writer = new RunWriter(chunks, filter, range, inputs);
            long keyCount = writer.writeBlocks();
            RunSummary summary = writer.buildSummary();
            StorageFile renamedFile = directory.openCachedFile(name.toFileName(), context.descriptors());
            RunLayout layout = RunLayout.writeSummary(chunks, renamedFile, getSalt(name), keyCount, summary);
            directory.renameFile(temporaryName, name.toFileName());
            directory.closeFile(file);
            Run run = new Run(name, renamedFile, getSalt(name), layout);
            run.setCachedSummary(summary);
            return run;
        } catch (IndexUnavailableException | ArchiveException damagedInput) {
            directory.deleteFile(temporaryName);
            directory.closeFile(file);
            throw damagedInput;
        }
    }

    public void deleteRuns(List<Run> runs) throws IOException {
        // If a crash lost both a merged run and its inputs, the next start would have to index their range again.
        directory.syncEntries();
        for (Run run : runs) {
            directory.deleteFile(run.getName().toFileName());
            directory.closeFile(run.getFile());
        }
    }

    private long getSalt(RunName name) {
        return directory.getSalt() + Fingerprints.mixBits(name.range().start() + name.number());
    }
}
