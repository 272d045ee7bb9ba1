package io.sagaledger.ledger.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowListTest {
    @Test
    void keepsRowsAndSnapshotsWhileItsPagesGrow() {
        RowList list = new RowList(22);
        Map<Integer, TableSnapshot> snapshotsBySize = new HashMap<>();
        for (int index = 0; index < 5_000; index++) {
            list.get(list.appendRow()).set(21, index);
            if (list.size() % 16 == 0) {
                snapshotsBySize.put(list.size(), list.takeSnapshot());
            }
        }
        for (int index = 0; index < list.size(); index++) {
            assertThat(list.get(index).get(21)).isEqualTo(index);
            list.get(index).set(21, -1);
        }
        snapshotsBySize.forEach((size, snapshot) -> {
            List<Integer> values = new ArrayList<>();
            snapshot.forEachRow(row -> values.add(row.getInt(21)));
            assertThat(values).isEqualTo(IntStream.range(0, size).boxed().toList());
        });
    }

    @Test
    void refusesSecondTraversalOfSnapshot() {
        TableSnapshot snapshot = new RowList(1).takeSnapshot();
        snapshot.forEachRow(_ -> {});
        assertThatThrownBy(() -> snapshot.forEachRow(_ -> {})).isInstanceOf(IllegalStateException.class);
    }
}
