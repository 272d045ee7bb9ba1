package io.sagaledger.replica.channel;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.worker.MessageType;
import io.sagaledger.replica.worker.PeerLink;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects one cycle's channel rows for another worker, and sends those of each {@link RowType} as one block. */
final class ChannelLink {
    private static final int MAX_BLOCK_BYTES = 32 << 10;
    private static final RowType[] TYPES = RowType.values();

    private final PeerLink peer;
    private final List<ChannelLink> linksToFlush;
    private final @Nullable ByteWriter[] blocks = new ByteWriter[TYPES.length];
    private boolean awaitsFlush;

    /** The header that the next position row would follow. */
    private @Nullable PositionHeader positionHeader;

    ChannelLink(PeerLink peer, List<ChannelLink> linksToFlush) {
        this.peer = peer;
        this.linksToFlush = linksToFlush;
    }

    PeerLink getPeer() {
        return peer;
    }

    int getNode() {
        return peer.getNode();
    }

    int getSite() {
        return NodeIds.getSite(peer.getNode());
    }

    void addMessage(RowType type, int destination, int source, long sequence, byte[] bytes, int offset, int length) {
        beginRow(type, destination, source, sequence).writeBytes(bytes, offset, length);
    }

    void addControl(RowType type, int destination, int source, long sequence, int argument) {
        beginRow(type, destination, source, sequence).writeVarLong(argument);
    }

    /** A header is the tag 0 and its fields. A position is the tag {@code source + 1} and the sequence. */
    void addPosition(PositionHeader header, int source, long sequence) {
        ByteWriter block = addPositionHeader(header);
        block.writeVarLong(source + 1L);
        block.writeVarLong(sequence);
    }

    @SuppressWarnings("ReferenceEquality")
    ByteWriter addPositionHeader(PositionHeader header) {
        ByteWriter block = getBlock(RowType.POSITION);
        if (block.isEmpty() || header != positionHeader) {
            positionHeader = header;
            block.writeVarLong(0);
            header.writeTo(block);
        }
        return block;
    }

    /** Moves the rows to the frame, and returns the number that the peer confirms once it has them. */
    long requestConfirmation() {
        moveBlocksToFrame();
        return peer.requestConfirmation();
    }

    void flushRows() {
        moveBlocksToFrame();
        awaitsFlush = false;
    }

    private ByteWriter beginRow(RowType type, int destination, int source, long sequence) {
        ByteWriter block = getBlock(type);
        block.writeVarLong(destination);
        block.writeVarLong(source);
        block.writeVarLong(sequence);
        return block;
    }

    private ByteWriter getBlock(RowType type) {
        if (!awaitsFlush) {
            awaitsFlush = true;
            linksToFlush.add(this);
        }
        ByteWriter block = blocks[type.ordinal()];
        if (block != null && block.size() >= MAX_BLOCK_BYTES) {
            moveBlocksToFrame();
            block = blocks[type.ordinal()];
        }
        if (block == null) {
            block = new ByteWriter();
            blocks[type.ordinal()] = block;
        }
        return block;
    }

    private void moveBlocksToFrame() {
        for (RowType type : TYPES) {
            ByteWriter block = blocks[type.ordinal()];
            if (block != null && !block.isEmpty()) {
                ByteWriter frame = peer.beginMessage(MessageType.CHANNEL_ROWS, 0);
                frame.writeCode(type);
                frame.writeRaw(block.getArray(), 0, block.size());
                if (block.size() > MAX_BLOCK_BYTES + LargePayloads.MIN_BYTES) {
                    // Every link would keep the capacity of a large message.
                    blocks[type.ordinal()] = null;
                }
                block.clear();
            }
        }
    }
}
