package io.sagaledger.cli.rules;

import static io.sagaledger.cli.rules.ApiUser.assertFields;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The retention periods of a real cluster, through every interface. The first test needs periods that were never set. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RetentionRulesTest {
    private static final String DEFAULTS = "key_hours: 24, local_history_hours: 2160, history_days: null";

    private static RulesFixture fixture;

    @BeforeAll
    static void startCluster() throws Exception {
        fixture = new RulesFixture(5);
    }

    @AfterAll
    static void stopCluster() {
        fixture.close();
    }

    @Test
    @Order(1)
    void expiresOnlyKeysByDefaultAndRefundsAfter89Days() throws Exception {
        ApiUser bank = fixture.getOperator(ApiInterface.HTTP).createParticipant();
        long payer = bank.createAccount("EUR", 100);
        long payee = bank.createAccount("EUR", 0);
        JsonNode payment = bank.createTransfer(payer, payee, 100);

        fixture.getCluster().setClockOffset(List.of("s1", "s2", "s3", "s4", "s5"), Duration.ofDays(89));
        await().atMost(Duration.ofMinutes(2)).untilAsserted(() -> {
            // A write advances the log time of the payer's shard.
            bank.execute("update_account", "id: %d, status: 'open'", payer);
            assertFields(
                    bank.execute("get_transfer", "payer: %d, key: %s", payer, payment.get("key")),
                    "code: 'transfer_not_found'");
        });

        for (ApiInterface api : ApiInterface.values()) {
            ApiUser user = bank.withInterface(api);
            assertFields(user.getTransfer(payment), "state: 'completed', key: " + payment.get("key"));
            assertFields(user.createRefund(payment, 25), "state: 'completed'");
            assertThat(user.execute("list_entries", "id: %d", payer).findValuesAsText("type"))
                    .endsWith("settle", "hold", "opening");
            assertFields(fixture.getOperator(api).execute("get_retention", ""), DEFAULTS);
        }
    }

    @ParameterizedTest
    @EnumSource(ApiInterface.class)
    void changesOnlyTheGivenPeriods(ApiInterface api) throws Exception {
        ApiUser operator = fixture.getOperator(api);

        assertFields(operator.execute("put_retention", "history_days: 400"), "key_hours: 24, history_days: 400");
        operator.execute("put_retention", "key_hours: 48, local_history_hours: 72");

        assertFields(operator.execute("put_retention", "history_days: 1"), "status: 400, field: 'key_hours'");
        assertFields(operator.createParticipant().execute("put_retention", "history_days: 3"), "code: 'forbidden'");
        assertFields(
                operator.execute("get_retention", ""), "key_hours: 48, local_history_hours: 72, history_days: 400");
        assertFields(operator.execute("put_retention", "%s", DEFAULTS), DEFAULTS);
    }

    @ParameterizedTest
    @EnumSource(ApiInterface.class)
    void showsTheArchiveOnlyToTheOperator(ApiInterface api) throws Exception {
        ApiUser operator = fixture.getOperator(api);
        String field = "archive_url: '%s'"
                .formatted(
                        fixture.getCluster().getDirectory().resolve("archive").toUri());

        assertFields(operator.execute("put_retention", "archive_url: 'archive'"), "status: 400, field: 'archive_url'");
        assertFields(operator.execute("put_retention", "%s", field), field);
        assertFields(operator.createParticipant().execute("get_retention", ""), "key_hours: 24, archive_url: null");
    }
}
