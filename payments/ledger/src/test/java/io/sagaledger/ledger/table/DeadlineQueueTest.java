package io.sagaledger.ledger.table;

import static io.sagaledger.ledger.table.Snapshots.serializeSnapshot;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class DeadlineQueueTest {
    @Property(tries = 100)
    void returnsRemainingSlotsInDeadlineOrder(@ForAll Random random) {
        DeadlineQueue original = new DeadlineQueue();
        Map<Integer, Long> deadlines = new HashMap<>();
        for (int operation = 0; operation < 2_000; operation++) {
            int slot = 1 + random.nextInt(600);
            if (deadlines.remove(slot) != null) {
                original.remove(slot);
            } else {
                deadlines.put(slot, random.nextLong(100));
                original.add(slot, deadlines.get(slot));
            }
        }
        DeadlineQueue queue = new DeadlineQueue();
        queue.restore(serializeSnapshot(original.takeSnapshot()));

        for (long expected : deadlines.values().stream().sorted().toList()) {
            assertThat(queue.getFirstDeadline()).isEqualTo(expected).isEqualTo(deadlines.remove(queue.getFirstSlot()));
            queue.remove(queue.getFirstSlot());
        }
        assertThat(queue.getFirstDeadline()).isEqualTo(Long.MAX_VALUE);
    }
}
