package io.sagaledger.server.backup.continuous;

import io.sagaledger.archive.ObjectNotFoundException;
import io.sagaledger.archive.ObjectStore;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.replica.ShardExport;
import io.sagaledger.server.backup.BackupManifest;
import io.sagaledger.storage.backup.OmittedHistory;
import io.sagaledger.storage.backup.ShardArchive;
import io.sagaledger.storage.history.ArchiveCatalog;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.commons.io.function.IOFunction;

/** Stores a base as parts and a manifest, which is written last, and copies it back into the files of a backup directory. */
final class BaseObjects {
    /** Bounds what a failed request repeats. */
    static final long PART_BYTES = 64L << 20;

    private BaseObjects() {}

    /**
     * Uploads {@code export}, without the history that the archive has, and returns its manifest.
     *
     * @param description the manifest without its time and files
     */
    static BackupManifest uploadBase(
            BackupObjects objects, BaseName base, ReplicaAccess.Export export, BackupManifest description)
            throws IOException {
        Map<String, BackupManifest.FileSummary> summaries = new TreeMap<>();
        for (ShardExport.Part part : ShardExport.Part.values()) {
            long sizeBytes = export.getSizeBytes(part);
            long omittedBytes = part == ShardExport.Part.HISTORY
                    ? sizeBytes - export.getPosition().unarchivedBytes()
                    : 0;
            for (int index = 0; omittedBytes + index * PART_BYTES < sizeBytes; index++) {
                long startOffset = omittedBytes + index * PART_BYTES;
                long length = Math.min(PART_BYTES, sizeBytes - startOffset);
                String name = getPartName(part, index);
                MessageDigest digest = BackupManifest.createDigest();
                objects.store().putObject(objects.getPartKey(base, name), length, () -> {
                    digest.reset();
                    return new DigestInputStream(export.openRange(part, startOffset, startOffset + length), digest);
                });
                summaries.put(name, BackupManifest.FileSummary.createFrom(length, digest));
            }
        }
        BackupManifest manifest = description.withContent(Instant.ofEpochMilli(base.timeMillis()), summaries);
        objects.store().putObject(objects.getBaseKey(base), manifest.formatContent());
        return manifest;
    }

    /** Writes the verified files of {@code base} to {@code directory}, and returns its manifest. */
    static BackupManifest downloadBase(BackupObjects objects, BaseName base, Path directory) throws IOException {
        return copyBase(
                objects,
                base,
                part -> Files.newOutputStream(directory.resolve(ShardArchive.getFileName(objects.shard(), part))));
    }

    /** Reads and verifies all objects of {@code base}, and returns its manifest. */
    static BackupManifest verifyBase(BackupObjects objects, BaseName base) throws IOException {
        return copyBase(objects, base, _ -> OutputStream.nullOutputStream());
    }

    private static BackupManifest copyBase(
            BackupObjects objects, BaseName base, IOFunction<ShardExport.Part, OutputStream> outputFactory)
            throws IOException {
        BackupManifest manifest = BackupObjects.readManifest(objects.store(), objects.getBaseKey(base));
        for (ShardExport.Part part : ShardExport.Part.values()) {
            try (OutputStream output = outputFactory.apply(part)) {
                for (int index = 0; manifest.files().containsKey(getPartName(part, index)); index++) {
                    String name = getPartName(part, index);
                    downloadPart(
                            objects.store(),
                            objects.getPartKey(base, name),
                            Objects.requireNonNull(manifest.files().get(name)),
                            output);
                }
            }
        }
        return manifest;
    }

    private static void downloadPart(
            ObjectStore store, String key, BackupManifest.FileSummary expected, OutputStream output)
            throws IOException {
        try (InputStream input = store.openObject(key)) {
            BackupManifest.FileSummary actual = BackupManifest.FileSummary.copyAndSummarize(input, output);
            if (!actual.equals(expected)) {
                throw new IOException("archive object %s is damaged: found %s, expected %s"
                        .formatted(store.formatUrl(key), actual, expected));
            }
        }
    }

    /** Returns the manifest of {@code base}, or throws an error that names a missing object. It reads no part. */
    static BackupManifest checkPartsExist(BackupObjects objects, BaseName base) throws IOException {
        BackupManifest manifest = BackupObjects.readManifest(objects.store(), objects.getBaseKey(base));
        List<String> keys = objects.store().listObjects(objects.getPartKey(base, "")).stream()
                .map(ObjectStore.ObjectSummary::key)
                .toList();
        for (String name : manifest.files().keySet()) {
            String key = objects.getPartKey(base, name);
            if (!keys.contains(key)) {
                throw new ObjectNotFoundException(objects.store().formatUrl(key));
            }
        }
        return manifest;
    }

    /** Returns the catalog of {@code base}, whose released pages are those that the base omits. */
    static ArchiveCatalog readCatalog(BackupObjects objects, BaseName base) throws IOException {
        BackupManifest manifest = checkPartsExist(objects, base);
        long checkpointBytes = countCheckpointBytes(manifest);
        try {
            return OmittedHistory.readCatalog(
                    new BaseCheckpointFile(objects, base, checkpointBytes),
                    manifest.countFileBytes() - checkpointBytes,
                    objects.clusterId(),
                    objects.shard());
        } catch (MalformedDataException damage) {
            if (damage.getCause() instanceof IOException error) {
                throw error;
            }
            throw new IOException(
                    "the checkpoint of archive object %s is damaged: %s"
                            .formatted(objects.store().formatUrl(objects.getBaseKey(base)), damage.getMessage()),
                    damage);
        }
    }

    static long countCheckpointBytes(BackupManifest manifest) {
        return manifest.files().entrySet().stream()
                .filter(file -> file.getKey().startsWith(ShardExport.Part.CHECKPOINT.getFileName()))
                .mapToLong(file -> file.getValue().bytes())
                .sum();
    }

    static String getPartName(ShardExport.Part part, int index) {
        return part.getFileName() + "-" + index;
    }
}
