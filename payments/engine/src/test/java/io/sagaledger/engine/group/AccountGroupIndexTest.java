package io.sagaledger.engine.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

final class AccountGroupIndexTest {
    private static final int ACCOUNT_COUNT = 8;

    private final Map<Long, LongArrayList> accountsByGroupNumber = new TreeMap<>();
    private final Set<Long> committedNumbers = new TreeSet<>();

    @Test
    void queriesEqualAScanOfAllGroups() {
        var random = new SplittableRandom(1);
        var index = new AccountGroupIndex();
        for (int step = 0; step < 10_000; step++) {
            long groupNumber = 1 + random.nextLong(30);
            if (!accountsByGroupNumber.containsKey(groupNumber)) {
                // A group can have no account on a shard, or the same one in several legs.
                LongArrayList accounts = LongArrayList.from(
                        random.longs(random.nextInt(5), 0, ACCOUNT_COUNT).toArray());
                accountsByGroupNumber.put(groupNumber, accounts);
                index.addGroup(groupNumber, accounts);
            } else if (random.nextBoolean()) {
                committedNumbers.add(groupNumber);
                index.commitGroup(groupNumber);
            } else {
                accountsByGroupNumber.remove(groupNumber);
                committedNumbers.remove(groupNumber);
                index.removeGroup(groupNumber);
            }
            long[] accounts = random.longs(2, 0, ACCOUNT_COUNT).toArray();
            long[] undecidedNumbers = scanGroups(false, accounts);
            assertThat(index.listGroupNumbers(true, accounts)).isEqualTo(scanGroups(true, accounts));
            assertThat(index.listGroupNumbers(false, accounts)).isEqualTo(undecidedNumbers);
            assertThat(index.hasUndecidedGroup(accounts)).isEqualTo(undecidedNumbers.length > 0);
            assertThat(index.listCommittedGroupNumbers())
                    .isEqualTo(
                            committedNumbers.stream().mapToLong(Long::longValue).toArray());
        }
    }

    private long[] scanGroups(boolean committed, long[] accounts) {
        return accountsByGroupNumber.entrySet().stream()
                .filter(group -> committedNumbers.contains(group.getKey()) == committed)
                .filter(group -> Arrays.stream(accounts).anyMatch(group.getValue()::contains))
                .mapToLong(Map.Entry::getKey)
                .toArray();
    }
}
