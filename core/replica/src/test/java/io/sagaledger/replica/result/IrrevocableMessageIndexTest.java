package io.sagaledger.replica.result;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.replica.machine.ImpliedMessages;
import io.sagaledger.replica.machine.IrrevocableMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IrrevocableMessageIndexTest {
    private static final int DESTINATION_COUNT = 5;

    /** Its operation key is also its time and its history offset. */
    private record SentMessage(int destination, long sequence, long entityKey, long operationKey)
            implements IrrevocableMessage {
        @Override
        public long getEntityKey() {
            return entityKey;
        }

        @Override
        public long getOperationKey() {
            return operationKey;
        }
    }

    private final long[] lastSequences = new long[DESTINATION_COUNT];
    private final long[] committedSequences = new long[DESTINATION_COUNT];
    private final List<SentMessage> uncommitted = new ArrayList<>();
    private final IrrevocableMessageIndex index = new IrrevocableMessageIndex(
            DESTINATION_COUNT, (destination, sequence) -> sequence <= committedSequences[destination]);

    /** Destination 0 stalls in every second period, so the arrays grow, are compacted and shrink. */
    @ParameterizedTest
    @ValueSource(ints = {1, 20, 5_000})
    void selectsWhatAScanOfAllMessagesWould(int entityCount) {
        var random = new SplittableRandom(entityCount);
        for (long time = 1; time <= 12_000; time++) {
            int destination = random.nextInt(DESTINATION_COUNT);
            var message = new SentMessage(destination, ++lastSequences[destination], random.nextInt(entityCount), time);
            uncommitted.add(message);
            index.addMessage(destination, message.sequence(), message, time, time);
            checkQueries(random.nextBoolean() ? message : uncommitted.get(random.nextInt(uncommitted.size())), random);
            if (random.nextInt(4) == 0) {
                commitMessages(random.nextInt(time / 2_000 % 2 == 0 ? 0 : 1, DESTINATION_COUNT), random);
            }
            if (random.nextInt(50) == 0) {
                assertThat(index.findFirstOffset())
                        .isEqualTo(
                                uncommitted.isEmpty()
                                        ? Long.MAX_VALUE
                                        : uncommitted.getFirst().operationKey());
            }
        }
    }

    /** Walking the whole chain in each query would take minutes. */
    @Test
    void answersQueriesOfABusyEntityWhoseDestinationHasStalled() {
        int messageCount = 300_000;
        for (int sequence = 1; sequence <= messageCount; sequence++) {
            index.addMessage(0, sequence, new SentMessage(0, sequence, 1, sequence), sequence, sequence);
            index.addOperation(1, 1);
            index.addEntity(1, ImpliedMessages.ANY_TIME);

            assertThat(index.removeSelectedSequence()).isEqualTo(sequence);
        }
    }

    private void commitMessages(int destination, SplittableRandom random) {
        committedSequences[destination] =
                Math.max(committedSequences[destination], lastSequences[destination] - random.nextInt(2));
        uncommitted.removeIf(message -> message.sequence() <= committedSequences[message.destination()]);
    }

    private void checkQueries(SentMessage sample, SplittableRandom random) {
        long time = sample.operationKey() - random.nextInt(2);
        switch (random.nextInt(8)) {
            case 0 -> {
                index.addOperation(sample.entityKey(), time);
                assertSelected(message -> message.entityKey() == sample.entityKey() && message.operationKey() == time);
            }
            case 1 -> {
                index.addEntity(sample.entityKey(), time);
                assertSelected(message -> message.entityKey() == sample.entityKey() && message.operationKey() <= time);
            }
            case 2 -> {
                index.addUntilTime(time);
                assertSelected(message -> message.operationKey() <= time);
            }
            case 3 -> {
                index.addBeforeOffset(time);
                assertSelected(message -> message.operationKey() < time);
            }
            case 4 -> {
                index.addEntity(sample.entityKey(), ImpliedMessages.ANY_TIME);
                index.addEntity(sample.entityKey() ^ 1, ImpliedMessages.ANY_TIME);
                assertSelected(message -> message.entityKey() / 2 == sample.entityKey() / 2);
            }
            default -> {}
        }
    }

    private void assertSelected(Predicate<SentMessage> filter) {
        Map<Integer, Long> selected = new TreeMap<>();
        while (index.getSelectedCount() > 0) {
            selected.put(index.peekSelectedDestination(), index.removeSelectedSequence());
        }
        assertThat(selected)
                .isEqualTo(uncommitted.stream()
                        .filter(filter)
                        .collect(Collectors.toMap(SentMessage::destination, SentMessage::sequence, Math::max)));
    }
}
