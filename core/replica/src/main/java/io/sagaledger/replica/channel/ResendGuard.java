package io.sagaledger.replica.channel;

import java.util.HashMap;
import java.util.Map;

/**
 * Allows one resend of a channel's messages at a time on each link. On a full link, requests for the same messages keep arriving while
 * their copies still wait, and answering each of them would keep the link full for ever.
 */
final class ResendGuard {
    private record Key(ChannelLink link, int destination, int source) {}

    private final Map<Key, Long> frameNumbers = new HashMap<>();

    /** Returns whether the channel's previous resend on {@code link}, or the request for it, is still on its way to a peer that responds. */
    boolean isResendInFlight(ChannelLink link, int destination, int source) {
        return isInFlight(link, frameNumbers.getOrDefault(new Key(link, destination, source), 0L));
    }

    /** Records that a resend, or a request for one, was just added to {@code link}. */
    void recordResend(ChannelLink link, int destination, int source) {
        frameNumbers.put(new Key(link, destination, source), link.requestConfirmation());
    }

    void removeFinishedResends() {
        frameNumbers.entrySet().removeIf(entry -> !isInFlight(entry.getKey().link(), entry.getValue()));
    }

    private static boolean isInFlight(ChannelLink link, long frameNumber) {
        return link.getPeer().isResponsive() && !link.getPeer().isFrameConfirmed(frameNumber);
    }
}
