package io.sagaledger.engine.runtime;

import static io.sagaledger.replica.machine.ImpliedMessages.ANY_TIME;

import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.AccountResponseRow;
import io.sagaledger.model.AliasAttestationRow;
import io.sagaledger.model.AttestationRow;
import io.sagaledger.model.ClaimResponseRow;
import io.sagaledger.model.ExportedEntry;
import io.sagaledger.model.ExportedTransfer;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferResponseRow;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.TransferView;
import io.sagaledger.replica.machine.DisclosureRules;
import io.sagaledger.replica.machine.EndpointCall;
import io.sagaledger.replica.machine.ImpliedMessages;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.ResponseRow;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells which irrevocable credits an output implies, so that no client learns of a settlement before the payee's shard has committed its
 * credit. The entity of a credit is its payer, and the operation its transfer's sequence. A response that is not listed here waits for
 * all credits that its shard has sent.
 */
enum SettlementDisclosure implements DisclosureRules {
    INSTANCE;

    @Override
    public void addImpliedMessages(ResponseRow response, ImpliedMessages credits) {
        switch (response.getTypeCode()) {
            case TransferResponseRow.TYPE_CODE -> addTransfer(new TransferResponseRow(response), credits);
            case AccountResponseRow.TYPE_CODE -> credits.addEntity(AccountResponseRow.getId(response), ANY_TIME);
            case AttestationRow.TYPE_CODE, AliasAttestationRow.TYPE_CODE, ClaimResponseRow.TYPE_CODE -> {}
            default -> credits.addAll();
        }
    }

    @Override
    public void addImpliedMessages(@Nullable MachineRequest read, MachineResponse response, ImpliedMessages credits) {
        switch ((Response) response) {
            case Response.Transfer transfer -> addTransfer(transfer, credits);
            case Response.RefundCandidate candidate -> addTransfer(candidate.transfer(), credits);
            case Response.RefundOriginal original -> addTransfer(original.transfer(), credits);
            // A refund has no attestation, so it settles only after its credit has committed.
            case Response.RefundTotal _ -> {}
            case Response.Account account -> credits.addEntity(account.id(), ANY_TIME);
            case Response.Accounts part -> addAccounts(part.accounts(), credits);
            case Response.AccountPage page -> addAccounts(page.accounts(), credits);
            case Response.EntryPage page
            when read instanceof Request.ForAccount request ->
                credits.addEntity(request.account(), findMaxTimeMillis(page.entries()));
            case Response.EventPage page ->
                credits.addBeforeOffset(page.transfers().isEmpty() ? 0 : page.nextOffset());
            case Response.ExportPage page -> addExportedRecords(page, credits);
            case Response.WithBranches wrapper -> addImpliedMessages(read, wrapper.result(), credits);
            case Response.Problem problem -> {
                Response.Problem.Subject subject = problem.subject();
                if (subject != null) {
                    credits.addOperation(subject.payer(), subject.sequence());
                }
            }
            case Response.Attestation _,
                    Response.AliasAttestation _,
                    Response.Alias _,
                    Response.AliasPage _,
                    Response.AccountProfile _,
                    Response.Claim _,
                    Response.MessageOutcome _,
                    Response.FoundTerms _,
                    Response.KeyMatchPage _,
                    Response.GroupStatus _,
                    Response.MovementsApplied _,
                    Response.ReleasedHolds _,
                    Response.SettlementPage _,
                    Response.CurrentSettings _ -> {}
            default -> credits.addAll();
        }
    }

    @Override
    public void addImpliedMessages(EndpointCall call, ImpliedMessages credits) {
        var task = (ApprovalTask) call;
        switch (task.type()) {
            case REQUEST, CANCEL_NOTICE, RECALL_REQUESTED, RECALL_COMPENSATED -> {}
            default -> credits.addOperation(task.payer(), task.id().sequence());
        }
    }

    private static void addTransfer(TransferView transfer, ImpliedMessages credits) {
        if (transfer.state() == TransferState.COMPLETED) {
            credits.addOperation(transfer.payer(), transfer.id().sequence());
        }
    }

    private static void addAccounts(List<Response.Account> accounts, ImpliedMessages credits) {
        accounts.forEach(account -> credits.addEntity(account.id(), ANY_TIME));
    }

    /** An entry's held amount implies all earlier settlements of its account. */
    private static long findMaxTimeMillis(List<AccountEntry> entries) {
        return entries.stream().mapToLong(AccountEntry::timeMillis).max().orElse(Long.MIN_VALUE);
    }

    private static void addExportedRecords(Response.ExportPage page, ImpliedMessages credits) {
        long maxTimeMillis = findMaxTimeMillis(
                page.entries().stream().map(ExportedEntry::entry).toList());
        for (ExportedTransfer transfer : page.transfers()) {
            maxTimeMillis = Math.max(maxTimeMillis, transfer.endMillis());
        }
        credits.addUntilTime(maxTimeMillis);
        page.balances().forEach(balance -> credits.addEntity(balance.account(), ANY_TIME));
    }
}
