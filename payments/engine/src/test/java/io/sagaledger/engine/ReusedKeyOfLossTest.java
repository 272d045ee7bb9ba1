package io.sagaledger.engine;

import static io.sagaledger.engine.RecoveryFixture.AMOUNT;
import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.model.AliasHash;
import io.sagaledger.model.AliasHasher;
import io.sagaledger.model.AliasType;
import io.sagaledger.model.PartyAliases;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.alias.CreateAlias;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A payment to an alias has the key and the amount of a missing debit. */
class ReusedKeyOfLossTest {
    private static final long OTHER_PAYEE = TestCluster.findAccountId(2, 100);
    private static final AliasHash ALIAS = new AliasHasher(0).hashAlias(AliasType.EMAIL, "bob@example.com");

    private final RecoveryFixture fixture = new RecoveryFixture();
    private final TestCluster cluster = fixture.cluster;

    @Test
    @ExpectedToFail(value = "F921", withExceptions = MultipleFailuresError.class)
    void paysTheAccountOfTheAliasAfterTheKeyPeriod() {
        cluster.createAccount(OTHER_PAYEE, "receiver", 0);
        cluster.submitRequest(fixture.receiver, new CreateAlias(ALIAS, OTHER_PAYEE, fixture.receiver.participantId()));
        fixture.loseWrites(0, () -> cluster.runSaga(createRequest("key", PAYEE, AMOUNT, false)));
        fixture.bookLoss(PAYER);
        fixture.advanceLogs(Duration.ofDays(2));

        assertThat(payAlias().state()).isEqualTo(TransferState.COMPLETED);

        long balance = cluster.getAccount(OTHER_PAYEE).balance();
        assertAll(() -> assertThat(balance).isEqualTo(AMOUNT));
    }

    private Response.Transfer payAlias() {
        CreateTransfer request = createRequest("key", 0, AMOUNT, false)
                .withOptions(null, TransferAttributes.NONE.withAliases(new PartyAliases(null, ALIAS)));
        return new TestWorker(cluster, fixture.sender, request).awaitTransfer();
    }
}
