package io.sagaledger.cli.rules;

import static io.sagaledger.cli.rules.ApiUser.assertFields;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.sagaledger.cli.ApiCaller;
import io.sagaledger.client.ClientConfig;
import io.sagaledger.client.EventPage;
import io.sagaledger.client.EventReader;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.Transfer;
import io.sagaledger.devcluster.ClusterFile;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** The payment rules between two banks on a real cluster, through every interface. Each test has its own banks and currency. */
@Timeout(300)
@ParameterizedClass
@EnumSource(ApiInterface.class)
class PaymentRulesTest {
    private static final int SHARD_COUNT = 20;
    private static final String NOT_FOUND = "status: 404, code: 'transfer_not_found'";
    private static final String FORBIDDEN = "status: 403, code: 'forbidden'";
    private static final AtomicInteger CURRENCY_COUNT = new AtomicInteger();

    private static RulesFixture fixture;

    private final ApiUser operator;
    private String currency;
    private ApiUser payerBank;
    private ApiUser payeeBank;
    private long payer;
    private long payee;

    PaymentRulesTest(ApiInterface api) throws Exception {
        operator = fixture.getOperator(api);
    }

    @BeforeAll
    static void startCluster() throws Exception {
        fixture = new RulesFixture(SHARD_COUNT);
    }

    @AfterAll
    static void stopCluster() {
        fixture.close();
    }

    @BeforeEach
    void createBanks() throws Exception {
        int index = CURRENCY_COUNT.getAndIncrement();
        currency = "X%c%c".formatted('A' + index / 26, 'A' + index % 26);
        createHttpCaller(operator).getResult("PUT /v1/currencies/" + currency, null, "{}");
        payerBank = operator.createParticipant();
        payeeBank = operator.createParticipant();
        payer = payerBank.createAccount(currency, 10_000);
        payee = payeeBank.createAccount(currency, 0);
    }

    @Test
    void compensatesHoldWhosePayeeCannotBeCredited() throws Exception {
        long foreignAccount = payeeBank.createAccount("USD", 0);
        payeeBank.execute("update_account", "id: %d, status: 'closed'", payee);

        assertFields(
                payerBank.createHold(payer, ApiUser.allocateAccountId(), 100),
                "state: 'compensated', reason: 'payee_not_found'");
        assertFields(payerBank.createHold(payer, payee, 100), "state: 'compensated', reason: 'payee_closed'");
        assertFields(
                payerBank.createHold(payer, foreignAccount, 100), "state: 'compensated', reason: 'currency_mismatch'");
        assertFields(payerBank.getAccount(payer), "balance: 10000, held: 0");
    }

    @Test
    void voidsAHoldAndShowsItsFieldsToThePayeesBank() throws Exception {
        String fields = "metadata: {order: 'a=b, \"é\"', empty: ''}, voidable: true";
        String request = "key: 'hold', payer: %d, payee: %d, amount: 100, timeout_ms: 600000, currency: '%s', %s";
        assertFields(
                payerBank.execute("create_hold", request, payer, payee, "USD", fields),
                "status: 400, field: 'currency'");
        JsonNode hold = payerBank.execute("create_hold", request, payer, payee, currency, fields);

        assertFields(
                payeeBank.getTransfer(hold),
                "payer_participant: '%s', payee_participant: '%s', %s"
                        .formatted(payerBank.name(), payeeBank.name(), fields));
        assertFields(
                payerBank.execute("create_hold", request, payer, payee, currency, "voidable: true"), "status: 422");
        assertFields(payeeBank.execute("void_transfer", "id: %s", hold.get("id")), FORBIDDEN);
        assertFields(payerBank.execute("void_transfer", "id: %s", hold.get("id")), "reason: 'voided', " + fields);
        assertFields(payerBank.getAccount(payer), "balance: 10000, held: 0");
    }

