package io.sagaledger.gateway.operation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OpenRowsTest {
    private record OpenRow(long requestId, OperationStart start, boolean reportsDuration) {}

    @Test
    void returnsEachRowOnceThroughGrowthAndSlowRows() {
        List<OperationSource> sources =
                Stream.generate(OpenRowsTest::createSource).limit(3).toList();
        var random = new SplittableRandom(1);
        var rows = new OpenRows();
        List<OpenRow> expected = new ArrayList<>();
        for (int targetCount : new int[] {100, 5_000, 20, 20, 0, 700, 0}) {
            for (int step = 0; step < 30_000; step++) {
                if (expected.size() < targetCount) {
                    var start = new OperationStart(
                            sources.get(step / 7 % sources.size()), step, step + 1, random.nextLong());
                    expected.add(new OpenRow(rows.addRow(start, step % 3 == 0), start, step % 3 == 0));
                } else if (!expected.isEmpty()) {
                    Collections.swap(expected, random.nextInt(expected.size()), expected.size() - 1);
                    OpenRow row = expected.removeLast();
                    assertThat(rows.reportsDuration(row.requestId())).isEqualTo(row.reportsDuration());
                    assertThat(rows.removeRow(row.requestId())).isEqualTo(row.start());
                }
            }
        }
        assertThatIllegalStateException().isThrownBy(() -> rows.removeRow(1));
    }

    @SuppressWarnings("ReferenceEquality")
    private static OperationSource createSource() {
        return (OperationSource) Proxy.newProxyInstance(
                OperationSource.class.getClassLoader(),
                new Class<?>[] {OperationSource.class},
                (proxy, method, arguments) -> method.getName().equals("equals") ? proxy == arguments[0] : null);
    }
}
