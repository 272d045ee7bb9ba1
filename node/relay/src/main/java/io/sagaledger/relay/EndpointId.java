package io.sagaledger.relay;

import io.sagaledger.model.ApprovalRole;

/** A participant in one role, whether it has a URL for that role or pulls its messages. */
public record EndpointId(int participantId, ApprovalRole role) {}
