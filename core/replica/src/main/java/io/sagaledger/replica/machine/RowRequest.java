package io.sagaledger.replica.machine;

import io.sagaledger.codec.RowRecord;

/** A frequent request, which is routed as a {@link RequestRow} and needs no callback. */
public interface RowRequest extends MachineRequest {
    /** Starts a record in {@code target} with the request's type code, row and tail. */
    void copyTo(RowRecord target);
}
