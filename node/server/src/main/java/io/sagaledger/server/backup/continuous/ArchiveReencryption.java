package io.sagaledger.server.backup.continuous;

import io.sagaledger.archive.EncryptedObjectStore;
import io.sagaledger.archive.ObjectNotFoundException;
import io.sagaledger.archive.ObjectStore;
import io.sagaledger.archive.ObjectStoreCache;
import io.sagaledger.server.backup.BlockingTasks;
import io.sagaledger.storage.archive.ArchivePorts;
import io.sagaledger.storage.archive.CatalogCopy;
import io.sagaledger.storage.archive.HistoryKeys;
import io.sagaledger.storage.archive.RestoredCatalog;
import io.sagaledger.storage.history.ArchiveCatalog;
import io.sagaledger.storage.history.ArchiveLocation;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.apache.commons.io.function.IOPredicate;

/**
 * Rewrites an archive's objects with the first key of a key file. It never writes to a former archive: {@code url} can name a copy,
 * whose catalogs refer to the archives of a running cluster with other keys.
 */
public record ArchiveReencryption(String url, Path keyFile) {
    private static final int PAGE_SIZE = 1000;
    private static final int THREAD_COUNT = 16;

    private record ShardHistory(BackupObjects objects, ArchiveCatalog catalog) {}

    /** Returns normally only if neither the archive nor the history that its clusters keep in former archives needs another key. */
    public void reencryptObjects(Consumer<String> progressSink) throws IOException {
        try (var archive = new EncryptedObjectStore(ObjectStore.open(url), keyFile)) {
            long objectCount = 0;
            long rewrittenCount = 0;
            List<ObjectStore.ObjectSummary> page = archive.listObjects("", "", PAGE_SIZE);
            while (!page.isEmpty()) {
                List<ObjectStore.ObjectSummary> objects = page.stream()
                        .filter(object ->
                                HistoryKeys.isObjectKey(object.key()) || ObjectNames.isObjectKey(object.key()))
                        .toList();
                objectCount += objects.size();
                rewrittenCount += countMatches(objects, object -> reencryptObject(archive, object));
                progressSink.accept("Rewrote %d of %d objects.".formatted(rewrittenCount, objectCount));
                page = archive.listObjects("", page.getLast().key(), PAGE_SIZE);
            }
            if (objectCount == 0) {
                throw new IOException("--archive=%s has no objects".formatted(url));
            }
            List<ShardHistory> histories = readHistories(archive);
            checkObjectsListable(archive, histories);
            checkFormerArchives(archive, histories);
        }
    }

    /** Skips a marker that is unreadable or has content. It is foreign, or only its name is used, or its node rewrites it. */
    private static boolean reencryptObject(EncryptedObjectStore archive, ObjectStore.ObjectSummary object)
            throws IOException {
        if (HistoryKeys.isMarkerKey(object.key())) {
            try {
                if (archive.readRange(object.key(), 0, 1).length > 0) {
                    return false;
                }
            } catch (IOException _) {
                return false;
            }
        }
        try {
            return archive.reencryptObject(object);
        } catch (IOException error) {
            // Nodes replace a damaged segment under another name, and leave the object.
            if (isObsoleteSegment(archive, object.key())) {
                return false;
            }
            throw error;
        }
    }

    /** Returns whether a segment is discarded and unreadable. An intact one can be in use again after a forced recovery. */
    static boolean isObsoleteSegment(ObjectStore store, String key) throws IOException {
        if (!HistoryKeys.isDiscardedSegment(store, key)) {
            return false;
        }
        try (InputStream content = store.openObject(key)) {
            content.transferTo(OutputStream.nullOutputStream());
            return false;
        } catch (IOException _) {
            return true;
        }
    }

    /** The listing of a whole store omits the directories that this user cannot list, which must all be foreign. */
    private static void checkObjectsListable(ObjectStore archive, List<ShardHistory> histories) throws IOException {
        Set<String> prefixes = new TreeSet<>(BackupObjects.PREFIXES);
        for (ShardHistory history : histories) {
            prefixes.add(history.objects().clusterId() + "/history/");
            history.catalog().locations().forEach(location -> prefixes.add(location.clusterId() + "/history/"));
        }
        for (String prefix : prefixes) {
            List<ObjectStore.ObjectSummary> page = archive.listObjects(prefix, "", PAGE_SIZE);
            while (!page.isEmpty()) {
                page = archive.listObjects(prefix, page.getLast().key(), PAGE_SIZE);
            }
        }
    }

    private static int countMatches(
            List<ObjectStore.ObjectSummary> objects, IOPredicate<ObjectStore.ObjectSummary> task) throws IOException {
        List<Boolean> results = BlockingTasks.runInParallel(objects.size(), THREAD_COUNT, index -> {
            try {
                return task.test(objects.get(index));
            } catch (ObjectNotFoundException _) {
                // It expired after the listing.
                return false;
            }
        });
        return Collections.frequency(results, true);
    }

