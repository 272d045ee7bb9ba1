package io.sagaledger.placement;

import io.sagaledger.model.ErrorCode;

/** A change of the cluster map that was refused or not confirmed. */
public final class PlacementException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    public PlacementException(ErrorCode code, String message) {
        super(message);
        this.code = code;
    }

    public ErrorCode getCode() {
        return code;
    }
}
