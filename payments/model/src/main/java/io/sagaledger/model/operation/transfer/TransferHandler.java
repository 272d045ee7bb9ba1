package io.sagaledger.model.operation.transfer;

import io.sagaledger.model.AliasHash;
import io.sagaledger.model.PartyAliases;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Response;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.api.RowHandler;
import io.sagaledger.model.api.RowOperation;
import io.sagaledger.model.operation.alias.AliasForms;
import io.sagaledger.model.operation.transaction.TransactionLookup;
import io.sagaledger.replica.machine.RequestRow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The handler of a new transfer or hold. It submits the row of {@code parser}, unless an e-mail alias has several {@link AliasForms}. */
record TransferHandler(RowHandler parser) implements RowHandler {
    @Override
    public RowOperation parseRow(RequestFields fields, RequestRow target) {
        return parser.parseRow(fields, target);
    }

    @Override
    public boolean isRow(RequestFields fields) {
        return findForms(fields, Field.PAYER_ALIAS_TYPE, Field.PAYER_ALIAS_VALUE) == null
                && findForms(fields, Field.PAYEE_ALIAS_TYPE, Field.PAYEE_ALIAS_VALUE) == null;
    }

    @Override
    public void executeRoute(RequestFields fields, RouteCall call) {
        AliasForms payerForms = findForms(fields, Field.PAYER_ALIAS_TYPE, Field.PAYER_ALIAS_VALUE);
        AliasForms payeeForms = findForms(fields, Field.PAYEE_ALIAS_TYPE, Field.PAYEE_ALIAS_VALUE);
        if (payerForms == null && payeeForms == null) {
            parser.executeRoute(fields, call);
            return;
        }
        var transfer = (CreateTransfer) parseRow(fields, new RequestRow());
        PartyAliases parsed = transfer.attributes().aliases();
        listHashes(
                payerForms,
                parsed.payer(),
                call,
                payers -> listHashes(payeeForms, parsed.payee(), call, payees -> {
                    List<PartyAliases> candidates = new ArrayList<>();
                    payers.forEach(payer -> payees.forEach(payee -> candidates.add(PartyAliases.of(payer, payee))));
                    if (parsed.payer() == null) {
                        submitCandidates(transfer, candidates, call);
                    } else {
                        submitWithOriginalAliases(transfer, candidates, call);
                    }
                }));
    }

    /** The payer's alias can have another form and account than in the first attempt, so only the transaction id identifies the original. */
    private static void submitWithOriginalAliases(
            CreateTransfer transfer, List<PartyAliases> candidates, RouteCall call) {
        new TransactionLookup(
                        (read, callback) -> call.submitRequest(call.getPrincipal(), read, callback),
                        call.getPrincipal().participantId(),
                        null,
                        transfer.packedKey().normalize(),
                        true)
                .findCurrentHolder(false, (_, holder) -> {
                    if (holder instanceof Response.Transfer original
                            && candidates.contains(original.attributes().aliases())) {
                        submitCandidates(transfer, List.of(original.attributes().aliases()), call);
                    } else if (holder instanceof Response.Problem problem
                            && !Problems.isTransferNotFound(problem)
                            && !problem.awaitsRepair()) {
                        call.sendView(problem);
                    } else {
                        submitCandidates(transfer, candidates, call);
                    }
                });
    }

    private static void submitCandidates(CreateTransfer transfer, List<PartyAliases> candidates, RouteCall call) {
        AliasForms.submitUntilFound(
                candidates,
                aliases -> transfer.withOptions(
                        transfer.currency(), transfer.attributes().withAliases(aliases)),
                call,
                (_, response) -> transfer.continueCall(response, call));
    }

    /** Returns null unless the fields name an alias with several forms. */
    private static @Nullable AliasForms findForms(RequestFields fields, Field typeField, Field valueField) {
        if (!fields.hasValue(typeField) || !fields.getString(typeField).equals("email")) {
            return null;
        }
        AliasForms alias = AliasForms.parseFields(fields, typeField, valueField);
        return alias.forms().size() == 1 ? null : alias;
    }

    private static void listHashes(
            @Nullable AliasForms alias,
            @Nullable AliasHash parsedHash,
            RouteCall call,
            Consumer<List<? extends @Nullable AliasHash>> callback) {
        if (alias == null) {
            callback.accept(Collections.singletonList(parsedHash));
        } else {
            alias.listHashes(call, callback::accept);
        }
    }
}
