package io.sagaledger.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.ShardStore;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ConcurrencyTest {
    private static final int KEY_COUNT = 400_000;
    private static final int KEYS_PER_READ = 20;

    @Test
    void findsKeysWhileOtherThreadsAppendWriteAndMerge(@TempDir Path directory)
            throws IOException, InterruptedException {
        try (ThreadedNode node = new ThreadedNode(directory, 0, (_, _) -> {})) {
            ShardStore store = node.openShard(0);
            List<Boolean> outcomes = new ArrayList<>();
            ByteWriter record = new ByteWriter();
            for (long keyHash = 0; keyHash < KEY_COUNT; keyHash++) {
                record.clear();
                record.writeLong(keyHash);
                store.appendIndexed(keyHash, record);
                if (keyHash % KEYS_PER_READ == 0) {
                    long newest = keyHash;
                    store.readHistory(
                            reader -> hasRecord(reader, newest)
                                    && hasRecord(reader, newest / 2)
                                    && reader.findByKeyHash(newest + 1).isEmpty(),
                            outcomes::add,
                            () -> outcomes.add(false));
                    node.runCallbacksUntil(() -> true);
                }
            }
            node.waitUntilIdle();
            assertThat(Collections.frequency(outcomes, true)).isEqualTo(KEY_COUNT / KEYS_PER_READ);
        }
    }

    private static boolean hasRecord(HistoryReader reader, long keyHash) {
        List<HistoryRecord> found = reader.findByKeyHash(keyHash);
        return found.size() == 1 && found.getFirst().content().readLong() == keyHash;
    }
}
