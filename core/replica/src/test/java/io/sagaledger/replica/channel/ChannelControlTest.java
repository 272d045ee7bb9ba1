package io.sagaledger.replica.channel;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.machine.FeatureLevel;
import java.util.ArrayDeque;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shard 0 starts a generation, and compares its channels with those of shard 1. */
class ChannelControlTest {
    private ChannelState sender = new ChannelState(2);
    private ChannelState receiver = new ChannelState(2);
    private long generation;

    @Test
    void keepsUnappliedMessagesUnderNewSequencesIfNothingWasLost() {
        sendMessages(sender, 1, 10, 11, 12);
        applyMessages(sender, 3);

        ChannelControl.Resume resumption = suspendBoth();
        sendMessages(sender, 1, 13);

        assertResumesWith(resumption, 12, 13);
    }

    private void assertResumesWith(ChannelControl.Resume resumption, Integer... expectedPayloads) {
        sender.applyResumption(resumption, FeatureLevel.LEVEL_3);
        receiver.applyResumption(
                new ChannelControl.Resume(0, resumption.peer(), resumption.local(), 0), FeatureLevel.LEVEL_3);

        assertThat(resumption.local().showsLoss(resumption.peer())).isFalse();
        MessageQueue outbox = sender.getOutboxes().loadQueue(1);
        assertThat(outbox.getTrimmedSequence())
                .isEqualTo(receiver.getAppliedSequence(0))
                .isGreaterThan(1L << 32);
        assertThat(LongStream.rangeClosed(1, outbox.size())
                        .mapToObj(offset -> readPayload(outbox.get(outbox.getTrimmedSequence() + offset))))
                .containsExactly(expectedPayloads);
    }

    @Test
    void detectsLossWhenALostEpochUsedTheSameSequences() {
        var lostSender = new ChannelState(2);
        sendMessages(lostSender, 1, 10);
        sendMessages(lostSender, 2, 20);
        applyMessages(lostSender, 4);
        sendMessages(sender, 1, 10, 11, 12, 13);

        ChannelControl.Resume resumption = suspendBoth();
        sender.applyResumption(resumption, FeatureLevel.LEVEL_3);

        assertThat(resumption.local().showsLoss(resumption.peer())).isTrue();
        assertThat(resumption.peer().showsLoss(resumption.local())).isTrue();
        assertThat(sender.getOutboxes().loadQueue(1).size()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"s", "r", "ss", "sr", "rs", "rr", "srs"})
    void findsNoLossWhenOnlyOneEndResumesInEachGeneration(String resumingEnds) {
        sendMessages(sender, 1, 10, 11, 12);
        applyMessages(sender, 3);
        for (int index = 0; index < resumingEnds.length(); index++) {
            ChannelControl.Resume resumption = suspendBoth();
            if (resumingEnds.charAt(index) == 's') {
                sender.applyResumption(resumption, FeatureLevel.LEVEL_3);
            } else {
                receiver.applyResumption(
                        new ChannelControl.Resume(0, resumption.peer(), resumption.local(), 0), FeatureLevel.LEVEL_3);
            }
        }
        sendMessages(sender, 1, 13);

        assertResumesWith(suspendBoth(), 12, 13);
    }

    @Test
    void detectsLossWhenTheReceiverForgetsMessagesThatAResumptionTrimmed() {
        sendMessages(sender, 1, 10, 11, 12);
        applyMessages(sender, 3);
        ChannelControl.Resume firstResumption = suspendBoth();
        sender.applyResumption(firstResumption, FeatureLevel.LEVEL_3);
        receiver = new ChannelState(2);

        ChannelControl.Resume resumption = suspendBoth();

        assertThat(resumption.local().showsLoss(resumption.peer())).isTrue();
        assertThat(resumption.peer().showsLoss(resumption.local())).isTrue();
    }

    @Test
    void detectsLossWhenTheReceiverForgetsMessagesThatAnAcknowledgementTrimmed() {
        sendMessages(sender, 1, 10, 11, 12);
        applyMessages(sender, 2);
        sender.applyAcknowledgement(new ChannelControl.Acknowledge(new int[] {1}, new long[] {3}));

        ChannelControl.Resume resumption = suspendBoth();

        assertThat(resumption.local().showsLoss(resumption.peer())).isTrue();
        assertThat(resumption.peer().showsLoss(resumption.local())).isTrue();
    }

