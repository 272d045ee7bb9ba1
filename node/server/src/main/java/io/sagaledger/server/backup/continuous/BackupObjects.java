package io.sagaledger.server.backup.continuous;

import io.sagaledger.archive.EncryptedObjectStore;
import io.sagaledger.archive.ObjectStore;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.server.backup.BackupManifest;
import io.sagaledger.storage.NodeStorage;
import io.sagaledger.storage.archive.ArchivePorts;
import io.sagaledger.storage.archive.RestoredCatalog;
import io.sagaledger.storage.history.ArchiveCatalog;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The backup objects of one shard of one cluster. docs/internals/archive.md has the layout. Every method blocks. */
record BackupObjects(ObjectStore store, String clusterId, int shard) {
    private static final String BASES = "backup/bases/";
    private static final String PARTS = "backup/parts/";
    private static final String LOGS = "backup/logs/";
    static final List<String> PREFIXES = List.of(BASES, PARTS, LOGS);
    private static final Pattern SHARD_OF_BASE = Pattern.compile(BASES + "([^/]+)/shard-([0-9]{1,9})/.*");
    private static final int PAGE_SIZE = 1000;

    /** Sorts after every character of a key. */
    private static final String MAX_CHARACTER = "~";

    /** Returns the ids of the clusters that have a base in {@code store}, each with the key of its first shard's oldest one. */
    static Map<String, String> findBaseKeysByCluster(ObjectStore store) throws IOException {
        Map<String, String> keys = new TreeMap<>();
        String afterKey = "";
        while (true) {
            List<ObjectStore.ObjectSummary> page = store.listObjects(BASES, afterKey, 1);
            if (page.isEmpty()) {
                return keys;
            }
            afterKey = page.getFirst().key();
            int idEnd = afterKey.indexOf('/', BASES.length());
            if (ObjectNames.isObjectKey(afterKey)) {
                keys.put(afterKey.substring(BASES.length(), idEnd), afterKey);
                afterKey = afterKey.substring(0, idEnd + 1) + MAX_CHARACTER;
            }
        }
    }

    /** Returns the shards of all clusters that have a base in {@code store}. */
    static List<BackupObjects> listShards(ObjectStore store) throws IOException {
        return store.listObjects(BASES).stream()
                .map(ObjectStore.ObjectSummary::key)
                .filter(ObjectNames::isObjectKey)
                .map(SHARD_OF_BASE::matcher)
                .filter(Matcher::matches)
                .map(key -> new BackupObjects(store, key.group(1), Integer.parseInt(key.group(2))))
                .distinct()
                .toList();
    }

    static BackupManifest readManifest(ObjectStore store, String baseKey) throws IOException {
        byte[] content = store.readObject(baseKey);
        String source = "archive object " + store.formatUrl(baseKey);
        if (EncryptedObjectStore.isEncrypted(content)) {
            throw new IOException(
                    source
                            + " is encrypted; give --key-file with the archive.key from the cluster directory or from any node's directory");
        }
        return BackupManifest.parseContent(content, source);
    }

    String getBaseKey(BaseName base) {
        return getPrefix(BASES) + base.formatName();
    }

    String getPartKey(BaseName base, String partName) {
        return getPrefix(PARTS) + base.formatName() + "." + partName;
    }

    String getLogKey(LogName log) {
        return getLogPrefix(log.timeMillis()) + log.formatName();
    }

    boolean isBaseKey(String key) {
        return key.startsWith(BASES);
    }

    /** Returns a key that sorts just before the bases from {@code timeMillis} on. */
    String getBaseKeyBefore(long timeMillis) {
        return getPrefix(BASES) + ObjectNames.formatNumbers(timeMillis, 0);
    }

    String getLogKeyBefore(long timeMillis) {
        return getLogPrefix(timeMillis) + ObjectNames.formatNumbers(timeMillis, 0);
    }

    /** Returns one page. */
    List<ObjectStore.ObjectSummary> listBaseObjects(String afterKey) throws IOException {
        return store.listObjects(getPrefix(BASES), afterKey, PAGE_SIZE);
    }

