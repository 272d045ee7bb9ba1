package io.sagaledger.replica.log;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.machine.CommandSink;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.Principal;
import org.jspecify.annotations.Nullable;

/** Encodes the commands of the owner's next log entry, as {@link CommandType} describes. */
public final class EntryBuilder implements CommandSink {
    /** Precedes all other commands, so that they are applied under the new level. 0 if there is none. */
    private int activatedLevel;

    /** Precede {@code commands} in the entry. A message often frees a row, which a write then reuses while it is in the CPU cache. */
    private final ByteWriter messages = new ByteWriter(4096);

    private final ByteWriter commands = new ByteWriter(4096);

    /** The body of the last command, which is not yet in {@code commands}. */
    private final ByteWriter body = new ByteWriter(4096);

    private final ByteWriter payload = new ByteWriter(4096);
    private @Nullable CommandType bodyType;
    private int lastOriginSite;
    private long lastRequestId;

    public boolean isEmpty() {
        return activatedLevel == 0 && size() == 0;
    }

    /** Returns the size of the payload, except for a few bytes of headers. */
    public int size() {
        return messages.size() + commands.size() + body.size();
    }

    @Override
    public void addFeatureLevelActivation(int level) {
        activatedLevel = level;
    }

    @Override
    public void addWrite(int originSite, long requestId, Principal principal, MachineRequest write) {
        if (bodyType != CommandType.WRITES
                || originSite != lastOriginSite
                || (originSite != NO_ORIGIN && requestId != lastRequestId + 1)) {
            beginCommand(CommandType.WRITES);
            writeOrigin(originSite, requestId);
        }
        lastOriginSite = originSite;
        lastRequestId = requestId;
        principal.writeTo(body);
        write.writeTo(body);
    }

    @Override
    public void addRetry(int originSite, long requestId) {
        beginCommand(CommandType.RETRY);
        writeOrigin(originSite, requestId);
    }

    private void writeOrigin(int originSite, long requestId) {
        body.writeByte(originSite);
        if (originSite != NO_ORIGIN) {
            body.writeLong(requestId);
        }
    }

    @Override
    public void addMessage(int sourceShard, long sequence, ByteReader content) {
        messages.writeVarLong(sourceShard);
        messages.writeByte((int) sequence);
        messages.writeBytes(content.getArray(), content.getPosition(), content.getRemaining());
    }

    @Override
    public void addTimers(long epoch, int maxCount) {
        beginCommand(CommandType.TIMERS);
        body.writeVarLong(epoch);
        body.writeVarLong(maxCount);
    }

    @Override
    public void addCut(long cutNumber) {
        beginCommand(CommandType.CUT);
        body.writeVarLong(cutNumber);
    }

    @Override
    public void addChannelControl(ByteReader control) {
        beginCommand(CommandType.CHANNEL_CONTROL);
        body.writeRaw(control.getArray(), control.getPosition(), control.getRemaining());
    }

    public byte[] takePayload() {
        endCommand();
        payload.clear();
        if (activatedLevel != 0) {
            body.writeVarLong(activatedLevel);
            moveCommand(CommandType.ACTIVATE_FEATURE_LEVEL, body, payload);
            activatedLevel = 0;
        }
        if (!messages.isEmpty()) {
            moveCommand(CommandType.CHANNEL_MESSAGES, messages, payload);
        }
        payload.writeRaw(commands.getArray(), 0, commands.size());
        commands.clear();
        return payload.toByteArray();
    }

    private void beginCommand(CommandType type) {
        endCommand();
        bodyType = type;
    }

    private void endCommand() {
        if (bodyType != null) {
            moveCommand(bodyType, body, commands);
            bodyType = null;
        }
    }

    private static void moveCommand(CommandType type, ByteWriter source, ByteWriter target) {
        target.writeCode(type);
        target.writeBytes(source.getArray(), 0, source.size());
        source.clear();
    }
}
