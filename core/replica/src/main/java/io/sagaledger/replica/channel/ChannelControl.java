package io.sagaledger.replica.channel;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;

/** A logged change of the channels: an acknowledgement, or a step in the reconciliation with a peer. It starts with a peer and a code. */
public sealed interface ChannelControl {
    int SUSPEND_CODE = 1;
    int LEVEL_2_FINDINGS_CODE = 2;
    int LEVEL_2_RESUME_CODE = 3;
    int FINDINGS_CODE = 4;
    int RESUME_CODE = 5;
    int ACKNOWLEDGE_CODE = 6;

    int peerShard();

    /** Trims the outbox of each of {@code peerShards}, which ascend, through the sequence at the same index. Only from level 5. */
    record Acknowledge(int[] peerShards, long[] sequences) implements ChannelControl {
        @Override
        public int peerShard() {
            return peerShards[0];
        }

        private static Acknowledge readFrom(int firstPeerShard, ByteReader reader) {
            long[] sequences = reader.readVarLongs();
            int[] peerShards = new int[sequences.length];
            for (int index = 0; index < peerShards.length; index++) {
                peerShards[index] = index == 0 ? firstPeerShard : peerShards[index - 1] + reader.readVarInt();
            }
            return new Acknowledge(peerShards, sequences);
        }

        private void writeBody(ByteWriter writer) {
            writer.writeVarLongs(sequences);
            for (int index = 1; index < peerShards.length; index++) {
                writer.writeVarLong(peerShards[index] - peerShards[index - 1]);
            }
        }
    }

    /** The peer has started {@code peerGeneration}. */
    record Suspend(int peerShard, long peerGeneration, long divergenceMillis) implements ChannelControl {}

    /** The state machine's findings. Like {@link Resume}, it applies only while the channels are suspended at {@code local}. */
    record Findings(int peerShard, ChannelPosition local, byte[] content) implements ChannelControl {}

    /** Resumes the channels, after the peer reported {@code peer} at {@code peerCutNumber}. */
    record Resume(int peerShard, ChannelPosition local, ChannelPosition peer, long peerCutNumber)
            implements ChannelControl {}

    static ChannelControl readFrom(ByteReader reader) {
        int peerShard = reader.readVarInt();
        int code = reader.readByte();
        return switch (code) {
            case ACKNOWLEDGE_CODE -> Acknowledge.readFrom(peerShard, reader);
            case SUSPEND_CODE -> new Suspend(peerShard, reader.readVarLong(), reader.readVarLong());
            case FINDINGS_CODE -> new Findings(peerShard, ChannelPosition.readFrom(reader), reader.readBytes());
            case RESUME_CODE ->
                new Resume(
                        peerShard,
                        ChannelPosition.readFrom(reader),
                        ChannelPosition.readFrom(reader),
                        reader.readVarLong());
            case LEVEL_2_FINDINGS_CODE ->
                new Findings(peerShard, ChannelPosition.readWithoutOrigin(reader), reader.readBytes());
            case LEVEL_2_RESUME_CODE ->
                new Resume(
                        peerShard,
                        ChannelPosition.readWithoutOrigin(reader),
                        ChannelPosition.readWithoutOrigin(reader),
                        reader.readVarLong());
            default -> throw new MalformedDataException("unknown channel control code=" + code);
        };
    }

    default void writeTo(ByteWriter writer) {
        writer.writeVarLong(peerShard());
        switch (this) {
            case Acknowledge acknowledgement -> {
                writer.writeByte(ACKNOWLEDGE_CODE);
                acknowledgement.writeBody(writer);
            }
            case Suspend suspend -> {
                writer.writeByte(SUSPEND_CODE);
                writer.writeVarLong(suspend.peerGeneration());
                writer.writeVarLong(suspend.divergenceMillis());
            }
            case Findings findings -> {
                writer.writeByte(FINDINGS_CODE);
                findings.local().writeTo(writer);
                writer.writeBytes(findings.content());
            }
            case Resume resume -> {
                writer.writeByte(RESUME_CODE);
                resume.local().writeTo(writer);
                resume.peer().writeTo(writer);
                writer.writeVarLong(resume.peerCutNumber());
            }
        }
    }
}
