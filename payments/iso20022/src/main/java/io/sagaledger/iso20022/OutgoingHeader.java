package io.sagaledger.iso20022;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** The header of a message to write. {@code messageId} has at most 35 characters. */
public record OutgoingHeader(
        String messageId,
        Instant creationTime,
        @Nullable String senderBic,
        @Nullable String receiverBic) {}
