package io.sagaledger.replica.channel;

import io.sagaledger.replica.worker.PeerLink;
import org.jspecify.annotations.Nullable;

/**
 * Allows one resend of a channel's messages at a time. On a full link, requests for the same messages keep arriving while their
 * copies still wait, and answering each of them would keep the link full for ever.
 */
final class ResendGuard {
    private @Nullable PeerLink link;
    private long frameNumber;

    /** Returns whether the previous resend is still on its way to a peer that responds. */
    boolean isResendInFlight() {
        return link != null && link.isResponsive() && !link.isFrameConfirmed(frameNumber);
    }

    /** Records that a resend was just written to {@code target}. */
    void recordResend(PeerLink target) {
        link = target;
        frameNumber = target.requestConfirmation();
    }
}