    @Test
    void resumesHoldNoticesFromAStoredCursorAtAnotherSite() throws Exception {
        List<ClusterFile.Node> nodes = operator.cluster().getNodes();
        try (var first = new SagaledgerClient(
                        new ClientConfig(List.of(nodes.getFirst().url()), payeeBank.token()));
                var second = new SagaledgerClient(
                        new ClientConfig(List.of(nodes.getLast().url()), payeeBank.token()))) {
            String startCursor = first.listEvents("now", 1).join().cursor();
            JsonNode hold = payerBank.createHold(payer, payee, 100);
            EventPage notice = readNextEvents(first, startCursor);
            payeeBank.execute("accept_transfer", "id: %s", hold.get("id"));

            assertThat(notice.transfers()).extracting(Transfer::state).containsExactly(Transfer.State.HELD);
            assertThat(readNextEvents(second, notice.cursor()).transfers())
                    .extracting(Transfer::state)
                    .containsExactly(Transfer.State.COMPLETED);
        }
    }

    private static EventPage readNextEvents(SagaledgerClient client, String cursor) throws InterruptedException {
        try (EventReader reader = client.openEventReader(cursor, true)) {
            EventPage page;
            do {
                page = reader.readPage();
            } while (page.transfers().isEmpty());
            return page;
        }
    }

    @Test
    void showsReasonCodesAndTheRefundedAmount() throws Exception {
        JsonNode hold = payerBank.createHold(payer, payee, 100);
        JsonNode payment = payerBank.createTransfer(payer, payee, 100);

        assertFields(
                payeeBank.execute("reject_transfer", "id: %s, reason_code: 'AC04'", hold.get("id")),
                "reason: 'rejected', reason_code: 'AC04'");
        assertFields(
                payeeBank.execute(
                        "create_refund", "id: %s, key: 'refund', amount: 30, reason_code: 'MD06'", payment.get("id")),
                "state: 'completed', reason_code: 'MD06'");
        assertFields(payerBank.getTransfer(payment), "refunded_amount: 30, reason_code: null");
    }

    @Test
    void revealsNothingToTheBankThatLaterCreatesAMissingPayee() throws Exception {
        long missingId = ApiUser.allocateAccountId();
        JsonNode hold = payerBank.createHold(payer, missingId, 100);
        JsonNode transfer = payerBank.createTransfer(payer, missingId, 100);

        payeeBank.execute("create_account", "id: %d, currency: '%s'", missingId, currency);

        assertFields(payeeBank.execute("accept_transfer", "id: %s", hold.get("id")), NOT_FOUND);
        assertFields(payeeBank.getTransfer(hold), NOT_FOUND);
        assertFields(payeeBank.getTransfer(transfer), NOT_FOUND);
        assertFields(payeeBank.getAccount(missingId), "balance: 0");
        assertThat(listEventIds(payeeBank)).isEmpty();
    }

    @Test
    void hidesThePayersDeclinesFromThePayeesBank() throws Exception {
        JsonNode completed = payerBank.createTransfer(payer, payee, 1);
        JsonNode overdraft = payerBank.createTransfer(payer, payee, 99_999);
        setVerdictOfEndpoint("declined");
        JsonNode sanctioned = payerBank.createTransfer(payer, payee, 1);
        JsonNode sanctionedHold = payerBank.createHold(payer, payee, 1);
        payerBank.execute("update_account", "id: %d, status: 'frozen'", payer);
        JsonNode frozen = payerBank.createTransfer(payer, payee, 1);

        List<JsonNode> declines = List.of(overdraft, sanctioned, sanctionedHold, frozen);
        assertThat(declines)
                .extracting(decline -> decline.get("reason").asText())
                .containsExactly("insufficient_funds", "declined", "declined", "payer_frozen");
        for (JsonNode decline : declines) {
            assertFields(payeeBank.getTransfer(decline), NOT_FOUND);
            assertFields(payerBank.getTransfer(decline), "state: 'compensated'");
        }
        assertFields(payeeBank.getTransfer(completed), "state: 'completed'");
        assertThat(listEventIds(payeeBank)).containsExactly(completed.get("id"));
    }

