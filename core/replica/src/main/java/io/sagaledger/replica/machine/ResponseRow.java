package io.sagaledger.replica.machine;

import io.sagaledger.codec.RowRecord;

/**
 * A frequent response in the form in which it travels from apply to a gateway. It is never a problem, and only the application reads it. A
 * method that gets one copies what it keeps, because the caller reuses it.
 */
public final class ResponseRow extends RowRecord {
    public ResponseRow() {
        super(0, MAX_LENGTH - 1);
    }
}
