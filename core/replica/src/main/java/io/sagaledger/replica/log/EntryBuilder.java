package io.sagaledger.replica.log;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.RecordBlock;
import io.sagaledger.codec.RecordFormat;
import io.sagaledger.replica.channel.ChannelControl;
import io.sagaledger.replica.channel.LargePayloads;
import io.sagaledger.replica.machine.CommandSink;
import io.sagaledger.replica.machine.MachineProtocol;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.RequestRow;
import java.util.function.Consumer;

/**
 * Encodes the owner's next log entry, as {@link CommandType} describes: the activation of a feature level, the messages, the cuts, the writes, and
 * then all other commands. A message often frees a row, which a write then reuses while it is in the CPU cache.
 */
public final class EntryBuilder {
    private static final int ESTIMATED_BYTES_PER_COLUMN = 4;

    private final RecordFormat<? extends MachineRequest> requestFormat;
    private final MachineProtocol protocol;
    private final WriteBlock writes;
    private final ByteWriter cutCommands = new ByteWriter();
    private final ByteWriter writeCommands = new ByteWriter();
    private final ByteWriter otherCommands = new ByteWriter();

    // These three are replaced after a large message, because every owner would keep its capacity.
    private MessageBlock messages;
    private ByteWriter messageCommands = new ByteWriter();
    private ByteWriter scratch = new ByteWriter();
    private boolean hasLargeMessage;

    /** 0 if the entry activates no level. */
    private int activatedLevel;

    private int addedBytes;

    public EntryBuilder(MachineProtocol protocol) {
        this.protocol = protocol;
        messages = new MessageBlock(protocol);
        writes = new WriteBlock(protocol);
        requestFormat = protocol.getRequestFormat();
    }

    public boolean isEmpty() {
        return activatedLevel == 0 && size() == 0;
    }

    /** Returns the size of the commands before they are packed into columns. */
    public int size() {
        return addedBytes + cutCommands.size() + otherCommands.size();
    }

    public void addFeatureLevelActivation(int level) {
        activatedLevel = level;
    }

    /** Adds the next message of the channel from {@code source}, and consumes {@code content}. */
    public void addMessage(int source, long sequence, ByteReader content) {
        addedBytes += content.getRemaining();
        hasLargeMessage |= content.getRemaining() >= LargePayloads.MIN_BYTES;
        messages.addMessage(source, sequence, content);
        if (messages.size() == RecordBlock.MAX_RECORD_COUNT) {
            endMessageBlock();
        }
    }

    /** Advances the {@code content} of {@link #addMessage} to the machine's message, of which an epoch marker has none. */
    public static ByteReader skipMessageHeader(ByteReader content) {
        var _ = content.readVarLong();
        var _ = content.readVarLong();
        return content;
    }

    /** See {@link CommandSink#addWrite}. */
    public void addWrite(int originSite, long requestId, Principal principal, MachineRequest write) {
        addWrite(originSite, requestId, RequestRow.of(principal, write, 0, requestFormat));
    }

    public void addWrite(int originSite, long requestId, RequestRow write) {
        addedBytes += ESTIMATED_BYTES_PER_COLUMN * (1 + write.getWidth()) + write.getTail().length;
        writes.addWrite(originSite, requestId, write);
        if (writes.size() == RecordBlock.MAX_RECORD_COUNT) {
            endWriteBlock();
        }
    }

    /** See {@link CommandSink#addRetry}. */
    public void addRetry(int originSite, long requestId) {
        addCommand(CommandType.RETRY, otherCommands, body -> {
            body.writeByte(originSite);
            body.writeLong(requestId);
        });
    }

    public void addTimers(long epoch, int maxCount) {
        addCommand(CommandType.TIMERS, otherCommands, body -> {
            body.writeVarLong(epoch);
            body.writeVarLong(maxCount);
        });
    }

    /** The cut excludes every write of the entry, because one can depend on another shard's state after it. */
    public void addCut(long cutNumber) {
        addCommand(CommandType.CUT, cutCommands, body -> body.writeVarLong(cutNumber));
    }

    public void addChannelControl(ChannelControl control) {
        addCommand(CommandType.CHANNEL_CONTROL, otherCommands, control::writeTo);
    }

    public void addArchiveUpdate(ByteWriter update) {
        addCommand(
                CommandType.ARCHIVE_UPDATE, otherCommands, body -> body.writeRaw(update.getArray(), 0, update.size()));
    }

    public byte[] takePayload() {
        endMessageBlock();
        endWriteBlock();
        ByteWriter payload = new ByteWriter(
                messageCommands.size() + cutCommands.size() + writeCommands.size() + otherCommands.size());
        if (activatedLevel != 0) {
            addCommand(CommandType.ACTIVATE_FEATURE_LEVEL, payload, body -> body.writeVarLong(activatedLevel));
        }
        moveBytes(messageCommands, payload);
        moveBytes(cutCommands, payload);
        moveBytes(writeCommands, payload);
        moveBytes(otherCommands, payload);
        activatedLevel = 0;
        addedBytes = 0;
        if (hasLargeMessage) {
            hasLargeMessage = false;
            messages = new MessageBlock(protocol);
            messageCommands = new ByteWriter();
            scratch = new ByteWriter();
        }
        return payload.size() == payload.getArray().length ? payload.getArray() : payload.toByteArray();
    }

    private void endMessageBlock() {
        if (messages.size() > 0) {
            addCommand(CommandType.MESSAGE_BLOCK, messageCommands, messages::moveTo);
        }
    }

    private void endWriteBlock() {
        if (writes.size() > 0) {
            addCommand(CommandType.WRITE_BLOCK, writeCommands, writes::moveTo);
        }
    }

    private void addCommand(CommandType type, ByteWriter target, Consumer<ByteWriter> bodyEncoder) {
        scratch.clear();
        bodyEncoder.accept(scratch);
        target.writeCode(type);
        target.writeBytes(scratch.getArray(), 0, scratch.size());
    }

    private static void moveBytes(ByteWriter source, ByteWriter target) {
        target.writeRaw(source.getArray(), 0, source.size());
        source.clear();
    }
}
