package io.sagaledger.simulator.workload;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;

import io.sagaledger.model.PackedKey;
import io.sagaledger.model.TransactionIdState;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.operation.transaction.ClaimTransaction;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.history.RecordingClient;
import io.sagaledger.simulator.runtime.Randoms;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/** Sends each transaction id from several accounts, at about the same time or around the end of a claim's window, and looks it up. */
final class TransactionWorkload {
    private static final long INTERVAL_NANOS = 400 * MILLISECOND;
    private static final long MAX_DELAY_NANOS = 4 * SECOND;
    private static final long MAX_DEADLINE_MILLIS = 2_500;
    private static final int MAX_PAYER_COUNT = 3;

    private final SimulatedCluster cluster;
    private final RecordingClient recorder;
    private final WorkloadClient client;
    private final WorkloadFixture fixture;
    private final SplittableRandom random;
    private int idCount;

    TransactionWorkload(
            SimulatedCluster cluster,
            RecordingClient recorder,
            WorkloadClient client,
            WorkloadFixture fixture,
            SplittableRandom random) {
        this.cluster = cluster;
        this.recorder = recorder;
        this.client = client;
        this.fixture = fixture;
        this.random = random;
    }

    void startRounds() {
        client.repeatTask(INTERVAL_NANOS, this::startRound);
    }

    private void startRound() {
        String id = random.nextBoolean() ? "TX " + ++idCount : new UUID(random.nextLong(), ++idCount).toString();
        long firstPayer = fixture.chooseAccount();
        List<Long> sameBank = fixture.listAccounts(fixture.getParticipant(firstPayer));
        // The account of another bank may use the same id.
        List<Long> payers = new ArrayList<>(Randoms.chooseElements(
                random, sameBank, random.nextInt(1, Math.min(MAX_PAYER_COUNT, sameBank.size()) + 1)));
        long anyPayer = fixture.chooseAccount();
        if (!payers.contains(anyPayer)) {
            payers.add(anyPayer);
        }
        if (random.nextInt(3) == 0) {
            // What remains of a request that was refused, or whose transfer is delayed.
            Principal bank = fixture.chooseOwner(firstPayer);
            client.scheduleRequest(
                    0,
                    bank,
                    new ClaimTransaction(
                            bank.participantId(),
                            PackedKey.of(id),
                            firstPayer,
                            ClaimTransaction.NOT_STARTED,
                            ClaimTransaction.NO_VERSION,
                            CreateTransfer.NO_DEADLINE),
                    _ -> {});
        }
        for (long payer : payers) {
            cluster.getScheduler()
                    .scheduleTask(
                            random.nextBoolean() ? 0 : random.nextLong(MAX_DELAY_NANOS), () -> startPayment(payer, id));
        }
    }

    private void startPayment(long payer, String id) {
        CreateTransfer request = new CreateTransfer(
                        payer,
                        id,
                        fixture.choosePayee(payer),
                        1 + random.nextLong(WorkloadFixture.MAX_AMOUNT),
                        random.nextLong(500, 8_000),
                        null,
                        false,
                        random.nextInt(4) != 0)
                .withOptions(null, TransferAttributes.NONE.withTransactionIdState(TransactionIdState.PRESENT));
        if (random.nextInt(3) == 0) {
            long remainingMillis = Randoms.generateLogUniform(random, 1, MAX_DEADLINE_MILLIS);
            request = request.withDeadline(cluster.getScheduler().getWallMillis() + remainingMillis);
            scheduleLookup(remainingMillis * MILLISECOND + random.nextLong(SECOND), request);
        }
        submitPayment(0, request);
        if (random.nextInt(3) == 0) {
            submitPayment(random.nextLong(MAX_DELAY_NANOS), request);
        }
    }

    private void submitPayment(long delayNanos, CreateTransfer request) {
        Principal principal = random.nextInt(4) == 0 ? Principal.OPERATOR : fixture.chooseOwner(request.account());
        client.scheduleRequest(delayNanos, principal, request, _ -> scheduleLookup(0, request));
    }

    private void scheduleLookup(long delayNanos, CreateTransfer request) {
        Principal principal = random.nextInt(3) == 0
                ? fixture.chooseOwner(request.payee())
                : fixture.choosePrincipal(request.account());
        cluster.getScheduler().scheduleTask(delayNanos, () -> {
            if (client.isRunning()) {
                recorder.lookUpTransaction(
                        client.chooseNode(), principal, fixture.getParticipant(request.account()), request.key());
            }
        });
    }
}
