package io.sagaledger.ledger.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScratchTableTest {
    private final ScratchTable<String> table =
            new ScratchTable<>(ScratchSpace.HEAP, (value, writer) -> writer.writeString(value), ByteReader::readString);

    @Test
    void behavesAsAListWhoseCapturesIgnoreLaterChanges() {
        var random = new Random(1);
        List<String> expected = new ArrayList<>();
        List<Runnable> captureChecks = new ArrayList<>();
        for (int step = 0; step < 10_000; step++) {
            if (expected.isEmpty() || random.nextBoolean()) {
                expected.add(createValue(random.nextInt(2_000), step));
                table.addValue(getKeyHash(expected.getLast()), expected.getLast());
            } else {
                int index = random.nextInt(expected.size());
                String previous = expected.remove(index);
                String next = random.nextBoolean() ? null : createValue(getKeyHash(previous), step);
                table.replaceValue(getKeyHash(previous), previous, next);
                if (next != null) {
                    expected.add(index, next);
                }
            }
            if (step % 500 == 0) {
                Stream<String> captured = table.captureValues();
                List<String> copy = List.copyOf(expected);
                captureChecks.add(() -> assertThat(captured.toList()).isEqualTo(copy));
            }
        }

        captureChecks.forEach(Runnable::run);
        assertThat(table.size()).isEqualTo(expected.size());
        Map<Long, List<String>> expectedByKeyHash =
                expected.stream().collect(Collectors.groupingBy(ScratchTableTest::getKeyHash));
        for (long keyHash = 0; keyHash < 2_000; keyHash++) {
            assertThat(table.listValues(keyHash)).isEqualTo(expectedByKeyHash.getOrDefault(keyHash, List.of()));
        }
    }

    private static String createValue(long keyHash, int step) {
        return keyHash + ":" + step + "x".repeat(step % 100);
    }

    private static long getKeyHash(String value) {
        return Long.parseLong(value, 0, value.indexOf(':'), 10);
    }
}
