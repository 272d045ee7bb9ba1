package io.sagaledger.gateway.json;

import io.sagaledger.model.TransferView;
import io.sagaledger.replica.machine.Principal;
import java.io.IOException;

/** An operation's transfer, as {@code viewer} may see it. */
public record TransferResult(TransferView transfer, Principal viewer) implements Result {
    @Override
    public void writeBody(JsonOutput output, boolean includeSteps) throws IOException {
        LedgerJson.writeTransfer(output, transfer, viewer, includeSteps);
    }
}