    @Test
    void pagesThroughTheOpenHoldsOfManyShards() throws Exception {
        ApiUser setupBank = payerBank.withInterface(ApiInterface.HTTP);
        long otherPayee = payeeBank.createAccount(currency, 0);
        List<JsonNode> idsToPayee = new ArrayList<>();
        List<JsonNode> allIds = new ArrayList<>();
        for (int index = 0; index < 2 * SHARD_COUNT; index++) {
            // One shard has more than a page, and the others have a few holds or none.
            idsToPayee.add(setupBank.createHold(payer, payee, 1).get("id"));
            allIds.add(setupBank
                    .createHold(payerBank.createAccount(currency, 1), otherPayee, 1)
                    .get("id"));
        }
        payeeBank.execute("accept_transfer", "id: %s", idsToPayee.removeLast());
        payeeBank.execute("reject_transfer", "id: %s", idsToPayee.removeFirst());
        allIds.addAll(idsToPayee);

        assertThat(listHoldIds(payeeBank, "limit: 7")).containsExactlyInAnyOrderElementsOf(allIds);
        assertThat(listHoldIds(payerBank, "limit: 200")).containsExactlyInAnyOrderElementsOf(allIds);
        assertThat(listHoldIds(operator, "limit: 30, participant: '%s'".formatted(payeeBank.name())))
                .containsExactlyInAnyOrderElementsOf(allIds);
        assertThat(listHoldIds(payeeBank, "limit: 19, account: " + payee))
                .containsExactlyInAnyOrderElementsOf(idsToPayee);
        assertThat(listHoldIds(payerBank, "limit: 19, account: " + payer))
                .containsExactlyInAnyOrderElementsOf(idsToPayee);
        ApiUser thirdBank = operator.createParticipant();
        assertThat(listHoldIds(thirdBank, "account: " + payer)).isEmpty();
        assertFields(thirdBank.execute("list_holds", "participant: '%s'", payerBank.name()), FORBIDDEN);
        assertFields(payerBank.execute("list_holds", "cursor: '999999999999999'"), "status: 400, field: 'cursor'");
    }

    @Test
    void refusesAnAcceptOfAnotherAmountAfterACapture() throws Exception {
        JsonNode id = payerBank.createHold(payer, payee, 1_000).get("id");
        String captured = "state: 'completed', captured_amount: 400";
        assertFields(payeeBank.execute("accept_transfer", "id: %s, amount: 400", id), captured);

        assertFields(
                payeeBank.execute("accept_transfer", "id: %s, amount: 300", id), "status: 409, code: 'invalid_state'");
        assertFields(payeeBank.execute("accept_transfer", "id: %s", id), "status: 409, code: 'invalid_state'");
        assertFields(payeeBank.execute("accept_transfer", "id: %s, amount: 400", id), captured);
        assertFields(payeeBank.getAccount(payee), "balance: 400");
    }

    @Test
    void refundsWithoutFeeOrLimitAndFromAFrozenAccountForTheOperator() throws Exception {
        setFixedFee(25);
        operator.execute("update_account", "id: %d, limits: {per_transfer: 10, daily: 10}", payee);
        JsonNode payment = payerBank.createTransfer(payer, payee, 4_000);

        assertFields(payeeBank.createRefund(payment, 4_000), "state: 'completed', fee: 0");

        JsonNode secondPayment = payerBank.createTransfer(payer, payee, 500);
        operator.execute("update_account", "id: %d, status: 'frozen'", payee);
        assertFields(payeeBank.createRefund(secondPayment, 500), "reason: 'payer_frozen'");
        assertFields(operator.createRefund(secondPayment, 500), "state: 'completed'");
        assertFields(payerBank.getAccount(payer), "balance: 9950");
    }