    /** Returns one page. */
    List<ObjectStore.ObjectSummary> listLogObjects(String afterKey) throws IOException {
        return store.listObjects(getPrefix(LOGS), afterKey, PAGE_SIZE);
    }

    private String getPrefix(String kind) {
        return kind + clusterId + "/" + NodeStorage.getShardPath(shard) + "/";
    }

    /** One directory per day keeps the listings of a file system short. */
    private String getLogPrefix(long timeMillis) {
        return getPrefix(LOGS) + LocalDate.ofInstant(Instant.ofEpochMilli(timeMillis), ZoneOffset.UTC) + "/";
    }

    /** Returns the complete bases, the oldest first. */
    List<BaseName> listBases() throws IOException {
        return store.listObjects(getPrefix(BASES)).stream()
                .flatMap(object -> BaseName.parseKey(object.key()).stream())
                .toList();
    }

    /** Returns the log objects that end after the entry with {@code startMillis} and {@code startIndex}, in order, at least up to the first one that ends after {@code endMillis}. */
    List<LogName> listLogs(long startMillis, long startIndex, long endMillis) throws IOException {
        List<LogName> logs = new ArrayList<>();
        String afterKey = getLogPrefix(startMillis) + ObjectNames.formatNumbers(startMillis, startIndex + 1);
        while (logs.isEmpty() || logs.getLast().timeMillis() <= endMillis) {
            List<ObjectStore.ObjectSummary> page = listLogObjects(afterKey);
            page.forEach(object -> LogName.parseKey(object.key(), object.size()).ifPresent(logs::add));
            if (page.size() < PAGE_SIZE) {
                break;
            }
            afterKey = page.getLast().key();
        }
        return logs;
    }

    /** Throws unless {@code stores} have the history that a restore of {@code catalog} from the archive at {@code url} verifies. */
    void checkHistoryExists(ArchivePorts.StoreProvider stores, String url, ArchiveCatalog catalog, long keyCutoffMillis)
            throws IOException {
        createRestoredCatalog(stores, url).checkObjectsExist(catalog, keyCutoffMillis);
    }

    RestoredCatalog createRestoredCatalog(ArchivePorts.StoreProvider stores, String url) {
        // The warnings concern pins.
        return new RestoredCatalog(stores, url, clusterId, shard, false, _ -> {});
    }

    LogObject readLog(LogName log) throws IOException {
        String key = getLogKey(log);
        try {
            return LogObject.decodeContent(key, store.readObject(key));
        } catch (MalformedDataException damage) {
            throw new IOException(
                    "archive object %s is damaged: %s".formatted(store.formatUrl(key), damage.getMessage()), damage);
        }
    }

    /** Deletes what no cut from {@code cutoffMillis} on needs, which is everything before the newest base that precedes that time. */
    void deleteExpiredObjects(long cutoffMillis) throws IOException {
        long keptMillis = listBases().stream()
                .mapToLong(BaseName::timeMillis)
                .filter(timeMillis -> timeMillis < cutoffMillis)
                .max()
                .orElse(0);
        // The manifests go first, so that an interruption leaves no base without its parts or its log.
        deleteObjectsBefore(getPrefix(BASES), getBaseKeyBefore(keptMillis));
        deleteObjectsBefore(getPrefix(PARTS), getPrefix(PARTS) + ObjectNames.formatNumbers(keptMillis, 0));
        deleteObjectsBefore(getPrefix(LOGS), getLogKeyBefore(keptMillis));
    }

    private void deleteObjectsBefore(String prefix, String endKey) throws IOException {
        List<ObjectStore.ObjectSummary> page;
        String afterKey = "";
        do {
            page = store.listObjects(prefix, afterKey, PAGE_SIZE);
            for (ObjectStore.ObjectSummary object : page) {
                if (object.key().compareTo(endKey) >= 0) {
                    return;
                }
                afterKey = object.key();
                if (ObjectNames.isObjectKey(afterKey)) {
                    store.deleteObject(afterKey);
                }
            }
        } while (page.size() == PAGE_SIZE);
    }
}
