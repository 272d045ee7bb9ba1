package io.sagaledger.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.archive.MemoryObjectStore;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.storage.file.Checksums;
import io.sagaledger.storage.history.ArchiveCatalog;
import io.sagaledger.storage.history.ArchiveException;
import io.sagaledger.storage.history.ArchiveLocation;
import io.sagaledger.storage.history.ArchivedRange;
import io.sagaledger.storage.index.BucketIndex;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Mutates archive objects and recomputes their checksums, so that the decoders behind the checksums see invalid input. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ArchiveFuzzTest {
    private static final int SEED_COUNT = 5_000;
    private static final int KEY_COUNT = 40;
    private static final ArchiveLocation LOCATION = new ArchiveLocation("url", "cluster");

    private final MemoryObjectStore store = new MemoryObjectStore();
    private final ShardObjects objects =
            new ShardObjects(new NodeArchive("cluster", 0, ArchivePorts.createInline(_ -> store), () -> 0), 0, null);

    @FunctionalInterface
    private interface Decoder {
        void decodeContent(byte[] content) throws IOException;
    }

    @Test
    void catalogIsRejectedOrSurvivesARoundTrip() {
        ArchiveCatalog catalog = ArchiveCatalog.EMPTY
                .selectLocation(LOCATION)
                .addSegment(createRange(0, 0))
                .addSegment(createRange(0, 10))
                .withMerge(new ArchiveCatalog.Merge(createRange(1, 0), 1));
        byte[] content = encodeCatalog(catalog);

        fuzzDecoder(content, content.length, MalformedDataException.class, mutated -> {
            ArchiveCatalog decoded = ArchiveCatalog.readFrom(new ByteReader(mutated));
            assertThat(ArchiveCatalog.readFrom(new ByteReader(encodeCatalog(decoded))))
                    .isEqualTo(decoded);
        });
    }

    @Test
    void childrenAreReportedAsDamagedOrFormNoCycle() {
        ArchivedRange parent = createRange(1, 0);
        ByteWriter content = new ByteWriter();
        content.writeList(List.of(createRange(0, 0), createRange(0, 10)), ArchivedRange::writeTo);
        content.writeInt(0);

        fuzzDecoder(content.toByteArray(), content.size(), ArchiveException.class, mutated -> {
            putWithChecksum(objects.formatChildrenKey(parent), mutated);
            assertThat(objects.readChildren(parent)).allMatch(child -> child.tier() < parent.tier());
        });
    }

    @Test
    void indexBlockIsReadOrReportedAsDamaged() {
        ArchivedRange segment = createRange(0, 0);
        var keys = new BucketIndex.KeyCollector();
        for (int key = 1; key <= KEY_COUNT; key++) {
            keys.addKey(key, key);
        }
        BucketIndex index = objects.openIndex(segment);

        fuzzDecoder(index.encodePart(0, keys), 8 * KEY_COUNT, ArchiveException.class, mutated -> {
            putWithChecksum(objects.formatIndexKey(segment, 0), mutated);
            assertThat(index.findOffsets(1)).isSortedAccordingTo(Comparator.reverseOrder());
        });
    }

    private static void fuzzDecoder(
            byte[] content, int usedBytes, Class<? extends RuntimeException> rejectionType, Decoder decoder) {
        int rejectedCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            var random = new SplittableRandom(seed);
            byte[] mutated = content.clone();
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                // Headers come first, so low positions are preferred.
                mutated[random.nextInt(1 + random.nextInt(usedBytes))] =
                        (byte) (random.nextBoolean() ? random.nextInt(-1, 2) : random.nextInt());
            }
            try {
                decoder.decodeContent(mutated);
            } catch (IOException | RuntimeException error) {
                assertThat(error).as("seed=%d", seed).isInstanceOf(rejectionType);
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isBetween(1, SEED_COUNT - 1);
    }

    private void putWithChecksum(String key, byte[] content) throws IOException {
        Checksums.putTrailer(Checksums.deriveSalt(key), content, 0, content.length);
        store.putObject(key, content);
    }

    private static ArchivedRange createRange(int tier, long firstPage) {
        return new ArchivedRange(LOCATION, 1, 1, tier, firstPage, firstPage + 10, 1_000, KEY_COUNT);
    }

    private static byte[] encodeCatalog(ArchiveCatalog catalog) {
        ByteWriter writer = new ByteWriter();
        catalog.writeTo(writer);
        return writer.toByteArray();
    }
}
