package io.sagaledger.model.operation.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventSubscribersTest {
    private static final int FIRST_RECOVERED_ID = 1 << 24;
    private static final int UNKNOWN_ID = -1;

    @Test
    void encodesTheIdsOfAGenerationInFewBytes() {
        assertThat(encodeSubscribers(EventSubscribers.ofParticipant(FIRST_RECOVERED_ID, true)).length)
                .isLessThan(32);
    }

    @Test
    void selectsExactlyItsIdsAfterDecoding() {
        byte[] bytes = encodeSubscribers(
                EventSubscribers.of(List.of(Integer.MAX_VALUE, 3, FIRST_RECOVERED_ID), List.of(FIRST_RECOVERED_ID)));
        EventSubscribers decoded = EventSubscribers.readFrom(new ByteReader(bytes));
        List<Integer> ids = List.of(0, 1, 3, FIRST_RECOVERED_ID, FIRST_RECOVERED_ID + 1, Integer.MAX_VALUE);

        assertThat(ids)
                .filteredOn(id -> decoded.selectsOutcome(UNKNOWN_ID, id))
                .containsExactly(3, FIRST_RECOVERED_ID, Integer.MAX_VALUE);
        assertThat(ids)
                .filteredOn(id -> decoded.selectsHoldNotice(id, UNKNOWN_ID))
                .containsExactly(FIRST_RECOVERED_ID);
    }

    /** Release 0.5.0 decodes two bit sets, in which bit 0 selects every event. */
    @Test
    void losesNoEventAtAPeerThatDecodesOnlyBitSets() {
        var reader = new ByteReader(encodeSubscribers(EventSubscribers.of(List.of(3, Integer.MAX_VALUE), List.of(3))));

        assertThat(BitSet.valueOf(reader.readBytes()).get(0)).isTrue();
        assertThat(BitSet.valueOf(reader.readBytes()).stream()).containsExactly(3);
        assertThat(reader.hasRemaining()).isFalse();
    }

    private static byte[] encodeSubscribers(EventSubscribers subscribers) {
        var writer = new ByteWriter();
        subscribers.writeTo(writer);
        return writer.toByteArray();
    }
}
