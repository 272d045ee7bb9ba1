package io.sagaledger.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.memory.MemoryPlan.Part;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryPlanTest {
    private static final long MEBIBYTE = 1 << 20;

    @ParameterizedTest
    @CsvSource({"256,11", "512,61", "1024,61", "2315,21", "8192,21", "16384,61"})
    void promisesNoMoreThanTheOldGenerationInAnyOrder(long heapMebibytes, int replicaCount) {
        long heapBytes = heapMebibytes * MEBIBYTE;
        for (int seed = 0; seed < 20; seed++) {
            MemoryPlan plan = MemoryPlan.create(heapBytes, heapBytes, replicaCount);
            Random random = new Random(seed);
            List<Part> borrowers = new ArrayList<>(List.of(Part.LOGS, Part.REQUESTS, Part.PEER_FRAMES, Part.SNAPSHOTS));
            Collections.shuffle(borrowers, random);

            long totalBytes =
                    fillPart(plan, Part.KEY_FILTERS) + (random.nextBoolean() ? fillPart(plan, Part.STATE) : 0);
            totalBytes += random.nextBoolean() ? fillPart(plan, Part.ARCHIVE) : 0;
            for (Part part : borrowers) {
                totalBytes += fillPart(plan, part);
            }

            assertThat(totalBytes + 2 * MEBIBYTE * replicaCount)
                    .isLessThan(heapBytes - Math.min(384 * MEBIBYTE, heapBytes / 8));
        }
    }

    @ParameterizedTest
    @CsvSource({"512,61,116", "1024,61,429", "8192,21,5324"})
    void keepsTheStateLimitOfEarlierReleases(long heapMebibytes, int replicaCount, long expectedMebibytes) {
        MemoryPlan plan = MemoryPlan.create(heapMebibytes * MEBIBYTE, heapMebibytes * MEBIBYTE, replicaCount);

        assertThat(plan.getLimitBytes(Part.STATE) / MEBIBYTE).isEqualTo(expectedMebibytes);
    }

    @Test
    void shrinksTheRequestBudgetToItsReserveAndKeepsThatOfPeers() {
        MemoryPlan plan = MemoryPlan.create(8_192 * MEBIBYTE, 8_192 * MEBIBYTE, 21);
        plan.updateRequestBudget();
        assertThat(plan.getRequestBudget().getCapacityBytes()).isEqualTo(2_048 * MEBIBYTE);

        List.of(Part.STATE, Part.KEY_FILTERS, Part.LOGS).forEach(part -> fillPart(plan, part));
        plan.updateRequestBudget();

        assertThat(plan.getRequestBudget().getCapacityBytes()).isEqualTo(64 * MEBIBYTE);
        assertThat(plan.getPeerQueueLimitBytes()).isEqualTo(24 * MEBIBYTE);
    }

    private static long fillPart(MemoryPlan plan, Part part) {
        long limitBytes = plan.getLimitBytes(part);
        plan.recordUsage(part, limitBytes);
        return limitBytes;
    }
}
