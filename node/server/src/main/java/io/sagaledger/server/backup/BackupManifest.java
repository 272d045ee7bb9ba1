package io.sagaledger.server.backup;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.replica.ShardExport;
import io.sagaledger.replica.machine.Sharding;
import io.sagaledger.server.config.CarriedSettings;
import io.sagaledger.storage.backup.ShardArchive;
import io.sagaledger.storage.file.LocalFileSystem;
import io.sagaledger.storage.file.OwnerOnly;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The file that completes a backup. It is written last, once all other files are durable and verified.
 *
 * @param startedAt an RFC 3339 time; the backup has every write acknowledged before it
 * @param configuration the {@link CarriedSettings} of one node; null in format 1
 * @param files by name
 */
public record BackupManifest(
        int formatVersion,
        @JsonProperty(required = true) String clusterId,
        @JsonProperty(required = true) String keyHashSeed,
        int shardCount,
        @JsonProperty(required = true) String startedAt,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ObjectNode configuration,
        @JsonProperty(required = true) Map<String, FileSummary> files) {
    public static final String FILE_NAME = "manifest.json";
    public static final int FORMAT_VERSION = 3;
    public static final int OLDEST_FORMAT_VERSION = 1;

    private static final String CHECKSUM_FIELD = "manifest_sha256";
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();

    public record FileSummary(long bytes, String sha256) {
        public static FileSummary computeFor(Path file) throws IOException {
            try (InputStream input = Files.newInputStream(file)) {
                return copyAndSummarize(input, OutputStream.nullOutputStream());
            }
        }

        public static FileSummary copyAndSummarize(InputStream input, OutputStream output) throws IOException {
            MessageDigest digest = createDigest();
            return createFrom(new DigestInputStream(input, digest).transferTo(output), digest);
        }

        public static FileSummary createFrom(long byteCount, MessageDigest digest) {
            return new FileSummary(byteCount, HexFormat.of().formatHex(digest.digest()));
        }
    }

    public static BackupManifest readFrom(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        if (!Files.exists(file)) {
            throw new IOException(
                    "directory=%s is not a complete backup: it has no %s".formatted(directory, FILE_NAME));
        }
        return parseContent(Files.readAllBytes(file), "backup file=" + file);
    }

    /** Verifies and parses the result of {@link #formatContent}. Errors start with {@code source}. */
    public static BackupManifest parseContent(byte[] content, String source) throws IOException {
        try {
            // The checksum matters most for keyHashSeed: with a wrong one, retries would silently execute again.
            if (!(MAPPER.readTree(content) instanceof ObjectNode root)
                    || !root.has(CHECKSUM_FIELD)
                    || !root.remove(CHECKSUM_FIELD).asText().equals(computeChecksum(root))) {
                throw new IOException("%s is damaged: %s does not match".formatted(source, CHECKSUM_FIELD));
            }
            int version = root.path("format_version").asInt();
            if (version < OLDEST_FORMAT_VERSION || version > FORMAT_VERSION) {
                throw new IOException("%s has format_version=%s, but this release supports %d to %d"
                        .formatted(source, root.path("format_version"), OLDEST_FORMAT_VERSION, FORMAT_VERSION));
            }
            return MAPPER.treeToValue(root, BackupManifest.class);
        } catch (JacksonException error) {
            throw new IOException("%s is damaged: %s".formatted(source, error.getOriginalMessage()), error);
        } catch (CharConversionException error) {
            throw new IOException("%s is damaged: %s".formatted(source, error.getMessage()), error);
        }
    }

    @JsonIgnore
    public CarriedSettings getCarriedSettings() {
        return configuration == null ? CarriedSettings.createEmpty() : new CarriedSettings(configuration);
    }

    public BackupManifest withContent(Instant newStartedAt, Map<String, FileSummary> newFiles) {
        return new BackupManifest(
                formatVersion, clusterId, keyHashSeed, shardCount, newStartedAt.toString(), configuration, newFiles);
    }

    public long countFileBytes() {
        return files.values().stream().mapToLong(FileSummary::bytes).sum();
    }

    public byte[] formatContent() {
        ObjectNode root = MAPPER.valueToTree(this);
        root.put(CHECKSUM_FIELD, computeChecksum(root));
        return (root.toPrettyString() + "\n").getBytes(StandardCharsets.UTF_8);
    }

    public void writeTo(Path directory) throws IOException {
        String temporaryName = FILE_NAME + ".tmp";
        Files.write(
                Files.createFile(directory.resolve(temporaryName), OwnerOnly.FILE),
                formatContent(),
                StandardOpenOption.SYNC);
        LocalFileSystem fileSystem = new LocalFileSystem(directory);
        // The entries of the other files must be durable before that of the manifest.
        fileSystem.syncDirectory("");
        fileSystem.renameFile(temporaryName, FILE_NAME);
        fileSystem.syncDirectory("");
    }

    /** Throws unless the files of every shard are in {@code directory} with their recorded content. */
    public void verifyFiles(Path directory) throws IOException {
        for (int shard = 0; shard < new Sharding(shardCount).getGroupCount(); shard++) {
            for (ShardExport.Part part : ShardExport.Part.values()) {
                String name = ShardArchive.getFileName(shard, part);
                Path file = directory.resolve(name);
                if (!Files.exists(file)) {
                    throw new IOException("backup file=%s is missing".formatted(file));
                }
                FileSummary actual = FileSummary.computeFor(file);
                if (!actual.equals(files.get(name))) {
                    throw new IOException("backup file=%s is damaged: found %s, expected %s"
                            .formatted(file, actual, files.get(name)));
                }
            }
        }
    }

    private static String computeChecksum(ObjectNode content) {
        return HexFormat.of().formatHex(createDigest().digest(content.toString().getBytes(StandardCharsets.UTF_8)));
    }

    public static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("every Java platform has SHA-256", exception);
        }
    }
}
