package io.sagaledger.ledger.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.TreeSet;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class SlotTrimTest {
    /** Gives pages of 32 rows. */
    private static final int COLUMN_COUNT = 1_000;

    private static final int VALUE = 1;

    @Property(tries = 50)
    void keepsUsedSlotsAndEarlierSnapshotsAndReusesTheLowestSlot(@ForAll Random random) {
        SlotTable table = new SlotTable(COLUMN_COUNT);
        TreeSet<Integer> usedSlots = new TreeSet<>();
        for (int round = 0; round < 10; round++) {
            for (int count = 1 + random.nextInt(100), expectedSlot = 1; count > 0; count--) {
                while (usedSlots.contains(expectedSlot)) {
                    expectedSlot++;
                }
                assertThat(table.allocateSlot()).isEqualTo(expectedSlot);
                assertThat(table.get(expectedSlot).get(0)
                                | table.get(expectedSlot).get(VALUE))
                        .isZero();
                table.get(expectedSlot).set(VALUE, expectedSlot);
                usedSlots.add(expectedSlot);
            }
            TableSnapshot snapshot = table.takeSnapshot();
            long expectedSum = usedSlots.stream().mapToLong(slot -> slot).sum();
            int maxKeptSlot = random.nextInt(100);
            for (int slot : new TreeSet<>(usedSlots)) {
                if (slot > maxKeptSlot || random.nextInt(3) == 0) {
                    table.freeSlot(slot);
                    usedSlots.remove(slot);
                }
            }

            table.trimSlots(row -> row.get(VALUE) == 0);

            assertThat(table.getSlotLimit()).isEqualTo(usedSlots.isEmpty() ? 1 : usedSlots.last() + 1);
            assertThat(usedSlots).allMatch(slot -> table.get(slot).get(VALUE) == slot);
            long[] sum = {0};
            snapshot.forEachRow(row -> sum[0] += row.get(VALUE));
            assertThat(sum[0]).isEqualTo(expectedSum);
        }
    }
}
