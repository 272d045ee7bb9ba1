package io.sagaledger.replica.result;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import io.sagaledger.replica.channel.ChannelProgress;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/** The message that each of many waiters needs next. A waiter is a number, so that the scan of each cycle reads only one array. */
final class CommitConditions {
    private final ChannelProgress progress;

    /** Two values per condition: the destination above the waiter, and the sequence. */
    private final LongArrayList values = new LongArrayList();

    /** By destination, the lowest sequence that the present scan has found uncommitted. Shared by the instances of one replica. */
    private final long[] uncommittedSequences;

    CommitConditions(ChannelProgress progress, long[] uncommittedSequences) {
        this.progress = progress;
        this.uncommittedSequences = uncommittedSequences;
    }

    /** {@code waiter} is not negative. */
    void addCondition(int waiter, int destination, long sequence) {
        values.add(((long) destination << Integer.SIZE) | waiter, sequence);
    }

    /** Removes the conditions that hold, and passes their waiters to {@code action}, which may add others. */
    void removeCommitted(IntConsumer action) {
        if (values.isEmpty()) {
            return;
        }
        Arrays.fill(uncommittedSequences, Long.MAX_VALUE);
        int keptSize = 0;
        for (int index = 0; index < values.size(); index += 2) {
            if (checkCommitted((int) (values.get(index) >>> Integer.SIZE), values.get(index + 1))) {
                action.accept((int) values.get(index));
            } else {
                keptSize = keepCondition(index, keptSize);
            }
        }
        values.elementsCount = keptSize;
    }

    private boolean checkCommitted(int destination, long sequence) {
        if (sequence < uncommittedSequences[destination] && !progress.isCommitted(destination, sequence)) {
            uncommittedSequences[destination] = sequence;
        }
        return sequence < uncommittedSequences[destination];
    }

    /** Removes the conditions of the waiters that satisfy {@code filter}, and returns those waiters. */
    int[] removeWaiters(IntPredicate filter) {
        var removed = new IntArrayList(0);
        int keptSize = 0;
        for (int index = 0; index < values.size(); index += 2) {
            if (filter.test((int) values.get(index))) {
                removed.add((int) values.get(index));
            } else {
                keptSize = keepCondition(index, keptSize);
            }
        }
        values.elementsCount = keptSize;
        return removed.toArray();
    }

    /** Moves the condition at {@code index} to {@code keptSize}, and returns the new size. */
    private int keepCondition(int index, int keptSize) {
        values.set(keptSize, values.get(index));
        values.set(keptSize + 1, values.get(index + 1));
        return keptSize + 2;
    }
}
