package io.sagaledger.server.backup.continuous;

import io.sagaledger.archive.ObjectNotFoundException;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.engine.runtime.PaymentProtocol;
import io.sagaledger.replica.log.CutScanner;
import io.sagaledger.server.backup.BackupManifest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.function.IOFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the cuts of one shard that the archive can restore and that the shard reached by a given time. Not thread-safe. */
final class ShardCatalog {
    /** A chain, which restores the cuts above that of its base up to {@code maxCutNumber}. */
    record Coverage(LogChain chain, long maxCutNumber) {}

    record DownloadedBase(LogChain chain, BackupManifest manifest) {}

    private static final Logger LOG = LoggerFactory.getLogger(ShardCatalog.class);

    private final BackupObjects objects;
    private final long endMillis;
    private final List<BaseName> bases;
    private final Map<BaseName, Coverage> coverageByBase = new HashMap<>();

    ShardCatalog(BackupObjects objects, long endMillis) throws IOException {
        this.objects = objects;
        this.endMillis = endMillis;
        bases = objects.listBases();
    }

    BackupObjects getObjects() {
        return objects;
    }

    /** Returns all bases, also those after the given time, the oldest first. */
    List<BaseName> getBases() {
        return bases;
    }

    /** Returns the chain for the highest restorable cut of {@code timeline} that does not exceed {@code maxCutNumber}, or null. */
    @Nullable
    Coverage findCoverage(long timeline, long maxCutNumber) throws IOException {
        for (BaseName base : bases.reversed()) {
            if (base.timeline() == timeline && base.timeMillis() <= endMillis && base.cutNumber() < maxCutNumber) {
                Coverage coverage = coverageByBase.get(base);
                if (coverage == null) {
                    coverage = computeCoverage(base);
                    coverageByBase.put(base, coverage);
                }
                if (coverage.maxCutNumber() > base.cutNumber()) {
                    return new Coverage(coverage.chain(), Math.min(maxCutNumber, coverage.maxCutNumber()));
                }
            }
        }
        if (bases.stream().noneMatch(base -> base.timeline() == timeline && base.timeMillis() <= endMillis)) {
            checkBaseExists();
        }
        return null;
    }

    DownloadedBase downloadBase(LogChain chain, long cutNumber, Path directory) throws IOException {
        return readUsableBase(
                chain,
                cutNumber,
                usable -> new DownloadedBase(usable, BaseObjects.downloadBase(objects, usable.base(), directory)));
    }

    /** Applies {@code reader} to {@code chain}. If that fails, it tries the preceding bases for as long as their logs reach {@code cutNumber}. */
    <T> T readUsableBase(LogChain chain, long cutNumber, IOFunction<LogChain, T> reader) throws IOException {
        try {
            return reader.apply(chain);
        } catch (IOException error) {
            int index = bases.indexOf(chain.base()) - 1;
            if (index < 0 || bases.get(index).timeline() != chain.base().timeline()) {
                throw error;
            }
            Coverage earlier = computeCoverage(bases.get(index));
            if (earlier.maxCutNumber() < cutNumber) {
                throw error;
            }
            LOG.warn("Using an earlier base of shard={}, because {}", objects.shard(), error.getMessage());
            return readUsableBase(earlier.chain(), cutNumber, reader);
        }
    }

    private Coverage computeCoverage(BaseName base) throws IOException {
        LogChain chain = LogChain.listChain(objects, base, endMillis);
        long cutNumber = chain.getCutNumber(endMillis);
        for (int index = 0; index < chain.logs().size(); index++) {
            if (chain.logs().get(index).timeMillis() > endMillis) {
                return new Coverage(chain, Math.max(cutNumber, scanCutNumber(chain, index)));
            }
        }
        checkGap(chain);
        return new Coverage(chain, cutNumber);
    }

