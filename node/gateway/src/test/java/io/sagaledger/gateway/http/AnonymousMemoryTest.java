package io.sagaledger.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.memory.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AnonymousMemoryTest {
    private final MemoryBudget budget = new MemoryBudget(1_600 << 10);
    private final AnonymousMemory memory = new AnonymousMemory(budget, 1);
    private final List<String> closedNames = new ArrayList<>();

    @Test
    void closesLargeHoldersFirstAndThenTheOldest() {
        addHolder("oldest", 20);
        AnonymousMemory.Holder large = addHolder("large", 300);
        addHolder("first", 100);
        assertThat(closedNames).containsExactly("large");
        large.releaseBytes(300 << 10);

        addHolder("second", 100);
        addHolder("third", 100);
        addHolder("newest", 100);

        assertThat(closedNames).containsExactly("large", "oldest");
        assertThat(budget.getReservedBytes()).isEqualTo(420 << 10);
    }

    @Test
    void closesTheGrowingHolderWhileClosedOnesAreNotYetFreed() {
        addHolder("small", 100);
        addHolder("first", 350);
        addHolder("second", 200);
        addHolder("third", 150);

        addHolder("newest", 160);

        assertThat(closedNames).containsExactly("first", "second", "newest");
    }

    private AnonymousMemory.Holder addHolder(String name, long kibibytes) {
        AnonymousMemory.Holder holder = memory.createHolder(() -> closedNames.add(name));
        holder.addBytes(kibibytes << 10);
        return holder;
    }
}