    private void checkFormerArchives(ObjectStore archive, List<ShardHistory> histories) throws IOException {
        List<ArchiveLocation> locations = histories.stream()
                .flatMap(history -> history.catalog().locations().stream())
                .toList();
        Set<String> clusterIds =
                new TreeSet<>(locations.stream().map(ArchiveLocation::clusterId).toList());
        Set<String> formerUrls =
                new TreeSet<>(locations.stream().map(ArchiveLocation::url).toList());
        formerUrls.remove(url);
        List<String> outdatedUrls = new ArrayList<>();
        Map<String, IOException> errorsByUrl = new TreeMap<>();
        for (String formerUrl : formerUrls) {
            try {
                if (hasOutdatedHistory(formerUrl, clusterIds, archive)) {
                    outdatedUrls.add(formerUrl);
                }
            } catch (IOException error) {
                errorsByUrl.put(formerUrl, error);
            }
        }
        if (!outdatedUrls.isEmpty()) {
            throw new IOException(
                    "keep the old keys: older history still has them in the former archives %s; run this command for each of those, and then for this archive again"
                            .formatted(outdatedUrls));
        }
        if (!formerUrls.isEmpty()) {
            checkHistoryExists(histories, formerUrls, errorsByUrl);
        }
    }

    /** Returns the catalog of each shard's newest base, and its {@link CatalogCopy} if that is newer. */
    private List<ShardHistory> readHistories(ObjectStore archive) throws IOException {
        List<ShardHistory> histories = new ArrayList<>();
        for (BackupObjects objects : BackupObjects.listShards(archive)) {
            ArchiveCatalog catalog =
                    BaseObjects.readCatalog(objects, objects.listBases().getLast());
            histories.add(new ShardHistory(objects, catalog));
            ArchiveCatalog copy = new CatalogCopy(archive, objects.clusterId(), objects.shard()).readCatalog();
            if (copy.version() > catalog.version()) {
                histories.add(new ShardHistory(objects, copy));
            }
        }
        if (histories.isEmpty()) {
            throw new IOException(
                    "--archive=%s has no base, which would name its former archives; if it is a cluster's archive_url, keep the old keys, and repeat this command once 'archive status' prints a cut"
                            .formatted(url));
        }
        return histories;
    }

    /** Ignores the objects of which {@code archive} has a copy. */
    private boolean hasOutdatedHistory(String formerUrl, Set<String> clusterIds, ObjectStore archive)
            throws IOException {
        try (var former = new EncryptedObjectStore(ObjectStore.open(formerUrl), keyFile)) {
            for (String clusterId : clusterIds) {
                String prefix = clusterId + "/history/";
                List<ObjectStore.ObjectSummary> page = former.listObjects(prefix, "", PAGE_SIZE);
                while (!page.isEmpty()) {
                    if (countMatches(
                                    page,
                                    object -> HistoryKeys.isObjectKey(object.key())
                                            && !former.hasWriteKey(object.key())
                                            && !hasObject(archive, object.key())
                                            && !isObsoleteSegment(former, object.key()))
                            > 0) {
                        return true;
                    }
                    page = former.listObjects(prefix, page.getLast().key(), PAGE_SIZE);
                }
            }
            return false;
        }
    }

    private static boolean hasObject(ObjectStore store, String key) throws IOException {
        try {
            store.readRange(key, 0, 1);
            return true;
        } catch (ObjectNotFoundException _) {
            return false;
        }
    }

    /** A former archive that is empty or unreachable is retired only if the other archives have all history. */
    private void checkHistoryExists(
            List<ShardHistory> histories, Set<String> formerUrls, Map<String, IOException> errorsByUrl)
            throws IOException {
        try (var cache = new ObjectStoreCache(keyFile)) {
            ArchivePorts.StoreProvider stores = storeUrl -> {
                IOException error = errorsByUrl.get(storeUrl);
                if (error != null) {
                    throw error;
                }
                return cache.getStore(storeUrl);
            };
            for (ShardHistory history : histories) {
                ArchiveCatalog catalog = history.catalog();
                new RestoredCatalog(
                                stores,
                                url,
                                history.objects().clusterId(),
                                history.objects().shard(),
                                true,
                                _ -> {})
                        .checkObjectsExist(
                                catalog.withBounds(catalog.bounds().withFirstIndexedPage(0)), Long.MIN_VALUE);
            }
        } catch (IOException error) {
            throw new IOException(
                    "keep the old keys until this host can read the former archives %s: %s"
                            .formatted(formerUrls, error.getMessage()),
                    error);
        }
    }
}
