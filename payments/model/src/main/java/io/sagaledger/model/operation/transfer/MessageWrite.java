package io.sagaledger.model.operation.transfer;

import io.sagaledger.model.Request;

/** A write that a transaction of a pacs.004 or a camt.056 can cause; see {@link ExecuteMessage}. */
public sealed interface MessageWrite extends Request permits ReturnRequest, AcceptHold {}