    @Test
    void sweepsTheFeesOfAllShardsOnce() throws Exception {
        setFixedFee(3);
        for (int index = 0; index < SHARD_COUNT; index++) {
            payerBank.withInterface(ApiInterface.HTTP).createTransfer(payerBank.createAccount(currency, 4), payee, 1);
        }
        long feeAccount = payeeBank.createAccount(currency, 0);
        assertFields(operator.execute("get_accrued_fees", "currency: '%s'", currency), "amount: 60");

        JsonNode sweep = sweepFees(operator, feeAccount, "first");
        payerBank.createTransfer(payer, payee, 1);

        assertFields(sweep, "kind: 'fee_sweep', state: 'completed', captured_amount: 60");
        assertThat(sweepFees(operator, feeAccount, "first")).isEqualTo(sweep);
        assertFields(operator.getAccount(feeAccount), "balance: 60");
        assertFields(operator.execute("get_accrued_fees", "currency: '%s'", currency), "amount: 3");
        assertFields(sweepFees(operator, feeAccount, "second"), "captured_amount: 3");
        assertFields(sweepFees(operator, feeAccount, "third"), "state: 'completed', captured_amount: 0");
        assertFields(
                createHttpCaller(operator).readJson("/v1/audit?deep=true").at("/currencies/" + currency),
                "issued: 10080, balances: 10080");
        assertFields(
                sweepFees(operator, payeeBank.createAccount("USD", 0), "foreign"), "status: 400, field: 'account'");
        assertFields(sweepFees(payeeBank, feeAccount, "bank"), FORBIDDEN);
        assertFields(payeeBank.execute("get_accrued_fees", "currency: '%s'", currency), FORBIDDEN);
    }

    @Test
    void letsABankTightenButNotLoosenTheOperatorsLimits() throws Exception {
        operator.execute("update_account", "id: %d, limits: {per_transfer: 100}", payer);

        assertFields(payerBank.execute("update_account", "id: %d, limits: {}", payer), FORBIDDEN);
        assertFields(payerBank.execute("update_account", "id: %d, limits: {per_transfer: 101}", payer), FORBIDDEN);
        assertFields(payerBank.createTransfer(payer, payee, 101), "reason: 'limit_exceeded'");
        assertFields(
                payerBank.execute("update_account", "id: %d, limits: {per_transfer: 50}", payer),
                "limits: {per_transfer: 50}");
        assertFields(
                payerBank.execute("update_account", "id: %d, limits: {per_transfer: 100}", payer),
                "limits: {per_transfer: 100}");
    }

    @Test
    void showsBothPartiesControlsAndAppliesTheStricter() throws Exception {
        payerBank.execute("update_account", "id: %d, limits: {per_transfer: 500}", payer);

        assertFields(
                operator.execute("update_account", "id: %d, limits: {per_transfer: 4000}", payer),
                "limits: {per_transfer: 500}, operator_controls: {status: 'open', limits: {per_transfer: 4000}},"
                        + " participant_controls: {status: 'open', limits: {per_transfer: 500}}");
        assertFields(payerBank.createTransfer(payer, payee, 3_000), "reason: 'limit_exceeded'");
    }

    @Test
    void hidesARefundsKeyFromItsPayeeWhichCannotRefundIt() throws Exception {
        JsonNode refund = payeeBank.createRefund(payerBank.createTransfer(payer, payee, 100), 100);

        assertFields(payerBank.getTransfer(refund), "state: 'completed', key: null");
        assertFields(payerBank.createRefund(refund, 100), "status: 409, code: 'invalid_state'");
    }

    @Test
    void removesTheApprovalUrlOnlyWithAnExplicitNull() throws Exception {
        setVerdictOfEndpoint("declined");

        assertFields(
                operator.execute("put_participant", "name: '%s'", payerBank.name()),
                "approval_url: '%s'".formatted(fixture.getApprovalUrl("declined")));
        assertFields(payerBank.createTransfer(payer, payee, 1), "reason: 'declined'");
        assertFields(
                payerBank.execute("put_participant", "name: '%s', approval_url: null", payerBank.name()), FORBIDDEN);
        assertFields(
                operator.execute("put_participant", "name: '%s', approval_url: null", payerBank.name()),
                "approval_url: null");
        assertFields(payerBank.createTransfer(payer, payee, 1), "state: 'completed'");
    }

