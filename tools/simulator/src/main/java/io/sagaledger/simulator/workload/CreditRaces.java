package io.sagaledger.simulator.workload;

import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ParticipantStatus;
import io.sagaledger.model.Request;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.replica.machine.Principal;
import java.util.SplittableRandom;

/** Sends payments to an account while it is being closed, or its participant is suspended or starts to approve credits. */
record CreditRaces(
        WorkloadClient client,
        WorkloadFixture fixture,
        RequestGenerator generator,
        SplittableRandom random,
        long commitNanos) {
    private static final int MAX_PAYMENT_COUNT = 5;

    /** {@link RandomWorkload} lifts the restriction. */
    void startRace() {
        long payee = fixture.chooseAccount();
        Request restriction = switch (random.nextInt(4)) {
            case 0 -> WorkloadFixture.createStatusChange(fixture.getParticipant(payee), ParticipantStatus.SUSPENDED);
            case 1 ->
                fixture.getParticipant(payee).equals(WorkloadFixture.PLAIN_PARTICIPANT)
                        ? WorkloadFixture.createCreditApprovalChange(true)
                        : createClosure(payee);
            default -> createClosure(payee);
        };
        Principal principal =
                restriction instanceof UpdateAccount ? fixture.choosePrincipal(payee) : Principal.OPERATOR;
        client.scheduleRequest(commitNanos, principal, restriction, _ -> {
            // A credit that this read lacks has been applied after the acknowledgement.
            client.scheduleRequest(0, Principal.OPERATOR, new GetAccount(payee, true), _ -> {});
            schedulePayment(0, payee);
        });
        for (int count = random.nextInt(MAX_PAYMENT_COUNT); count >= 0; count--) {
            schedulePayment(random.nextLong(4 * commitNanos), payee);
        }
    }

    private static Request createClosure(long account) {
        return new UpdateAccount(account, AccountStatus.CLOSED, null);
    }

    private void schedulePayment(long delayNanos, long payee) {
        client.scheduleRequest(delayNanos, Principal.OPERATOR, generator.createPayment(payee), _ -> {});
    }
}
