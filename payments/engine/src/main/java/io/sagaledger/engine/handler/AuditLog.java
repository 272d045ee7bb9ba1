package io.sagaledger.engine.handler;

import io.sagaledger.engine.history.HistoryAppender;
import io.sagaledger.engine.history.OperatorWriteRecord;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.model.OperatorTokens;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.audit.ListAuditLog;
import io.sagaledger.model.operation.audit.OperatorActions;
import io.sagaledger.model.operation.audit.RecordAction;
import io.sagaledger.model.operation.cap.BookSettlement;
import io.sagaledger.model.operation.window.CloseWindow;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Principal;
import java.util.List;

/** A shard's part of the audit log. A write and its record are one log entry, so neither exists without the other. */
final class AuditLog {
    private final MachineState state;
    private final HistoryAppender history;

    AuditLog(MachineState state, HistoryAppender history) {
        this.state = state;
        this.history = history;
    }

    boolean isRecorded(Principal principal, Request request) {
        return principal.isOperator()
                && !principal.equals(Principal.OPERATOR)
                && state.context.getRules().recordsOperatorWrites()
                && !(request instanceof RecordAction)
                && OperatorActions.isRecorded(request)
                && !isRepeatedCreation(request)
                && !(request instanceof BookSettlement settlement
                        && new CapOperations(state).findOriginal(settlement) != null)
                && !(request instanceof CloseWindow close && close.window() < state.windowRegistry.getOpenWindow());
    }

    /** The account's id serves as the key, so a creation of an existing account is a retry or is refused. */
    private boolean isRepeatedCreation(Request request) {
        return request instanceof CreateAccount creation
                && state.context.getRules().omitsRepeatedCreations()
                && state.ledger.findAccount(creation.account()) != null;
    }

    /** Records {@code write} unless its {@code result}, which every replica must have built, shows that it had no effect. */
    void recordWrite(Principal principal, Request write, ApplyResult result) {
        if (result instanceof ApplyResult.Pending
                || result instanceof ApplyResult.AwaitingState
                || result instanceof ApplyResult.ReadyRow
                || (result instanceof ApplyResult.Ready ready
                        && !ready.response().isProblem())) {
            appendRecord(
                    principal.tokenId(),
                    write instanceof Request.Fenceable update ? update.withoutGeneratedFields() : write);
        }
    }

    ApplyResult recordAction(Caller caller, RecordAction request) {
        appendRecord(request.tokenId(), request);
        return new ApplyResult.Ready(new Response.AuditRecords(List.of(), 0));
    }

    ApplyResult listRecords(Caller caller, ListAuditLog request) {
        long offset = request.offset() == ListAuditLog.NEWEST ? state.lastOperatorWriteOffset : request.offset();
        if (offset < 0 || offset > state.lastOperatorWriteOffset) {
            return new ApplyResult.Ready(Problems.createInvalidCursor(offset));
        }
        return caller.readInBulk(reader -> OperatorWriteRecord.readPage(reader, offset, request.limit()));
    }

    private void appendRecord(int tokenId, Request write) {
        OperatorTokens.Token token =
                state.settings.getSettings().operatorTokens().byId().get(tokenId);
        // A forced recovery can lose the token with which it was requested.
        String actor = token == null ? "" : token.name();
        state.lastOperatorWriteOffset = history.appendOperatorWrite(new OperatorWriteRecord(
                state.lastOperatorWriteOffset, state.context.getTimeMillis(), actor, tokenId, write));
    }
}
