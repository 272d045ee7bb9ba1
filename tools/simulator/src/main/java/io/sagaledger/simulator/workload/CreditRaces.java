package io.sagaledger.simulator.workload;

import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ParticipantStatus;
import io.sagaledger.model.Request;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.Sharding;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import java.util.SplittableRandom;

/**
 * Sends payments to an account while it is being closed, or its participant is suspended or starts to approve credits. The channel of one
 * payer often stalls meanwhile.
 */
record CreditRaces(
        SimulatedCluster cluster,
        WorkloadClient client,
        WorkloadFixture fixture,
        RequestGenerator generator,
        SettlementObservers observers,
        SplittableRandom random) {
    private static final int MAX_PAYMENT_COUNT = 4;
    private static final int ROUTES_PER_STALL = 3;

    /** A settings change takes about four commits, and a closure three. */
    private static final int MAX_STALL_COMMIT_COUNT = 12;

    /** {@link RandomWorkload} lifts the restriction. */
    void startRace() {
        long payee = fixture.chooseAccount();
        long commitNanos = cluster.getCommitNanos();
        if (random.nextInt(3) != 0) {
            payThroughStalledChannel(payee);
        }
        Request restriction = createRestriction(payee);
        Principal principal =
                restriction instanceof UpdateAccount ? fixture.choosePrincipal(payee) : Principal.OPERATOR;
        client.scheduleRequest(random.nextLong(2 * commitNanos), principal, restriction, _ -> {
            // A credit that this read lacks has been applied after the acknowledgement.
            client.scheduleRequest(0, Principal.OPERATOR, new GetAccount(payee, true), _ -> {});
            schedulePayment(0, payee);
        });
        for (int count = random.nextInt(MAX_PAYMENT_COUNT); count >= 0; count--) {
            schedulePayment(random.nextLong(4 * commitNanos), payee);
        }
    }

    private void payThroughStalledChannel(long payee) {
        CreateTransfer transfer = generator.createPayment(payee, false);
        Sharding sharding = cluster.getTopology().sharding();
        cluster.getChannelStalls()
                .stallChannel(
                        sharding.getShard(transfer.account()),
                        sharding.getShard(payee),
                        random.nextInt(MAX_STALL_COMMIT_COUNT / 2, MAX_STALL_COMMIT_COUNT) * cluster.getCommitNanos());
        client.scheduleRequest(0, Principal.OPERATOR, transfer, _ -> {});
        for (int count = 0; count < ROUTES_PER_STALL; count++) {
            observers.observeTransfer(transfer);
        }
    }

    private Request createRestriction(long payee) {
        String participant = fixture.getParticipant(payee);
        int choice = random.nextInt(4);
        if (choice == 0) {
            return WorkloadFixture.createStatusChange(participant, ParticipantStatus.SUSPENDED);
        }
        return choice == 1 && participant.equals(WorkloadFixture.PLAIN_PARTICIPANT)
                ? WorkloadFixture.createCreditApprovalChange(true)
                : new UpdateAccount(payee, AccountStatus.CLOSED, null);
    }

    private void schedulePayment(long delayNanos, long payee) {
        client.scheduleRequest(
                delayNanos, Principal.OPERATOR, generator.createPayment(payee, random.nextInt(4) == 0), _ -> {});
    }
}
