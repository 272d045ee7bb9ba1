package io.sagaledger.replica.machine;

import io.sagaledger.codec.RowRecord;

/** A frequent request, which fills its {@link RequestRow} without being encoded first. */
public interface RowRequest extends MachineRequest {
    /** Starts a record in {@code target} with the request's type code, row and tail. */
    void copyTo(RowRecord target);
}
