package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.IdempotencyKeys;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Response;
import io.sagaledger.model.Retention;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.settings.AdoptRetention;
import io.sagaledger.model.operation.settings.PutRetention;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindTransfer;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Principal;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeyTest {
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    private final TestCluster cluster = TestCluster.createAtLevel1();

    @BeforeEach
    void createAccounts() {
        cluster.createAccount(PAYER, null, 1_000);
        cluster.createAccount(PAYEE, null, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void treatsQuotedAndBareFormsAsOneKey(boolean quotedFirst) {
        cluster.activateLevel(FeatureLevel.LATEST);

        Response.Transfer original = pay(quotedFirst ? "\"order \\\"1\"" : "order \"1");

        assertThat(original.key()).isEqualTo("order \"1");
        assertThat(pay(quotedFirst ? "order \"1" : "\"order \\\"1\"")).isEqualTo(original);
        cluster.assertBalances(PAYEE, 1, 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"order ", " order", "order\t", "a\nb", "\"order\"", "\"\""})
    void refusesNewKeyThatAHeaderWouldChangeButMatchesAStoredOne(String key) {
        Response.Transfer stored = pay(key);
        cluster.activateLevel(FeatureLevel.LATEST);

        assertThat(pay(IdempotencyKeys.spellKey(key))).isEqualTo(stored);
        assertProblem(
                cluster.submitRequest(new Deposit(PAYEE, IdempotencyKeys.spellKey(key), 1)), ErrorCode.INVALID_REQUEST);
        cluster.assertBalances(PAYEE, 1, 0);
    }

    @Test
    void matchesEachSpellingThatLevel1Stored() {
        Response.Transfer bare = pay("both");
        Response.Transfer quoted = pay("\"both\"");
        Response.Transfer onlyQuoted = pay("\"quoted\"");
        Response.Transfer onlyBare = pay("bare");
        cluster.activateLevel(FeatureLevel.LATEST);

        assertThat(pay("both")).isEqualTo(bare).isNotEqualTo(quoted);
        assertThat(pay("\"both\"")).isEqualTo(quoted);
        assertThat(pay("quoted")).isEqualTo(onlyQuoted);
        assertThat(pay("\"bare\"")).isEqualTo(onlyBare);
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '\'',
            value = {"both, \"both\"", "\"both\", both"})
    void matchesEachSpellingOfLevel1WhileOnlyOneIsInFlight(String finishedSpelling, String heldSpelling) {
        Response.Transfer finished = pay(finishedSpelling);
        var holdRequest = createRequest(heldSpelling, PAYEE, 2, true);
        TransferId holdId = cluster.runSaga(holdRequest).id();
        cluster.activateLevel(FeatureLevel.LATEST);

        assertThat(cluster.submitRequest(new FindTransfer(PAYER, finishedSpelling, true)))
                .isEqualTo(finished);
        assertThat(pay(finishedSpelling)).isEqualTo(finished);
        assertThat(cluster.runSaga(holdRequest).id()).isEqualTo(holdId);
    }

    @Test
    void waitsForSagaOfLevel1ThatIsRetriedInItsOtherSpelling() {
        TransferId id = ((Response.Transfer) cluster.submitRequest(createRequest("\"key\"", PAYEE, 1, false))).id();
        cluster.activateLevel(FeatureLevel.LATEST);

        // The first answer may be null, which stands for a resubmission.
        Response first = cluster.awaitResponse(Principal.OPERATOR, createRequest("key", PAYEE, 1, false));

        assertThat(first).isIn(null, cluster.getTransfer(id));
        assertThat(pay("key").id()).isEqualTo(id);
        cluster.assertBalances(PAYEE, 1, 0);
    }

    @Test
    void matchesQuotedKeyOfAHoldThatEndsLongAfterTheUpgrade() {
        var request = new CreateTransfer(PAYER, "\"hold\"", PAYEE, 1, 90 * DAY_MILLIS, null, true, true);
        TransferId id = cluster.runSaga(request).id();
        cluster.activateLevel(FeatureLevel.LATEST);
        cluster.deliverAllMessages();

        advanceLogTime(30 * DAY_MILLIS);
        assertThat(cluster.runSaga(request).id()).isEqualTo(id);
        cluster.runSaga(new RejectHold(id));
        advanceLogTime(DAY_MILLIS);
        assertThat(cluster.runSaga(request).id()).isEqualTo(id);
    }

    @Test
    void expiresOnlyTheKeyByDefault() {
        cluster.activateLevel(FeatureLevel.LATEST);
        Response.Transfer original = pay("key");

        advanceLogTime(DAY_MILLIS);
        assertThat(pay("key")).isEqualTo(original);
        advanceLogTime(1);
        assertProblem(cluster.submitRequest(new FindTransfer(PAYER, "key", true)), ErrorCode.TRANSFER_NOT_FOUND);
        assertThat(pay("key").id()).isNotEqualTo(original.id());

        advanceLogTime(1_000 * DAY_MILLIS);
        assertThat(cluster.getTransfer(original.id())).isEqualTo(original);
        assertThat(cluster.getOwner(0).machine.getHistoryCutoffMillis()).isEqualTo(Long.MIN_VALUE);
    }

    @Test
    void appliesTheOperatorsRetentionOnEveryShard() {
        cluster.activateLevel(FeatureLevel.LATEST);
        assertProblem(cluster.submitRequest(new PutRetention(72, 0, Patch.of(48))), ErrorCode.INVALID_REQUEST);
        cluster.changeSettings(new PutRetention(72, 0, Patch.of(96)));
        assertProblem(cluster.submitRequest(new AdoptRetention(720)), ErrorCode.CONFLICT);
        Response.Transfer original = pay("key");

        advanceLogTime(3 * DAY_MILLIS);

        assertThat(pay("key")).isEqualTo(original);
        assertThat(cluster.getOwner(1).machine.getHistoryCutoffMillis())
                .isEqualTo(cluster.getTimeMillis() - 4 * DAY_MILLIS);
        assertThat(cluster.changeSettings(new PutRetention(0, 0, Patch.of(null)))
                        .retention())
                .isEqualTo(new Retention(72, Retention.DEFAULT.localHistoryHours(), Retention.FOREVER, 0, 0, true));
    }

    @Test
    void adoptsTheLongestConfiguredRetention() {
        cluster.activateLevel(FeatureLevel.LATEST);
        cluster.changeSettings(new AdoptRetention(48));

        assertThat(cluster.changeSettings(new AdoptRetention(720)).retention()).isEqualTo(Retention.createDefault(720));
        assertProblem(cluster.submitRequest(new AdoptRetention(48)), ErrorCode.CONFLICT);
        advanceLogTime(40 * DAY_MILLIS);
        assertThat(cluster.getOwner(1).machine.getKeyCutoffMillis())
                .as("the index keeps claims for 10 minutes longer than keys")
                .isEqualTo(cluster.getTimeMillis() - 30 * DAY_MILLIS - 600_000);
        assertThat(cluster.getOwner(1).machine.getHistoryCutoffMillis()).isEqualTo(Long.MIN_VALUE);
    }

    private Response.Transfer pay(String spelling) {
        return (Response.Transfer) cluster.awaitResponse(Principal.OPERATOR, createRequest(spelling, PAYEE, 1, false));
    }

    private void advanceLogTime(long millis) {
        cluster.advanceTime(millis);
        cluster.expireSagas();
    }
}
