package io.sagaledger.engine.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.GroupMembership;
import io.sagaledger.model.TransferId;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class BranchMapTest {
    @Test
    void copiesKeepTheirBranchesWhileTheSourceChanges() {
        var random = new SplittableRandom(1);
        var branches = new BranchMap();
        var expected = new TreeMap<Long, Branch>();
        IdentityHashMap<BranchMap, List<Branch>> expectedByCopy = new IdentityHashMap<>();
        for (int step = 0; step < 20_000; step++) {
            long groupNumber = 1 + random.nextLong(500);
            if (random.nextBoolean()) {
                var group = new GroupMembership(new TransferId(0, groupNumber, step), 0, 0);
                Branch branch = Branch.create(group, 1, false, List.of());
                assertThat(branches.put(groupNumber, branch)).isSameAs(expected.put(groupNumber, branch));
            } else {
                branches.remove(groupNumber);
                expected.remove(groupNumber);
            }
            assertThat(branches.get(groupNumber)).isSameAs(expected.get(groupNumber));
            if (random.nextInt(200) == 0) {
                expectedByCopy.put(branches.copy(), List.copyOf(expected.values()));
            }
        }
        assertThat(expectedByCopy)
                .isNotEmpty()
                .allSatisfy((copy, copied) -> assertThat(copy.listBranches()).isEqualTo(copied));
    }
}
