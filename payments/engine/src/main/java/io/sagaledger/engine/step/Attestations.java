package io.sagaledger.engine.step;

import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.StepContext;
import io.sagaledger.ledger.Account;
import io.sagaledger.model.AliasHash;
import io.sagaledger.model.Response;
import io.sagaledger.replica.machine.ReconciledGenerations;

/**
 * Issues and validates the statements that an account can be credited. While one is valid, the payee's shard cannot refuse a credit, so the
 * payer's shard need not wait for it. No rule depends on the age of an attestation.
 */
public final class Attestations {
    /** A row stores twice this. The total issued is lower, so only a forced recovery, which ends all attestations, can use up the rest. */
    private static final long MAX_ATTESTED_BALANCE = 1L << 55;

    private Attestations() {}

    /** Runs on any replica of the payee's shard, however far it lags. */
    public static Response.Attestation attestPayee(long payeeId, StepContext context) {
        MachineContext machine = context.machine();
        Account payee = context.ledger().findAccount(payeeId);
        if (payee == null
                || ResolvePayeeStep.findRefusal(payee, payee.getCurrencyNumber(), context.settings()) != null
                || !machine.getRules().sendsIrrevocableCredits()
                || payee.getBalance() >= MAX_ATTESTED_BALANCE
                || context.barriers().isFenced(payeeId)) {
            return Response.Attestation.NONE;
        }
        return new Response.Attestation(
                payee.getParticipantId(),
                payee.getCurrencyNumber(),
                machine.getGeneration(machine.getShard()),
                context.barriers().getBarrierNumber());
    }

    /** Runs on the payer's shard, in the entry that starts the saga. */
    public static boolean isValid(
            Response.Attestation attestation, long payee, long currencyNumber, StepContext context) {
        MachineContext machine = context.machine();
        int payeeShard = machine.getSharding().getShard(payee);
        return attestation.isPresent()
                && machine.getRules().sendsIrrevocableCredits()
                && attestation.currencyNumber() == currencyNumber
                && attestation.generation() == machine.getGeneration(payeeShard)
                && context.barriers().isCurrent(payeeShard, payee, attestation.barrierNumber())
                // This shard's settings decide whether the payee's participant is asked.
                && context.settings().isKnownParticipant(attestation.participantId())
                && !context.settings().isSuspended(attestation.participantId());
    }

    /** Runs on the payer's shard, in the entry that starts the saga. From then on the saga keeps its accounts. */
    public static boolean isValid(Response.AliasAttestation attestation, AliasHash alias, StepContext context) {
        int aliasShard = alias.getShard(context.machine().getSharding());
        return attestation.generation() == context.machine().getGeneration(aliasShard)
                && context.barriers().isCurrent(aliasShard, alias, attestation.barrierNumber());
    }

    /** Returns whether {@code saga} started with an attestation from another shard that is still valid. */
    static boolean isStillValid(Saga saga, StepContext context) {
        if (!saga.isPayeeAttested()) {
            return false;
        }
        MachineContext machine = context.machine();
        int payeeShard = machine.getSharding().getShard(saga.getPayee());
        return payeeShard != machine.getShard()
                && machine.getGeneration(payeeShard) != ReconciledGenerations.SUSPENDED
                && context.barriers().isUnchangedSince(payeeShard, saga.getPayee(), saga.getSequence())
                && !context.settings().isSuspended(saga.getPayeeParticipantId());
    }
}
