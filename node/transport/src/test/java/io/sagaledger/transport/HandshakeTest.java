package io.sagaledger.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sagaledger.codec.MalformedDataException;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class HandshakeTest {
    @Property
    void reportsMutatedHandshakeOnlyAsMalformed(@ForAll Random random) {
        byte[] encoded = new Handshake("cluster", "settings", 1, 2, Lane.SHARD).encode();
        encoded[random.nextInt(encoded.length)] = (byte) random.nextInt();

        try {
            assertThat(Handshake.decode(encoded).sourceNode()).isNotNegative();
        } catch (MalformedDataException exception) {
            assertThat(exception.getMessage()).isNotEmpty();
        }
    }

    @Test
    void rejectsOtherProtocolVersion() {
        assertThatThrownBy(() -> Handshake.decode(new byte[] {2, 0, 0, 0})).hasMessageContaining("version=2");
    }
}
