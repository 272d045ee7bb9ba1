package io.sagaledger.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.storage.history.ArchiveLocation;
import io.sagaledger.storage.history.ArchivedRange;
import io.sagaledger.storage.history.Pages;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

class BucketIndexTest {
    private static final int PAGES_PER_SEGMENT = 100_000;
    private static final long REPEATED_HASH = -1;

    private long readCount;
    private long storedBytes;

    @Test
    void findsEveryKeyOfAMergeOfSeveralPartsWithAboutOneRead() {
        int[] keyCounts = {1_200_000, 0, 1, 900_000};
        List<BucketIndex> children = new ArrayList<>();
        for (int segment = 0; segment < keyCounts.length; segment++) {
            var keys = new BucketIndex.KeyCollector();
            for (int key = 0; key < keyCounts[segment]; key++) {
                keys.addKey(key % 1_000 == 999 ? REPEATED_HASH : getOffset(segment, key), getOffset(segment, key));
            }
            children.add(writeIndex(
                    segment, segment + 1, keyCounts[segment], (index, part) -> index.encodePart(part, keys)));
        }
        storedBytes = 0;
        BucketIndex parent =
                writeIndex(0, keyCounts.length, 2_100_001, (index, part) -> index.mergePart(part, children));

        assertThat(children.getFirst().getPartCount()).isEqualTo(2);
        assertThat(parent.getPartCount()).isEqualTo(3);
        assertThat(storedBytes / 2_100_001.0).isLessThan(9);
        assertThat(parent.findOffsets(REPEATED_HASH))
                .hasSize(2_100)
                .doesNotHaveDuplicates()
                .isSortedAccordingTo(Comparator.reverseOrder());
        assertThat(parent.findOffsets(-2)).isEmpty();
        readCount = 0;
        long lookupCount = 0;
        for (int segment = 0; segment < keyCounts.length; segment++) {
            for (int key = 0; key < keyCounts[segment]; key += 10, lookupCount++) {
                assertThat(parent.findOffsets(getOffset(segment, key))).isEqualTo(List.of(getOffset(segment, key)));
            }
        }
        assertThat((double) readCount / lookupCount).isLessThan(1.05);
    }

    private static long getOffset(int segment, int key) {
        return Pages.getStartOffset((long) segment * PAGES_PER_SEGMENT) + 80L * key;
    }

    private BucketIndex writeIndex(
            long firstSegment, long endSegment, int keyCount, BiFunction<BucketIndex, Integer, byte[]> encoder) {
        List<byte[]> parts = new ArrayList<>();
        var range = new ArchivedRange(
                new ArchiveLocation("", ""),
                1,
                1,
                0,
                firstSegment * PAGES_PER_SEGMENT,
                endSegment * PAGES_PER_SEGMENT,
                0,
                keyCount);
        var index = new BucketIndex(range, (part, firstBlock, blockCount) -> {
            readCount++;
            byte[] blocks = new byte[blockCount * BucketIndex.BLOCK_BYTES];
            System.arraycopy(parts.get(part), firstBlock * BucketIndex.BLOCK_BYTES, blocks, 0, blocks.length);
            return blocks;
        });
        for (int part = 0; part < index.getPartCount(); part++) {
            parts.add(encoder.apply(index, part));
            storedBytes += parts.getLast().length;
        }
        return index;
    }
}
