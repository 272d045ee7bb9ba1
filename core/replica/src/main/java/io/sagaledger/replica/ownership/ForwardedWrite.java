package io.sagaledger.replica.ownership;

import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.codec.RecordFormat;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.RequestRow;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The reusable working copy of a write that an owner has received and not yet appended. */
final class ForwardedWrite {
    final RequestRow row = new RequestRow();

    /** The replica that answers the client. */
    int originNode;

    long requestId;

    /** 0 for a write without a key. */
    long keyHash;

    private @Nullable RecordFormat<? extends MachineRequest> format;
    private @Nullable MachineRequest write;

    /** Throws {@link MalformedDataException} if {@code source} is no write that this release knows, which must not reach the log. */
    @SuppressWarnings("ReferenceEquality") // Storing a reference in an old object costs a memory fence.
    void initialize(
            int newOriginNode, long newRequestId, RequestRow source, RecordFormat<? extends MachineRequest> newFormat) {
        if (!source.isWrite()
                || source.getWidth()
                        != newFormat.getLayout(source.getTypeCode()).getColumnCount()) {
            throw new MalformedDataException("forwarded requestId=%d with typeCode=%d and width=%d is not a known write"
                    .formatted(newRequestId, source.getTypeCode(), source.getWidth()));
        }
        originNode = newOriginNode;
        requestId = newRequestId;
        row.copyFrom(source);
        MachineRequest view = row.viewRequest(newFormat);
        if (view != write) {
            write = view;
            format = newFormat;
        }
    }

    /** The result is valid until the next {@link #initialize}. */
    MachineRequest getWrite() {
        return Objects.requireNonNull(write);
    }

    ForwardedWrite copy() {
        var copy = new ForwardedWrite();
        copy.initialize(originNode, requestId, row, Objects.requireNonNull(format));
        copy.keyHash = keyHash;
        return copy;
    }
}
