package io.sagaledger.replica.log;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.Snapshot;
import io.sagaledger.replica.FeatureLevelConfig;
import io.sagaledger.replica.channel.ChannelState;
import io.sagaledger.replica.machine.FeatureLevel;
import java.util.function.Supplier;

/** The part of a checkpoint that precedes the state machine's chunks: the feature level and the channels. */
public final class RuntimeState {
    /** Starts the chunk with the level. A checkpoint of level 1 starts with a cut number and a list that is never empty. */
    private static final byte[] LEVEL_CHUNK_PREFIX = {0, 0};

    private final int featureLevel;
    private final ChannelState channels;

    public RuntimeState(int featureLevel, ChannelState channels) {
        this.featureLevel = featureLevel;
        this.channels = channels;
    }

    /** Checks the level before it reads anything whose format depends on it. */
    public static RuntimeState restore(int shard, FeatureLevelConfig featureLevels, Supplier<ByteReader> chunks) {
        ByteReader firstChunk = chunks.get();
        ByteReader probe = firstChunk.duplicate();
        boolean hasLevelChunk = skipLevelPrefix(probe);
        int featureLevel = hasLevelChunk ? probe.readVarInt() : FeatureLevel.LEVEL_1;
        featureLevels.checkSupported(featureLevel, shard, "checkpoint");
        return new RuntimeState(featureLevel, ChannelState.restore(hasLevelChunk ? chunks.get() : firstChunk, chunks));
    }

    /** Returns the level of the checkpoint that starts with {@code firstChunk}. */
    public static int readFeatureLevel(ByteReader firstChunk) {
        return skipLevelPrefix(firstChunk) ? firstChunk.readVarInt() : FeatureLevel.LEVEL_1;
    }

    private static boolean skipLevelPrefix(ByteReader chunk) {
        return chunk.getRemaining() > LEVEL_CHUNK_PREFIX.length && chunk.readByte() == 0 && chunk.readByte() == 0;
    }

    public ChannelState getChannels() {
        return channels;
    }

    /** Returns the whole checkpoint. */
    public Snapshot takeSnapshot(Snapshot machineSnapshot) {
        Snapshot channelSnapshot = channels.takeSnapshot();
        return chunkSink -> {
            ByteWriter levelChunk = new ByteWriter();
            levelChunk.writeRaw(LEVEL_CHUNK_PREFIX, 0, LEVEL_CHUNK_PREFIX.length);
            levelChunk.writeVarLong(featureLevel);
            chunkSink.accept(levelChunk);
            channelSnapshot.writeChunks(chunkSink);
            machineSnapshot.writeChunks(chunkSink);
        };
    }
}