    @Test
    void letsThePayeesBankDeclineALateVerdictWithAReasonCode() throws Exception {
        setCreditVerdict(payeeBank, "pending");
        JsonNode transfer = startPendingTransfer();
        long epoch = transfer.at("/steps/0/epoch").asLong();
        assertFields(transfer, "payee_participant: null");
        assertFields(payeeBank.getTransfer(transfer), NOT_FOUND);
        assertFields(
                submitApproval(payerBank, transfer, epoch),
                "state: 'approving', payee_participant: '%s'".formatted(payeeBank.name()));

        String verdict = "id: %s, type: 'approve_credit', approved: false, reason_code: 'AC04', epoch: %d";
        assertFields(payerBank.execute("submit_verdict", verdict, transfer.get("id"), epoch), FORBIDDEN);
        assertFields(
                payeeBank.execute("submit_verdict", verdict, transfer.get("id"), epoch),
                "state: 'compensated', reason: 'payee_declined', reason_code: 'AC04'");
        assertFields(payerBank.getAccount(payer), "balance: 10000, held: 0");
    }

    @Test
    void completesAnApprovedCreditAndExpiresAnUnansweredRefund() throws Exception {
        setCreditVerdict(payeeBank, "approved");
        setCreditVerdict(payerBank, "pending");
        JsonNode transfer = payerBank.createTransfer(payer, payee, 100);
        assertFields(transfer, "state: 'completed'");

        String request = "id: %s, key: 'refund', amount: 100, timeout_ms: %d";
        JsonNode refund = payeeBank.execute("create_refund", request, transfer.get("id"), 300);
        assertFields(refund, "reason: 'expired'");
        assertFields(payeeBank.execute("create_refund", request, transfer.get("id"), 301), "status: 422");
        assertFields(
                operator.execute("put_participant", "name: '%s', credit_approval_url: null", payerBank.name()),
                "credit_approval_url: null");
        assertFields(payeeBank.createTransfer(payee, payer, 100), "state: 'completed'");
    }

    @Test
    void endsApprovingSagasButNotHeldOnesAtTheOperatorsFreeze() throws Exception {
        JsonNode held = payerBank.createHold(payer, payee, 100);
        JsonNode approving = startPendingTransfer();

        operator.execute("update_account", "id: %d, status: 'frozen'", payer);

        submitApproval(payerBank, approving, approving.at("/steps/0/epoch").asLong());
        assertFields(payerBank.getTransfer(approving), "state: 'compensated', reason: 'payer_frozen'");
        assertFields(payeeBank.execute("accept_transfer", "id: %s", held.get("id")), "state: 'completed'");
        assertFields(payerBank.getAccount(payer), "balance: 9900, held: 0");
    }

    @Test
    void countsOnlyThePayersStaleVerdictAsFenced() throws Exception {
        JsonNode approving = startPendingTransfer();
        long initialCount = countFencedDecisions();

        JsonNode strangersResult = submitApproval(payeeBank, approving, 0);
        assertFields(submitApproval(payerBank, approving, 0), "status: 409, code: 'stale_epoch'");

        // A status is that of local replicas. Those of the first site have applied both verdicts after a confirmed read
        // there.
        createFirstSiteCaller().readJson("/v1/accounts/" + payer);
        assertThat(countFencedDecisions()).isEqualTo(initialCount + 1);
        assertFields(strangersResult, NOT_FOUND);
    }

    @Test
    void paysOnceForAKeyInEverySpelling() throws Exception {
        for (String key : List.of("order-1", "a \"b\" \\ + %41&#;", "\"open", "@file", "k".repeat(255))) {
            JsonNode id = createKeyedTransfer(key).required("id");

            String quotedKey = '"' + key.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
            assertFields(createTransferWithHeader(key), "id: " + id);
            assertFields(createTransferWithHeader(quotedKey), "id: %s, key: %s".formatted(id, new TextNode(key)));
            assertFields(
                    payerBank.execute("get_transfer", "payer: %d, key: %s", payer, new TextNode(key)), "id: " + id);
        }
        assertFields(payeeBank.getAccount(payee), "balance: 5");
    }

