package io.sagaledger.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.Coded;
import io.sagaledger.replica.admission.ForwardRefusal;
import io.sagaledger.replica.channel.ChannelOrigin;
import io.sagaledger.replica.channel.ChannelPosition;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.Refusal;
import io.sagaledger.replica.routing.Call;
import io.sagaledger.replica.routing.Reply;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.MessageType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Pins the bytes of the messages between workers. */
class PeerFormatTest {
    @Test
    void pinsEnumCodes() {
        assertThat(describeCodes(MessageType.values()))
                .isEqualTo(
                        "PING=1 PONG=2 CALL=3 REPLY=4 REQUEST_ROW=32 RESPONSE_ROW=33 FORWARD=5 REFUSAL=6 PROPOSE_CUT=7 STATE_HASH=8 CHANNEL_ROWS=9 "
                                + "PROPOSE_SUSPENSION=20 CAPACITY=21 APPLY_LAG=34 "
                                + "UPLOAD_OFFER=24 UPLOAD_GRANT=25 PROPOSE_ARCHIVE_UPDATE=26 FORWARD_FENCE=15");
        assertThat(describeCodes(ForwardRefusal.values()))
                .isEqualTo("UNAVAILABLE=1 OVERLOADED=2 DESTINATION_BLOCKED=3 NO_CAPACITY=4 KEY_USED=5 UNDECODABLE=6");
        assertThat(describeCodes(Refusal.Kind.values()))
                .isEqualTo(
                        "OVERLOADED=1 NO_QUORUM=2 OUTCOME_UNKNOWN=3 SHARD_NOT_FOUND=4 CONFLICT=5 ARCHIVE_UNAVAILABLE=9");
    }

    @Test
    void pinsFrame() {
        List<byte[]> frames = new ArrayList<>();
        var context = new HostContext(
                Stubs.CONFIG,
                Topology.createUniform(5, 1, 1),
                Stubs.PROTOCOL,
                Stubs.createEnvironment(() -> 0, _ -> {}, frames::add));

        new TestRequest(3).toRow(new Principal(1, 2)).writeTo(context.beginMessage(1, MessageType.REQUEST_ROW, 2));
        context.beginMessage(1, MessageType.PROPOSE_CUT, 3).writeVarLong(300);
        context.sendFrames();

        assertThat(frames.stream().map(HexFormat.of()::formatHex))
                .containsExactly("00" + "0100000000000000" + "01"
                        + "0c000000" + "2002" + "c501" + "e88002" + "00" + "0102" + "0103"
                        + "04000000" + "0703" + "ac02");
    }

    @Test
    void precedesTheMessagesOfEveryFrameWithTheCutClock() {
        List<byte[]> frames = new ArrayList<>();
        var context = new HostContext(
                Stubs.CONFIG,
                Topology.createUniform(5, 1, 1),
                Stubs.PROTOCOL,
                Stubs.createEnvironment(() -> 0, _ -> {}, frames::add));

        for (long cutNumber : new long[] {5, 5, 6}) {
            context.getCutClock().advanceTo(cutNumber);
            context.beginMessage(1, MessageType.PING, 0);
        }
        context.sendFrames();
        context.beginMessage(1, MessageType.PING, 0);
        context.sendFrames();

        String clock = "07000000" + "07ffffffff07";
        String ping = "02000000" + "0100";
        assertThat(frames.stream().map(HexFormat.of()::formatHex))
                .containsExactly(
                        "00" + "0100000000000000" + "01" + clock + "05" + ping + ping + clock + "06" + ping,
                        "00" + "0100000000000000" + "02" + clock + "06" + ping);
    }

    @Test
    void pinsCalls() {
        assertCall(new Call.OpenCut(4, new Principal(1, 2), new TestRequest(3)), "0104" + "0102" + "010103");
        assertCall(new Call.OpenCut(4, new Principal(0, 2, 1), new TestRequest(3)), "0104" + "008280808010" + "010103");
        assertCall(new Call.CaptureCut(1, 2), "02" + "0100000000000000" + "02");
        assertCall(new Call.AwaitMessages(new long[] {5, 6}), "03" + "020506");
        assertCall(new Call.GetStatus(), "04");
        assertCall(new Call.AdvanceCut(5), "0b05");
        var position = new ChannelPosition(
                1, 2, new ChannelPosition.Mark(3, 4), new ChannelPosition.Mark(5, 6), 7, new ChannelOrigin(8, 9, 10));
        var inspection = new Call.InspectChannel(2, position, 1);
        String inspectionHex = "02" + "0102030405060708090a" + "0100000000000000";
        assertCall(inspection, "0a" + inspectionHex);
        assertCall(new Call.RelayInspection(5, inspection), "0c05" + inspectionHex);
    }

    @Test
    void pinsReplies() {
        assertReply(new Reply.Executed(new TestResponse(3)), "00" + "020103");
        assertReply(Reply.Failed.INTERRUPTED, "01" + "01");
        assertReply(new Reply.CutOpened(1, 2, 3), "02" + "01" + "0200000000000000" + "03");
        assertReply(
                new Reply.CutCaptured(
                        new TestResponse(3), new long[] {5}, List.of(new Reply.OutboxMessage(1, 2, new byte[] {7}))),
                "03" + "020103" + "0105" + "01" + "01020107");
        assertReply(new Reply.MessagesApplied(), "04");
        assertReply(Reply.createRefusal(Refusal.Kind.NO_QUORUM, "x"), "05" + "02" + "0178");
    }

    private static void assertCall(Call call, String expectedHex) {
        assertThat(encode(call::writeTo)).isEqualTo(expectedHex);
        assertThat(encode(Call.readFrom(new ByteReader(HexFormat.of().parseHex(expectedHex)), Stubs.PROTOCOL)::writeTo))
                .isEqualTo(expectedHex);
    }

    private static void assertReply(Reply reply, String expectedHex) {
        assertThat(encode(reply::writeTo)).isEqualTo(expectedHex);
        assertThat(encode(
                        Reply.readFrom(new ByteReader(HexFormat.of().parseHex(expectedHex)), Stubs.PROTOCOL)::writeTo))
                .isEqualTo(expectedHex);
    }

    private static String encode(Consumer<ByteWriter> encoder) {
        ByteWriter writer = new ByteWriter();
        encoder.accept(writer);
        return HexFormat.of().formatHex(writer.toByteArray());
    }

    private static String describeCodes(Coded[] constants) {
        return Arrays.stream(constants)
                .map(constant -> constant + "=" + constant.getCode())
                .collect(Collectors.joining(" "));
    }
}
