package io.sagaledger.replica.admission;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.SingleShardRequest;
import io.sagaledger.replica.TestRequest;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.RequestSource;
import io.sagaledger.replica.machine.WorkClass;

final class Requests {
    private Requests() {}

    private record Envelope(WorkClass workClass, int weight) implements SingleShardRequest {
        @Override
        public WorkClass getWorkClass() {
            return workClass;
        }

        @Override
        public int getWeight() {
            return weight;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            new TestRequest(1).writeTo(writer);
        }
    }

    /** Returns a row of which only the envelope is valid. */
    static RequestRow createRow(Principal principal, WorkClass workClass, RequestSource source, int weight) {
        var row = new RequestRow();
        row.setEnvelope(principal, new Envelope(workClass, weight), 0);
        row.setSource(source);
        return row;
    }
}
