package io.sagaledger.engine.runtime;

import io.sagaledger.model.AttestationRow;
import io.sagaledger.model.Response;
import io.sagaledger.model.api.RequestFormat;
import io.sagaledger.model.operation.account.GetAccountProfile;
import io.sagaledger.model.operation.transaction.ClaimTransaction;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindPayee;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.ReplicatedStateMachine;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.machine.Sharding;
import io.sagaledger.replica.machine.WriteCall;
import io.sagaledger.replica.machine.WriteLookup;
import org.jspecify.annotations.Nullable;

/** Adds the payee's attestation to a transfer or a hold that has none, which saves a commit. Aliases are resolved before that. */
enum PayeeLookup implements WriteLookup {
    INSTANCE;

    @Override
    public boolean tryCreateRead(RequestRow write, Sharding sharding, RequestRow read) {
        if (write.getTypeCode() != CreateTransfer.SPEC.code()) {
            return false;
        }
        var lookup = new FindPayee(((CreateTransfer) write.viewRequest(RequestFormat.INSTANCE)).payee());
        if (lookup.account() == 0) {
            return false;
        }
        lookup.copyTo(read);
        read.setEnvelope(write.getPrincipal(), lookup, lookup.getShard(sharding));
        return true;
    }

    @Override
    public void addResult(RequestRow write, ResponseRow result) {
        CreateTransfer.addAttestation(write, AttestationRow.getAttestation(result));
    }

    @Override
    public boolean needsResolution(RequestRow write) {
        if (!isTransfer(write)) {
            return false;
        }
        var transfer = (CreateTransfer) write.viewRequest(RequestFormat.INSTANCE);
        return transfer.needsResolution() || transfer.attributes().hasTransactionId();
    }

    @Override
    public @Nullable RequestRow createCompanion(RequestRow write, Sharding sharding, ReplicatedStateMachine machine) {
        ClaimTransaction claim = isTransfer(write)
                ? ClaimResolution.createFirstClaim(
                        write.getPrincipal(), (CreateTransfer) write.viewRequest(RequestFormat.INSTANCE))
                : null;
        return claim == null || !mayOwnAccount(write.getPrincipal(), claim.account(), machine)
                ? null
                : RequestRow.of(write.getPrincipal(), claim, claim.getShard(sharding), RequestFormat.INSTANCE);
    }

    /** A claim precedes the authorization of its transfer. Below level 6, its grant would cover the transfer of the account's real participant. */
    private static boolean mayOwnAccount(Principal caller, long account, ReplicatedStateMachine machine) {
        return machine.getFeatureLevel() >= FeatureLevel.LEVEL_6
                || machine.executeRead(caller, new GetAccountProfile(account, false))
                        instanceof ApplyResult.Ready(Response.AccountProfile _);
    }

    private static boolean isTransfer(RequestRow write) {
        return write.getTypeCode() == CreateTransfer.SPEC.code()
                || write.getTypeCode() == CreateTransfer.ATTESTED_TYPE_CODE;
    }

    @Override
    public void resolveWrite(MachineRequest write, WriteCall call) {
        var transfer = (CreateTransfer) write;
        var completion = new TransferCompletion(transfer, call);
        if (transfer.needsResolution()) {
            new AliasResolution(transfer, call, completion).resolveAliases();
        } else {
            ClaimResolution.submitTransfer(transfer, call, completion::isFinal, completion::completeCall);
        }
    }
}