    @Test
    void refusesAKeyThatAHeaderCannotCarry() throws Exception {
        for (String key : List.of("order-1 ", " order-1", "\"order-1\"")) {
            JsonNode result = operator.api() == ApiInterface.HTTP
                    ? createTransferWithHeader(new TextNode(key).toString())
                    : createKeyedTransfer(key);
            assertFields(result, "status: 400, code: 'invalid_request'");
        }
        assertFields(payeeBank.getAccount(payee), "balance: 0");
    }

    private JsonNode createKeyedTransfer(String key) throws Exception {
        return payerBank.execute(
                "create_transfer", "key: %s, payer: %d, payee: %d, amount: 1", new TextNode(key), payer, payee);
    }

    private JsonNode createTransferWithHeader(String header) throws Exception {
        return createHttpCaller(payerBank)
                .getBody(
                        "POST /v1/transfers",
                        header,
                        "{'payer': %d, 'payee': %d, 'amount': 1}".formatted(payer, payee));
    }

    private JsonNode startPendingTransfer() throws Exception {
        setVerdictOfEndpoint("pending");
        JsonNode transfer = payerBank
                .withInterface(ApiInterface.HTTP)
                .execute(
                        "create_transfer",
                        "key: '%s', payer: %d, payee: %d, amount: 7, timeout_ms: 25000, wait: 'accepted'",
                        UUID.randomUUID(),
                        payer,
                        payee);
        assertFields(transfer, "state: 'approving'");
        return transfer;
    }

    private static JsonNode submitApproval(ApiUser user, JsonNode transfer, long epoch) throws Exception {
        return user.execute("submit_verdict", "id: %s, approved: true, epoch: %d", transfer.get("id"), epoch);
    }

    private long countFencedDecisions() throws Exception {
        return createFirstSiteCaller().readJson("/v1/status").findValues("fenced_decisions").stream()
                .mapToLong(JsonNode::asLong)
                .sum();
    }

    private JsonNode sweepFees(ApiUser user, long account, String key) throws Exception {
        return user.execute("sweep_fees", "currency: '%s', account: %d, key: '%s'", currency, account, key);
    }

    private void setVerdictOfEndpoint(String verdict) throws Exception {
        String url = "approval_url: '%s'".formatted(fixture.getApprovalUrl(verdict));
        assertFields(operator.execute("put_participant", "name: '%s', %s", payerBank.name(), url), url);
    }

    private void setCreditVerdict(ApiUser bank, String verdict) throws Exception {
        String url = "credit_approval_url: '%s'".formatted(fixture.getApprovalUrl(verdict));
        assertFields(operator.execute("put_participant", "name: '%s', %s", bank.name(), url), url);
    }

    private void setFixedFee(int fee) throws Exception {
        createHttpCaller(operator)
                .getResult("PUT /v1/fees/" + currency, null, "{'fixed': %d, 'basis_points': 0}".formatted(fee));
    }

    private static List<JsonNode> listHoldIds(ApiUser user, String fields) throws Exception {
        List<JsonNode> ids = new ArrayList<>();
        JsonNode cursor = null;
        do {
            JsonNode page = user.execute("list_holds", "%s%s", fields, cursor == null ? "" : ", cursor: " + cursor);
            page.required("holds").forEach(hold -> ids.add(hold.get("id")));
            cursor = page.get("next_cursor");
        } while (!cursor.isNull());
        return ids;
    }

    private static List<JsonNode> listEventIds(ApiUser user) throws Exception {
        return createHttpCaller(user).getLines("GET /v1/events?follow=false", null, "").stream()
                .filter(line -> line.has("transfer"))
                .map(line -> line.at("/transfer/id"))
                .toList();
    }

    private ApiCaller createFirstSiteCaller() {
        return new ApiCaller(List.of(operator.cluster().getNodes().getFirst().url()), operator.token());
    }

    private static ApiCaller createHttpCaller(ApiUser user) {
        return HttpAdapter.createCaller(user.cluster(), user.token());
    }
}
