package io.sagaledger.replica.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.replica.Stubs;
import io.sagaledger.replica.TestRequest;
import io.sagaledger.replica.machine.CommandSink;
import io.sagaledger.replica.machine.Principal;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** Pins the bytes of a log entry of feature level 2. */
class EntryFormatTest {
    private static final String GOLDEN_ENTRY = "10" + "01" + "02"
            + "11" + "0b" + "03" + "01" + "03aabbcc" + "8101" + "07" + "01dd"
            + "12" + "13" + "02" + "0807060504030201" + "0709" + "010121" + "0000" + "010122"
            + "12" + "0e" + "02" + "0b07060504030201" + "0000" + "010123"
            + "13" + "09" + "04" + "0500000000000000"
            + "12" + "0b" + "05" + "0000" + "010124" + "0000" + "010125"
            + "14" + "03" + "06" + "8008"
            + "15" + "01" + "40";

    private final EntryBuilder entry = new EntryBuilder();

    @Test
    void encodesActivationThenMessagesThenOtherCommandsInOrder() {
        entry.addWrite(2, 0x0102030405060708L, new Principal(7, 9), new TestRequest(0x21));
        entry.addMessage(3, 0x301, createReader("aabbcc"));
        entry.addWrite(2, 0x0102030405060709L, Principal.OPERATOR, new TestRequest(0x22));
        entry.addWrite(2, 0x010203040506070BL, Principal.OPERATOR, new TestRequest(0x23));
        entry.addRetry(4, 5);
        entry.addWrite(CommandSink.NO_ORIGIN, 0, Principal.OPERATOR, new TestRequest(0x24));
        entry.addWrite(CommandSink.NO_ORIGIN, 0, Principal.OPERATOR, new TestRequest(0x25));
        entry.addTimers(6, 1024);
        entry.addMessage(129, 7, createReader("dd"));
        entry.addCut(64);
        entry.addFeatureLevelActivation(2);

        assertThat(HexFormat.of().formatHex(entry.takePayload())).isEqualTo(GOLDEN_ENTRY);
        assertThat(entry.isEmpty()).isTrue();
    }

    @Test
    void decodesEveryCommand() {
        decodeEntry(GOLDEN_ENTRY);

        assertThat(HexFormat.of().formatHex(entry.takePayload())).isEqualTo(GOLDEN_ENTRY);
    }

    @Test
    void rejectsUnknownCommandAndExcessBytes() {
        assertThatThrownBy(() -> decodeEntry("7f00"))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining("127");
        assertThatThrownBy(() -> decodeEntry("15024000"))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining("excessBytes=1");
    }

    private void decodeEntry(String hex) {
        EntryDecoder.decodeEntry(HexFormat.of().parseHex(hex), Stubs.PROTOCOL, entry);
    }

    private static ByteReader createReader(String hex) {
        return new ByteReader(HexFormat.of().parseHex(hex));
    }
}
