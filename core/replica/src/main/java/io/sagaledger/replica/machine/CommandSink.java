package io.sagaledger.replica.machine;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.consensus.NodeIds;

/** Receives the commands of one log entry. */
public interface CommandSink {
    /** The origin site of a write that no client waits for. */
    int NO_ORIGIN = NodeIds.SITE_COUNT;

    void addFeatureLevelActivation(int level);

    /** Adds a write that the replica in {@code originSite} answers. */
    void addWrite(int originSite, long requestId, Principal principal, MachineRequest write);

    /** Adds the marker of a write whose key is in use. It changes nothing, and tells its replica when it can look up the original. */
    void addRetry(int originSite, long requestId);

    /**
     * Adds the next message of the channel from {@code sourceShard}.
     *
     * @param sequence only checks that no message is skipped or repeated, so an entry keeps only its low byte
     * @param content the channel header and the payload
     */
    void addMessage(int sourceShard, long sequence, ByteReader content);

    void addTimers(long epoch, int maxCount);

    void addCut(long cutNumber);

    /** Adds an encoded step of the reconciliation of channels. */
    void addChannelControl(ByteReader control);
}
