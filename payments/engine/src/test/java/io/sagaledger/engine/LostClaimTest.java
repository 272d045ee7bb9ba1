package io.sagaledger.engine;

import static io.sagaledger.engine.RecoveryFixture.OPENING_BALANCE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SHARDING;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.engine.context.KeyHasher;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransactionIds;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transaction.GetClaim;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.Principal;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A forced recovery loses the claim of a transaction id whose transfer survives. */
class LostClaimTest {
    private static final int CLAIM_SHARD = 2;
    private static final long OTHER_PAYER = TestCluster.findAccountId(1, 100);
    private static final String ID = RecoveryFixture.findId(CLAIM_SHARD);

    private final RecoveryFixture fixture = new RecoveryFixture();
    private final TestCluster cluster = fixture.cluster;

    @BeforeEach
    void createOtherPayer() {
        cluster.createAccount(OTHER_PAYER, "sender", OPENING_BALANCE);
    }

    @Test
    void keepsTheIdOfASurvivingPayment() {
        fixture.loseWrites(CLAIM_SHARD, () -> fixture.startPayment(PAYER, ID).awaitTransfer());

        assertIdIsHeldByPayer();
    }

    @Test
    void keepsTheIdOfATransferInFlight() {
        cluster.changeSettings(new PutParticipant("sender", Patch.of("https://bank.example/approvals"), "secret"));
        fixture.loseWrites(CLAIM_SHARD, () -> fixture.startPayment(PAYER, ID).runUntilIdle());

        assertThat(((Response.Transfer) fixture.findTransfer(ID)).state()).isEqualTo(TransferState.APPROVING);
    }

    @Test
    void replacesTheSurvivingClaimOfARefusedRequest() {
        fixture.startPayment(OTHER_PAYER, ID)
                .refuseRequest(CreateTransfer.class)
                .runUntilIdle();
        fixture.advanceLogs(Duration.ofSeconds(5));
        fixture.loseWrites(CLAIM_SHARD, () -> fixture.startPayment(PAYER, ID).awaitTransfer());

        assertIdIsHeldByPayer();
    }

    @Test
    void restoresNeitherASurvivingClaimNorThatOfAnEarlierUse() {
        fixture.startPayment(OTHER_PAYER, ID).awaitTransfer();
        fixture.advanceLogs(Duration.ofDays(2));
        fixture.startPayment(PAYER, ID).awaitTransfer();
        Response claim = readClaim();

        fixture.loseWrites(CLAIM_SHARD, () -> {});

        assertThat(readClaim()).isInstanceOf(Response.Claim.class).isEqualTo(claim);
    }

    @Test
    void restoresMoreClaimsThanOneWindowHolds() {
        var large = new RecoveryFixture(new TestCluster(Integer.MAX_VALUE, KeyHasher.createSeeded(1)));
        List<String> ids = IntStream.range(0, 14_000)
                .mapToObj(index -> "TX-" + index)
                .filter(id -> TransactionIds.getClaimShard(PackedKey.of(id), SHARDING) == CLAIM_SHARD)
                .toList();
        large.cluster.awaitResponse(
                Principal.OPERATOR, new Deposit(PAYER, "more", ids.size() * RecoveryFixture.AMOUNT));
        large.cluster.submitRequest(new Deposit(PAYER, "more", ids.size() * RecoveryFixture.AMOUNT));
        large.loseWrites(
                CLAIM_SHARD,
                () -> ids.forEach(id -> {
                    large.cluster.advanceTime(1);
                    assertThat(large.startPayment(PAYER, id).awaitTransfer().state())
                            .isEqualTo(TransferState.COMPLETED);
                }));

        assertThat(ids)
                .hasSizeGreaterThan(4_000)
                .map(large::findTransfer)
                .hasOnlyElementsOfType(Response.Transfer.class);
    }

    private Response readClaim() {
        return cluster.submitRequest(new GetClaim("sender", 0, PackedKey.of(ID), 0, true, false));
    }

    private void assertIdIsHeldByPayer() {
        assertThat(fixture.startPayment(OTHER_PAYER, ID).awaitTransfer().reason())
                .isEqualTo(Reason.DUPLICATE_TRANSACTION);
        assertThat(((Response.Transfer) fixture.findTransfer(ID)).payer()).isEqualTo(PAYER);
    }
}
