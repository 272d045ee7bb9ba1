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
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;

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
        boolean letsSettingsOvertake = random.nextInt(3) != 0 && payThroughStalledChannel(payee);
        Request restriction = letsSettingsOvertake || random.nextInt(3) == 0
                ? createSettingsChange(fixture.getParticipant(payee))
                : new UpdateAccount(payee, AccountStatus.CLOSED, null);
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

    /** Returns whether the channels of the control shard are unaffected. */
    private boolean payThroughStalledChannel(long payee) {
        Sharding sharding = cluster.getTopology().sharding();
        List<Integer> otherShards = List.of(sharding.getShard(payee), sharding.getControlShard());
        Predicate<CreateTransfer> isSeparate = payment -> otherShards.stream()
                .noneMatch(
                        shard -> cluster.getChannelStalls().sharesWorkers(sharding.getShard(payment.account()), shard));
        CreateTransfer transfer = Stream.generate(() -> generator.createPayment(payee, false))
                .limit(MAX_PAYMENT_COUNT)
                .filter(isSeparate)
                .findFirst()
                .orElseGet(() -> generator.createPayment(payee, false));
        cluster.getChannelStalls()
                .stallChannel(
                        sharding.getShard(transfer.account()),
                        sharding.getShard(payee),
                        random.nextInt(MAX_STALL_COMMIT_COUNT / 2, MAX_STALL_COMMIT_COUNT) * cluster.getCommitNanos());
        client.scheduleRequest(0, Principal.OPERATOR, transfer, _ -> {});
        for (int count = 0; count < ROUTES_PER_STALL; count++) {
            observers.observeTransfer(transfer);
        }
        return isSeparate.test(transfer)
                && !cluster.getChannelStalls().sharesWorkers(sharding.getShard(payee), sharding.getControlShard());
    }

    private Request createSettingsChange(String participant) {
        return participant.equals(WorkloadFixture.PLAIN_PARTICIPANT) && random.nextInt(4) != 0
                ? WorkloadFixture.createCreditApprovalChange(true)
                : WorkloadFixture.createStatusChange(participant, ParticipantStatus.SUSPENDED);
    }

    private void schedulePayment(long delayNanos, long payee) {
        client.scheduleRequest(
                delayNanos, Principal.OPERATOR, generator.createPayment(payee, random.nextInt(4) == 0), _ -> {});
    }
}
