package io.sagaledger.engine.saga;

import io.sagaledger.engine.table.ApprovalTask;

/** The action of a step for which the shard's owner, and each later one, calls a participant's endpoint. */
public interface EndpointAction extends CompletionAction {
    ApprovalTask createCall(Saga saga);
}
