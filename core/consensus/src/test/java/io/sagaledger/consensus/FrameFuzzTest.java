package io.sagaledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FrameFuzzTest {
    private static byte[] encodeEveryMessageType() {
        var id = new EntryId(2, 300);
        LogSlice slice = ScriptedReplica.createLog(1, 1, 2);
        List<Message> messages = List.of(
                new Message.Append(1, 2, true, slice),
                new Message.AppendRejection(1, id),
                new Message.Ack(3, 2),
                new Message.VoteRequest(true, id),
                new Message.VoteGrant(false),
                new Message.LeadershipTransferRequest(),
                new Message.TimeoutNow(),
                new Message.ReadRequest(5),
                new Message.ReadReply(5, id),
                new Message.RecoveryRequest(-6),
                new Message.RecoveryReply(-6, DiskState.LOST, id, true),
                new Message.FetchRequest(7, id),
                new Message.FetchReply(7, 2, id, slice),
                new Message.LogExtension(slice));
        assertThat(messages).hasSameSizeAs(Message.class.getPermittedSubclasses());
        Incarnations incarnations = Incarnations.INITIAL.withNextIncarnation(3);
        var summary = new ReplicaSummary(
                0,
                Lineage.INITIAL.withFork(new Lineage.Fork(20_000, new EntryId(1, 1))),
                2,
                incarnations,
                Role.LEADER,
                false,
                1,
                Health.SLOW,
                4);
        List<Envelope> envelopes = messages.stream()
                .map(message -> new Envelope(0, 20_000, 2, incarnations, message))
                .toList();
        return new Frame(
                        new FrameId(1, 2, 3),
                        new FrameId(4, 5, 6),
                        7,
                        8,
                        new Heartbeat(9, 10, 11, new NetworkQuality(12, 14, 13), 15, true),
                        List.of(summary),
                        envelopes)
                .encode(new ByteWriter());
    }

    @Test
    void encodesDecodedFrameToSameBytes() {
        byte[] frame = encodeEveryMessageType();

        assertThat(Frame.decode(frame).encode(new ByteWriter())).isEqualTo(frame);
    }

    @Test
    void rejectsEveryTruncationWithoutChangingState() {
        byte[] frame = encodeEveryMessageType();
        var replica = new ScriptedReplica();
        List<GroupMetrics> expected = replica.consensus.getMetrics();

        for (int length = 0; length < frame.length; length++) {
            byte[] truncated = Arrays.copyOf(frame, length);
            assertThatThrownBy(() -> replica.consensus.onFrame(1, truncated))
                    .isInstanceOf(MalformedDataException.class);
        }

        assertThat(replica.consensus.getMetrics()).isEqualTo(expected);
    }

    @Test
    void throwsOnlyMalformedDataExceptionForMutatedFrames() {
        byte[] frame = encodeEveryMessageType();
        var random = new SplittableRandom(1);
        int rejectedCount = 0;
        for (int iteration = 0; iteration < 50_000; iteration++) {
            byte[] mutated = frame.clone();
            int start = random.nextInt(frame.length);
            Arrays.fill(mutated, start, Math.min(frame.length, start + random.nextInt(12)), (byte) random.nextInt());
            mutated[random.nextInt(frame.length)] = (byte) random.nextInt();
            try {
                assertThat(Frame.decode(mutated).encode(new ByteWriter())).hasSizeLessThanOrEqualTo(frame.length);
            } catch (MalformedDataException _) {
                rejectedCount++;
            }
        }

        assertThat(rejectedCount).isBetween(1, 49_999);
    }
}