    private long scanCutNumber(LogChain chain, int logIndex) throws IOException {
        CutScanner scanner = new CutScanner(PaymentProtocol.INSTANCE);
        try (LogPrefetcher logs = openLogs(chain, logIndex)) {
            return logs.takeNext().entries().stream()
                    .filter(entry -> entry.index() > chain.base().index() && entry.timeMillis() <= endMillis)
                    .mapToLong(scanner::findCutNumber)
                    .max()
                    .orElse(0);
        }
    }

    private LogPrefetcher openLogs(LogChain chain, int startIndex) {
        long skippedIndex = startIndex == 0
                ? chain.base().index()
                : chain.logs().get(startIndex - 1).lastIndex();
        return new LogPrefetcher(
                objects, chain.logs().subList(startIndex, chain.logs().size()), skippedIndex);
    }

    /** Returns the log time at which the shard reached {@code cutNumber}, which {@code chain} covers. */
    long findCutTimeMillis(LogChain chain, long cutNumber) throws IOException {
        // A name that raises the cut number states it exactly. Other names may repeat an outdated one.
        int startIndex = 0;
        long knownCutNumber = chain.base().cutNumber();
        for (int index = 0; index < chain.logs().size(); index++) {
            long namedCutNumber = chain.logs().get(index).cutNumber();
            if (namedCutNumber > knownCutNumber && namedCutNumber < cutNumber) {
                knownCutNumber = namedCutNumber;
                startIndex = index + 1;
            }
        }
        return scanCutTimeMillis(chain, cutNumber, startIndex);
    }

    /** Reads the log objects that a replay of {@code chain} to {@code cutNumber} needs, or throws an error that names an unreadable one. */
    void verifyLog(LogChain chain, long cutNumber) throws IOException {
        scanCutTimeMillis(chain, cutNumber, 0);
    }

    private long scanCutTimeMillis(LogChain chain, long cutNumber, int startIndex) throws IOException {
        CutScanner scanner = new CutScanner(PaymentProtocol.INSTANCE);
        try (LogPrefetcher logs = openLogs(chain, startIndex)) {
            while (logs.hasNext()) {
                for (LogEntry entry : logs.takeNext().entries()) {
                    if (entry.index() > chain.base().index() && scanner.findCutNumber(entry) >= cutNumber) {
                        return entry.timeMillis();
                    }
                }
            }
        }
        throw new IOException("the archived log of shard=%d lacks cut=%d, which its names claim"
                .formatted(objects.shard(), cutNumber));
    }

    /** Throws if the chain ends because an object is missing. After an outage it ends too, but then nothing refers to the gap. */
    private void checkGap(LogChain chain) throws IOException {
        if (chain.detachedLogs().isEmpty()) {
            return;
        }
        try {
            checkExists(objects.readLog(chain.detachedLogs().getFirst()).previousKey());
            List<LogName> requested = chain.detachedLogs().stream()
                    .filter(log -> log.timeMillis() <= endMillis)
                    .toList();
            if (!requested.isEmpty()) {
                checkExists(objects.readLog(requested.getLast()).baseKey());
            }
        } catch (ObjectNotFoundException error) {
            long lastMillis = chain.logs().isEmpty()
                    ? chain.base().timeMillis()
                    : chain.logs().getLast().timeMillis();
            throw new IOException(
                    "%s; a restore with --time before %s does not need it"
                            .formatted(error.getMessage(), Instant.ofEpochMilli(lastMillis)),
                    error);
        }
    }

    /** Throws if the shard's last log object up to the given time refers to a base that is missing, and not expired. */
    private void checkBaseExists() throws IOException {
        List<LogName> logs = objects.listLogs(0, 0, endMillis).stream()
                .filter(log -> log.timeMillis() <= endMillis)
                .toList();
        String baseKey = logs.isEmpty() ? null : objects.readLog(logs.getLast()).baseKey();
        if (baseKey != null
                && bases.stream()
                        .noneMatch(base -> base.timeMillis() <= endMillis
                                && objects.getBaseKey(base).compareTo(baseKey) > 0)) {
            checkExists(baseKey);
        }
    }

    private void checkExists(@Nullable String key) throws IOException {
        if (key != null) {
            objects.store().readRange(key, 0, 1);
        }
    }
}
