package io.sagaledger.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class BenchOptionsTest {
    @Test
    void sizesHeapsWithinHalfOfReferenceHostAtHighestRate() {
        assertThat(15 * parseOptions("--workload=peak --rate=600000").computeNodeHeapMebibytes())
                .isLessThan(125 * 1024 / 2);
    }

    @Test
    void sizesHeapForAllAccountsAtLowRate() {
        long heapMebibytes = parseOptions("--workload=peak --rate=1 --accounts=10000000 --nodes-per-site=1")
                .computeNodeHeapMebibytes();

        // The memory plan of docs/internals/placement.md: the state gets 70% of the pool, and a fifth of that is
        // reserved for
        // sagas.
        double accountMebibytes = (heapMebibytes * 7 / 8.0 - 160 - 2 * 60) * 0.7 * 0.8;
        assertThat(accountMebibytes).isGreaterThan(10_000_000 * 72.0 / (1 << 20));
    }

    private static BenchOptions parseOptions(String arguments) {
        var options = new BenchOptions();
        new CommandLine(options).parseArgs(arguments.split(" "));
        return options;
    }
}