    @Test
    void ignoresAnAcknowledgementThatFollowsTheSuspension() {
        sendMessages(sender, 1, 10, 11, 12);
        applyMessages(sender, 2);
        sender.applyAcknowledgement(new ChannelControl.Acknowledge(new int[] {1}, new long[] {2}));
        assertThat(sender.getOutboxes().loadQueue(1).size()).isEqualTo(2);

        ChannelControl.Resume resumption = suspendBoth();
        sender.applyAcknowledgement(new ChannelControl.Acknowledge(new int[] {1}, new long[] {4}));

        assertResumesWith(resumption, 11, 12);
    }

    @Test
    void detectsLossAgainWhenOnlyOneEndHasReconciled() {
        var lostSender = new ChannelState(2);
        sendMessages(lostSender, 1, 10);
        applyMessages(lostSender, 2);
        ChannelControl.Resume firstResumption = suspendBoth();
        sender.applyResumption(firstResumption, FeatureLevel.LEVEL_3);

        ChannelControl.Resume resumption = suspendBoth();

        assertThat(resumption.peer().showsLoss(resumption.local())).isTrue();
    }

    @Test
    void pinsTheLoggedBytes() {
        var position = new ChannelPosition(
                1, 2, new ChannelPosition.Mark(3, 4), new ChannelPosition.Mark(5, 6), 7, new ChannelOrigin(10, 11, 12));
        String golden = "09010203" + "0904" + "010203040506070a0b0c" + "01aa" + "0905" + "010203040506070a0b0c"
                + "00000000000000000000" + "08" + "0206" + "0207ac02" + "03";
        var writer = new ByteWriter();
        List.of(
                        new ChannelControl.Suspend(9, 2, 3),
                        new ChannelControl.Findings(9, position, new byte[] {(byte) 0xAA}),
                        new ChannelControl.Resume(9, position, ChannelPosition.INITIAL, 8),
                        new ChannelControl.Acknowledge(new int[] {2, 5}, new long[] {7, 300}))
                .forEach(control -> control.writeTo(writer));
        assertThat(HexFormat.of().formatHex(writer.toByteArray())).isEqualTo(golden);

        writer.clear();
        for (var reader = new ByteReader(HexFormat.of().parseHex(golden)); reader.hasRemaining(); ) {
            ChannelControl.readFrom(reader).writeTo(writer);
        }
        assertThat(HexFormat.of().formatHex(writer.toByteArray())).isEqualTo(golden);
    }

    @Test
    void readsTheResumptionOfLevel2() {
        var position = new ChannelPosition(
                1, 2, new ChannelPosition.Mark(3, 4), new ChannelPosition.Mark(5, 6), 7, ChannelOrigin.ZERO);
        byte[] logged = HexFormat.of().parseHex("0903" + "01020304050607" + "00000000000000" + "08");

        assertThat(ChannelControl.readFrom(new ByteReader(logged)))
                .isEqualTo(new ChannelControl.Resume(9, position, ChannelPosition.INITIAL, 8));
    }

    private ChannelControl.Resume suspendBoth() {
        sender = restoreFromSnapshot(sender);
        receiver = restoreFromSnapshot(receiver);
        generation += 50_000;
        sender.startGeneration(0, generation, 0, FeatureLevel.LATEST);
        receiver.applySuspension(new ChannelControl.Suspend(0, generation, 0), FeatureLevel.LATEST);
        return new ChannelControl.Resume(
                1,
                sender.getSuspensions().getPosition(1),
                receiver.getSuspensions().getPosition(0),
                0);
    }

    private static ChannelState restoreFromSnapshot(ChannelState state) {
        var chunks = new ArrayDeque<ByteReader>();
        state.takeSnapshot().writeChunks(chunk -> chunks.add(new ByteReader(chunk.toByteArray())));
        return ChannelState.restore(chunks.remove(), chunks::remove);
    }

    private static void sendMessages(ChannelState source, long epoch, int... payloads) {
        for (int payload : payloads) {
            var message = new ByteWriter();
            message.writeByte(payload);
            source.appendEpochMarker(1, epoch);
            source.appendMessage(1, message);
        }
    }

    private void applyMessages(ChannelState source, int count) {
        for (int sequence = 1; sequence <= count; sequence++) {
            ByteReader message = source.getOutboxes().loadQueue(1).get(sequence);
            ChannelState.Header header = ChannelState.Header.readFrom(message);
            if (message.hasRemaining()) {
                receiver.recordApplied(0, header.acknowledgedSequence());
            } else {
                receiver.recordEpochMarker(0, header.acknowledgedSequence());
            }
        }
    }

    private static int readPayload(ByteReader message) {
        var _ = ChannelState.Header.readFrom(message);
        return message.readByte();
    }
}
