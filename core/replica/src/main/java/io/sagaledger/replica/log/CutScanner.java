package io.sagaledger.replica.log;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.replica.channel.ChannelState;
import io.sagaledger.replica.machine.MachineMessage;
import io.sagaledger.replica.machine.MachineProtocol;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.Principal;
import org.jspecify.annotations.Nullable;

/** Finds the cut number that a shard without suspended channels has at least after an entry, without applying the entry. */
public final class CutScanner implements EntrySink {
    private final EntryDecoder decoder;
    private long maxCutNumber;

    public CutScanner(MachineProtocol protocol) {
        decoder = new EntryDecoder(protocol);
    }

    /** Returns 0 if {@code entry} has no cut number. */
    public long findCutNumber(LogEntry entry) {
        maxCutNumber = 0;
        decoder.decodeEntry(entry.payload(), this);
        return maxCutNumber;
    }

    @Override
    public void addCut(long cutNumber) {
        maxCutNumber = Math.max(maxCutNumber, cutNumber);
    }

    @Override
    public void addMessage(int sourceShard, long sequence, ByteReader content) {
        addCut(ChannelState.Header.readFrom(content).cutNumber());
    }

    @Override
    public void addDecodedMessage(
            int sourceShard,
            long sequence,
            long acknowledgedSequence,
            long cutNumber,
            @Nullable MachineMessage message) {
        addCut(cutNumber);
    }

    @Override
    public void addFeatureLevelActivation(int level) {}

    @Override
    public void addWrite(int originSite, long requestId, Principal principal, MachineRequest write) {}

    @Override
    public void addRetry(int originSite, long requestId) {}

    @Override
    public void addTimers(long epoch, int maxCount) {}

    @Override
    public void addChannelControl(ByteReader control) {}

    @Override
    public void addArchiveUpdate(ByteReader update) {}

    @Override
    public void flushWrites() {}

    @Override
    public void flushCommands() {}

    @Override
    public void addForcedGeneration() {}
}
