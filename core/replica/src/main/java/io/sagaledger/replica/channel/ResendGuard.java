package io.sagaledger.replica.channel;

import io.sagaledger.replica.worker.PeerLink;
import java.util.HashMap;
import java.util.Map;

/**
 * Allows one resend of a channel's messages at a time on each link. On a full link, requests for the same messages keep arriving while
 * their copies still wait, and answering each of them would keep the link full for ever.
 */
final class ResendGuard {
    private final Map<Integer, Long> frameNumbersByNode = new HashMap<>();

    /** Returns whether the previous resend on {@code link} is still on its way to a peer that responds. */
    boolean isResendInFlight(PeerLink link) {
        return link.isResponsive() && !link.isFrameConfirmed(frameNumbersByNode.getOrDefault(link.getNode(), 0L));
    }

    /** Records that a resend was just written to {@code link}. */
    void recordResend(PeerLink link) {
        frameNumbersByNode.put(link.getNode(), link.requestConfirmation());
    }
}
