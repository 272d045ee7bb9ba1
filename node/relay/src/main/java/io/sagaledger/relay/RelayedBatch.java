package io.sagaledger.relay;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.TransferId;
import io.sagaledger.replica.EndpointBatch;
import java.util.ArrayList;
import java.util.List;

/** What a relay keeps of a worker's batch until it reports the result. The text is copied to a post or a stream at once. */
final class RelayedBatch {
    record Request(TransferId id, long epoch) {}

    final ResultFrames.OpenFrame frame;
    final int index;
    final EndpointId endpoint;
    final boolean isPulled;
    final EndpointBatch.MergeGroup mergeGroup;
    final LineKind[] kinds;

    /** By line, as in {@code ApprovalTask.Description}. */
    final int[] verdictMillis;

    final List<Request> requests = new ArrayList<>(0);

    /** Reads a batch of {@code frame} up to the length of its text. */
    RelayedBatch(ResultFrames.OpenFrame frame, int index, ByteReader reader) {
        this.frame = frame;
        this.index = index;
        endpoint = new EndpointId(reader.readVarInt(), reader.readCode(ApprovalRole.CODES));
        isPulled = reader.readBoolean();
        mergeGroup = reader.readCode(EndpointBatch.MergeGroup.CODES);
        kinds = new LineKind[reader.readCount()];
        verdictMillis = new int[kinds.length];
        for (int line = 0; line < kinds.length; line++) {
            kinds[line] = reader.readCode(LineKind.CODES);
            if (kinds[line] == LineKind.REQUEST) {
                requests.add(new Request(TransferId.readFrom(reader), reader.readVarLong()));
            } else {
                verdictMillis[line] = reader.readVarInt();
            }
        }
    }

    /** An owner puts no other line into a batch with these. */
    boolean hasRecallNotices() {
        return kinds[0] == LineKind.RECALL;
    }

    long getSentNanos() {
        return frame.sentNanos;
    }
}
