package io.sagaledger.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.MalformedDataException;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class HandshakeTest {
    @Property
    void reportsMutatedHandshakeOnlyAsMalformed(@ForAll Random random) {
        byte[] encoded = new Handshake(
                        ProtocolVersions.SUPPORTED,
                        "cluster",
                        "settings",
                        1,
                        2,
                        3,
                        new byte[DatagramCipher.KEY_BYTES],
                        false,
                        0)
                .encode();
        encoded[random.nextInt(100)] = (byte) random.nextInt();

        try {
            assertThat(Handshake.readFrom(new ByteReader(encoded)).sourceNode()).isNotNegative();
        } catch (MalformedDataException exception) {
            assertThat(exception.getMessage()).isNotEmpty();
        }
    }

    @Test
    void hasPinnedEncoding() {
        assertThat(new Handshake(ProtocolVersions.SUPPORTED, "c", "s", 1, 2, 3, new byte[] {4}, false, 0).encode())
                .asHexString()
                .isEqualTo("0400000016080410041A0163220173280130023D03000000420104" + "00".repeat(4_069));
        assertThat(Lane.values())
                .extracting(lane -> lane + "=" + lane.getCode())
                .containsExactly(
                        "CONSENSUS=0",
                        "SHARD=1",
                        "CONTROL=2",
                        "STORAGE=3",
                        "HEARTBEAT=4",
                        "PLACEMENT=6",
                        "RECOVERY=7",
                        "RELAY=8");
    }
}
