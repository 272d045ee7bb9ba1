package io.sagaledger.replica.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.replica.Stubs;
import io.sagaledger.replica.TestMessage;
import io.sagaledger.replica.TestRequest;
import io.sagaledger.replica.machine.CommandSink;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Pins the bytes of log entries. */
class EntryFormatTest {
    private static final long REQUEST_ID = 0x0102030405060708L;
    private static final String LEVEL_2_ENTRY = "100102"
            + "110b030103aabbcc81010701dd"
            + "121302080706050403020107090101210000010122"
            + "120e020b070605040302010000010123"
            + "1309040500000000000000"
            + "120b0500000101240000010125"
            + "1403068008"
            + "150140";
    private static final String LEVEL_3_ENTRY = "100103" + "1619033d000105060700bf1f0203f00100046a0016000122010200"
            + "1724043f020002000402c00084000901e1818385888c90100000030700000409000021222324" + "1309040500000000000000"
            + "1403068008" + "150140";

    private final EntryBuilder entry = new EntryBuilder(Stubs.PROTOCOL);

    @Test
    void encodesActivationThenMessagesThenCutsThenWritesThenOtherCommands() {
        entry.addWrite(2, REQUEST_ID, new Principal(7, 9), new TestRequest(0x21));
        addMessage(3, 0x301, "0a0b0111");
        entry.addWrite(2, REQUEST_ID + 1, Principal.OPERATOR, new TestRequest(0x22));
        entry.addRetry(4, 5);
        entry.addWrite(2, REQUEST_ID - 3, Principal.OPERATOR, new TestRequest(0x23));
        entry.addWrite(CommandSink.NO_ORIGIN, 0, Principal.OPERATOR, new TestRequest(0x24));
        entry.addTimers(6, 1024);
        addMessage(129, 7, "060b");
        addMessage(129, 8, "0c0b0112");
        entry.addCut(64);
        entry.addFeatureLevelActivation(3);

        // From level 5, only the epoch marker has a value in the column of the acknowledgements.
        assertThat(HexFormat.of().formatHex(entry.takePayload()))
                .isEqualTo(LEVEL_3_ENTRY
                        .replace("00046a00", "00033000")
                        .replace("150140", "")
                        .replace("1724043f", "150140" + "1724043f"));
        assertThat(entry.isEmpty()).isTrue();
    }

    @Test
    void decodesEveryCommandOfLevel3() {
        assertThat(decodeEntry(LEVEL_3_ENTRY))
                .containsExactly(
                        List.of("addFeatureLevelActivation", 3),
                        List.of("addDecodedMessage", 3, 1L, 10L, 11L, new TestMessage(0x11)),
                        Arrays.asList("addDecodedMessage", 129, 7L, 6L, 11L, null),
                        List.of("addDecodedMessage", 129, 8L, 0L, 11L, new TestMessage(0x12)),
                        List.of("addWrite", 2, REQUEST_ID, new Principal(7, 9), new TestRequest(0x21)),
                        describeWrite(2, REQUEST_ID + 1, 0x22),
                        describeWrite(2, REQUEST_ID - 3, 0x23),
                        describeWrite(CommandSink.NO_ORIGIN, 0, 0x24),
                        List.of("addRetry", 4, 5L),
                        List.of("addTimers", 6L, 1024),
                        List.of("addCut", 64L));
    }

    @Test
    void keepsTheChecksumOfAToken() {
        var operator = new Principal(0, Integer.MAX_VALUE, Integer.MAX_VALUE);
        entry.addWrite(2, REQUEST_ID, operator, new TestRequest(0x21));
        entry.addWrite(2, REQUEST_ID + 1, Principal.OPERATOR, new TestRequest(0x22));

        assertThat(decodeEntry(HexFormat.of().formatHex(entry.takePayload())))
                .containsExactly(
                        List.of("addWrite", 2, REQUEST_ID, operator, new TestRequest(0x21)),
                        describeWrite(2, REQUEST_ID + 1, 0x22));
    }

    @Test
    void decodesEveryCommandOfLevel2() {
        assertThat(decodeEntry(LEVEL_2_ENTRY))
                .containsExactly(
                        List.of("addFeatureLevelActivation", 2),
                        List.of("addMessage", 3, 1L, "aabbcc"),
                        List.of("addMessage", 129, 7L, "dd"),
                        List.of("addWrite", 2, REQUEST_ID, new Principal(7, 9), new TestRequest(0x21)),
                        describeWrite(2, REQUEST_ID + 1, 0x22),
                        describeWrite(2, REQUEST_ID + 3, 0x23),
                        List.of("addRetry", 4, 5L),
                        describeWrite(CommandSink.NO_ORIGIN, 0, 0x24),
                        describeWrite(CommandSink.NO_ORIGIN, 1, 0x25),
                        List.of("addTimers", 6L, 1024),
                        List.of("addCut", 64L));
    }

    @Property(tries = 50)
    void preservesWritesAcrossBlocks(@ForAll long seed) {
        Random random = new Random(seed);
        List<List<Object>> expected = new ArrayList<>();
        for (int remaining = random.nextInt(1_000); remaining > 0; remaining--) {
            int site = random.nextInt(CommandSink.NO_ORIGIN);
            long requestId = random.nextInt(20) == 0 ? random.nextLong() : remaining;
            entry.addWrite(site, requestId, Principal.OPERATOR, new TestRequest(remaining % 100));
            expected.add(describeWrite(site, requestId, remaining % 100));
        }

        assertThat(decodeEntry(HexFormat.of().formatHex(entry.takePayload()))).isEqualTo(expected);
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

    @Test
    void throwsOnlyMalformedDataForMutatedEntries() {
        Random random = new Random(1);
        int rejectedCount = 0;
        for (int attempt = 0; attempt < 20_000; attempt++) {
            byte[] payload = HexFormat.of().parseHex(LEVEL_3_ENTRY);
            random.ints(1 + random.nextInt(3), 1, payload.length)
                    .forEach(index -> payload[index] = (byte) random.nextInt());
            try {
                decodeEntry(HexFormat.of().formatHex(payload));
            } catch (MalformedDataException expected) {
                rejectedCount++;
            }
        }

        assertThat(rejectedCount).isPositive();
    }

    private static List<Object> describeWrite(int site, long requestId, int value) {
        return List.of("addWrite", site, requestId, Principal.OPERATOR, new TestRequest(value));
    }

    private static List<List<Object>> decodeEntry(String hex) {
        List<List<Object>> commands = new ArrayList<>();
        EntrySink sink = Stubs.createStub(EntrySink.class, (method, arguments) -> {
            if (arguments != null) {
                commands.add(
                        Stream.concat(Stream.of(method), Stream.of(arguments).map(EntryFormatTest::describeArgument))
                                .toList());
            }
            return null;
        });
        new EntryDecoder(Stubs.PROTOCOL).decodeEntry(HexFormat.of().parseHex(hex), sink);
        return commands;
    }

    private static Object describeArgument(Object argument) {
        return argument instanceof ByteReader reader
                ? HexFormat.of()
                        .formatHex(
                                reader.getArray(), reader.getPosition(), reader.getPosition() + reader.getRemaining())
                : argument;
    }

    private void addMessage(int source, long sequence, String hex) {
        entry.addMessage(source, sequence, new ByteReader(HexFormat.of().parseHex(hex)));
    }
}
