package io.sagaledger.model.api;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.RowRecord;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.RowRequest;

/** A frequent request to one shard. A gateway parses it into a {@link RequestRow}, and keeps no object for it while it waits. */
public interface RowOperation extends Request, RowRequest {
    /** Ends {@code call} after a response that is no row. */
    default void continueCall(Response response, RouteCall call) {
        call.sendView(response);
    }

    @Override
    default void writeFields(ByteWriter writer) {
        var record = new RowRecord(0, RequestRow.MAX_ROW_WIDTH);
        copyTo(record);
        RequestFormat.INSTANCE.getLayout(record.getTypeCode()).writeRow(record.getRow(), writer);
        writer.writeRaw(record.getTail(), 0, record.getTail().length);
    }
}
