package io.sagaledger.replica.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class IdMapTest {
    @Property(tries = 100)
    void matchesTreeMap(@ForAll long seed) {
        Random random = new Random(seed);
        var actual = new IdMap<Long>();
        var expected = new TreeMap<Long, Long>();
        long lastId = random.nextLong();
        for (int step = 0; step < 3000; step++) {
            lastId += 1 + random.nextInt(random.nextInt(50) == 0 ? 5000 : 3);
            actual.add(lastId, lastId);
            expected.put(lastId, lastId);
            long probedId = random.nextInt(20) == 0 ? expected.firstKey() : lastId - random.nextInt(3);
            assertThat(actual.containsKey(probedId)).isEqualTo(expected.containsKey(probedId));
            assertThat(actual.remove(probedId)).isEqualTo(expected.remove(probedId));
        }
        assertThat(actual.removeIf(_ -> true))
                .isEqualTo(expected.values().stream().toList());
        assertThat(actual.isEmpty()).isTrue();
    }
}
