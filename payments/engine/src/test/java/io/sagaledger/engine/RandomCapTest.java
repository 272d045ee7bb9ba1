package io.sagaledger.engine;

import static io.sagaledger.engine.CapFixture.BANK_ACCOUNTS;
import static io.sagaledger.engine.CapFixture.SHOP_ACCOUNTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.engine.context.KeyHasher;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.cap.BookSettlement;
import io.sagaledger.model.operation.cap.PutCap;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Interleaves every kind of payment with settlements, changes of the cap and single deliveries, and reads the exposure after each entry. */
class RandomCapTest {
    private static final int ACTION_COUNT = 600;
    private static final int GROUP_COUNT = TestCluster.SHARDING.getGroupCount();

    private final TestCluster cluster = new TestCluster(23, KeyHasher.createSeeded(0));
    private final CapFixture fixture = new CapFixture(cluster);
    private final List<TransferId> holdIds = new ArrayList<>();
    private long capAmount = 3_000;
    private CompletableFuture<Response> capChange = CompletableFuture.completedFuture(null);

    @ParameterizedTest
    @MethodSource("listSeeds")
    void neverRaisesTheExposureBeyondTheCapAndGrantsTheRest(int seed) {
        var random = new SplittableRandom(seed);
        fixture.putCap(capAmount);
        long exposure = 0;
        for (int index = 0; index < ACTION_COUNT; index++) {
            // Until a change is answered, a shard may apply either cap.
            boolean capEnforced = capChange.isDone();
            applyAction(random);
            long previousExposure = exposure;
            exposure = fixture.readExposure();
            if (capEnforced && exposure > previousExposure) {
                assertThat(exposure).as("exposure after action %d", index).isLessThanOrEqualTo(capAmount);
            }
        }
        cluster.deliverAllMessages();
        assertThat(cluster.getOwner(0).machine.getStatistics().approving()).isZero();
        fixture.assertExactHeadroom(
                random.nextInt(BANK_ACCOUNTS.length), Math.max(0, capAmount - fixture.readExposure()));
    }

    private static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("seedCount", 20));
    }

    private void applyAction(SplittableRandom random) {
        long bankAccount = BANK_ACCOUNTS[random.nextInt(BANK_ACCOUNTS.length)];
        long shopAccount = SHOP_ACCOUNTS[random.nextInt(SHOP_ACCOUNTS.length)];
        long amount = 1 + random.nextLong(1L << random.nextInt(4, 12));
        switch (random.nextInt(48)) {
            case 0, 1 -> startWrite(fixture.createRequest(bankAccount, shopAccount, amount, false));
            case 2, 3, 4 ->
                startWrite(fixture.attestPayee(fixture.createRequest(bankAccount, shopAccount, amount, false)));
            case 5, 6, 7, 8 ->
                startWrite(fixture.attestPayee(fixture.createRequest(shopAccount, bankAccount, amount, false)));
            case 9 -> startWrite(fixture.createRequest(shopAccount, bankAccount, amount, false));
            case 10 ->
                holdIds.add(fixture.startSaga(fixture.createRequest(bankAccount, shopAccount, amount + 1, true)));
            case 11 -> decideHold(random);
            case 12 ->
                startWrite(fixture.groups.createRequest(
                        fixture.createKey(), bankAccount, shopAccount, amount, BANK_ACCOUNTS[0], SHOP_ACCOUNTS[1], 40));
            case 13 ->
                startWrite(new BookSettlement(
                        "bank", fixture.createKey(), "EUR", 0, random.nextBoolean() ? amount : -amount));
            case 14 -> changeCap(random);
            case 15 -> {
                cluster.advanceTime(random.nextLong(TestCluster.TIMEOUT_MILLIS / 3));
                cluster.expireSagas();
            }
            default -> deliverRandomMessage(random);
        }
    }

    private void startWrite(Request write) {
        var _ = cluster.startRequest(Principal.OPERATOR, write);
    }

    private void decideHold(SplittableRandom random) {
        if (!holdIds.isEmpty()) {
            TransferId id = holdIds.removeFirst();
            startWrite(random.nextBoolean() ? new AcceptHold(id, random.nextInt(2)) : new RejectHold(id, null));
        }
    }

    private void changeCap(SplittableRandom random) {
        if (capChange.isDone() && random.nextInt(3) == 0) {
            capAmount = random.nextLong(6_000);
            capChange = cluster.startRequest(Principal.OPERATOR, new PutCap("bank", "EUR", capAmount));
        }
    }

    private void deliverRandomMessage(SplittableRandom random) {
        int source = random.nextInt(GROUP_COUNT);
        var outbox = List.copyOf(cluster.getOwner(source).outbox);
        if (!outbox.isEmpty()) {
            fixture.groups.deliverFirstMessage(
                    source, outbox.get(random.nextInt(outbox.size())).destination());
        }
    }
}
