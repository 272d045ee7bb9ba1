package io.sagaledger.replica.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.Stubs;
import io.sagaledger.replica.channel.ChannelState;
import io.sagaledger.replica.machine.CutRequest;
import io.sagaledger.replica.machine.MachineProtocol;
import io.sagaledger.replica.routing.Reply;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Both outboxes have the keys from 1 to {@link #MESSAGE_COUNT}, each with that sequence. Only a message with an odd key affects a query. */
class OutboxIndexTest {
    private static final int MESSAGE_COUNT = 1_000;

    private final ChannelState channels = new ChannelState(3);
    private int decodingCount;
    private final OutboxIndex index = new OutboxIndex(
            Stubs.createStub(
                    MachineProtocol.class,
                    (method, arguments) -> method.equals("getCutKey")
                            ? (Object) decodeKey((ByteReader) arguments[0])
                            : (Predicate<ByteReader>) message -> decodeKey(message) % 2 == 1),
            channels);

    @BeforeEach
    void fillOutboxes() {
        for (int key = 1; key <= MESSAGE_COUNT; key++) {
            var payload = new ByteWriter();
            payload.writeVarLong(key);
            channels.appendMessage(1, payload);
            channels.appendMessage(2, payload);
        }
    }

    @Test
    void decodesTheOutboxesOnceForAllQueriesOfOtherKeys() {
        for (int count = 0; count < 100; count++) {
            assertThat(index.listAffectingMessages(createQuery(new long[] {MESSAGE_COUNT + 1}), Set.of(1, 2)))
                    .isEmpty();
        }

        assertThat(decodingCount).isEqualTo(2 * MESSAGE_COUNT);
    }

    @Test
    void listsOnlyTheMessagesToTheQuerysShardsInTheOrderOfTheirChannel() {
        assertThat(index.listAffectingMessages(createQuery(null), Set.of(1, 2))).hasSize(MESSAGE_COUNT);

        assertThat(index.listAffectingMessages(createQuery(new long[] {9, 4, 3, 9}), Set.of(2)))
                .extracting(Reply.OutboxMessage::destinationShard, Reply.OutboxMessage::sequence)
                .containsExactly(tuple(2, 3L), tuple(2, 9L));
    }

    private long decodeKey(ByteReader message) {
        decodingCount++;
        return message.readVarLong();
    }

    private static CutRequest createQuery(long[] keys) {
        return Stubs.createStub(CutRequest.class, (_, _) -> keys);
    }
}
