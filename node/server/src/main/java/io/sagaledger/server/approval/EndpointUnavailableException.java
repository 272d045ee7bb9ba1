package io.sagaledger.server.approval;

import java.io.IOException;

/** A post failed for a reason that does not depend on its lines. */
public class EndpointUnavailableException extends IOException {
    private static final long serialVersionUID = 1;

    EndpointUnavailableException(String reason) {
        super(reason);
    }
}
