package io.sagaledger.bench.scheme;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.bench.check.Outcome;
import io.sagaledger.bench.client.ApiRequest;
import io.sagaledger.bench.client.ApiRequest.GetAccount;
import io.sagaledger.bench.client.ApiRequest.GetTransfer;
import io.sagaledger.bench.client.ApiRequest.ListEntries;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.client.SagaState;
import io.sagaledger.bench.cluster.Fault;
import io.sagaledger.bench.cluster.GeneratorGroup;
import io.sagaledger.bench.cluster.Node;
import io.sagaledger.bench.metrics.LatencyKind;
import io.sagaledger.bench.metrics.LatencySummary;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PayerOperationsTest {
    @AutoClose
    private final SchemeFixture fixture = new SchemeFixture("10:silence=30:b1");

    PayerOperationsTest() throws IOException {}

    private final long answerNanos = fixture.startNanos + 5 * SchemeFixture.SECOND / 4;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void excludesOnlyTheFirstDrawnDelayFromLatency(boolean declined) throws IOException {
        PaymentPlanner.Payment payment = fixture.findAnsweredPayment(declined);
        fixture.records.putFirstDecision(payment.reference(), fixture.startNanos + 1000, SchemeFixture.SECOND / 10);

        answerPayment(payment, SchemeFixture.createTransfer(payment));

        assertThat(summarizeLatency(LatencyKind.TRANSFER))
                .isEqualTo(new LatencySummary(1, 0, 250.1, 250.1, 250.1, 250.1));
        assertThat(fixture.violationLog.getViolations()).isEmpty();
    }

    @Test
    void measuresLatencyOnceAnotherGeneratorHasReportedTheDelay() throws IOException {
        try (var sender = new SchemeFixture(new GeneratorGroup(0, 2, 7));
                var receiver = new SchemeFixture(new GeneratorGroup(1, 2, 7))) {
            PaymentPlanner.Payment payment = sender.findPayment(reference -> {
                Bank payee = sender.config.getBank(reference.payeeBankIndex());
                return !payee.pulls() && payee.roles().isOnlyReceiver(1);
            });
            var operation = new PaymentOperation(sender.session, payment, sender.startNanos);
            operation.onAnswer(SchemeFixture.createTransfer(payment), sender.startNanos + 5 * SchemeFixture.SECOND / 4);
            assertThat(sender.session.unmeasuredPayments()).containsExactly(operation);

            receiver.lines.decidePostedRequest(
                    payment.reference(),
                    SchemeFixture.createMessage(payment, "approve_credit"),
                    receiver.startNanos,
                    SchemeFixture.SECOND);
            receiver.sendReceipts(sender);

            assertThat(operation.tryRecordLatency()).isTrue();
            assertThat(sender.recorder.timeline().getSecond(0).summarizeLatency(LatencyKind.TRANSFER))
                    .isEqualTo(new LatencySummary(1, 0, 250.1, 250.1, 250.1, 250.1));
        }
    }

    @Test
    void reportsOutcomeWithinTheDelayOfAnotherGeneratorsBank() throws IOException {
        try (var sender = new SchemeFixture(new GeneratorGroup(0, 2, 7))) {
            PaymentPlanner.Payment payment = sender.findPayment(reference -> {
                Bank payee = sender.config.getBank(reference.payeeBankIndex());
                return payee.pulls() && !payee.roles().isOnlyReceiver(0);
            });

            new PaymentOperation(sender.session, payment, sender.startNanos)
                    .onAnswer(
                            SchemeFixture.createTransfer(payment),
                            sender.startNanos + payment.reference().computePullDelayNanos() - 1);

            sender.assertViolation("no outcome within the payee's delay");
        }
    }

    @Test
    void countsMissesBetweenOtherBanksSeparately() throws IOException {
        for (Predicate<PaymentReference> condition : List.<Predicate<PaymentReference>>of(
                reference -> reference.payerBankIndex() == 0,
                reference -> reference.payerBankIndex() > 0 && reference.payeeBankIndex() == 0,
                reference -> reference.payerBankIndex() > 0 && reference.payeeBankIndex() > 0)) {
            PaymentPlanner.Payment payment = fixture.findPayment(condition);
            Result transfer = SchemeFixture.createTransfer(payment);
            SchemeFixture.compensateTransfer(transfer, "payee_declined", "AB08");
            answerPayment(payment, transfer);
        }

        assertThat(fixture.recorder.missCauses().getCounts()).isEqualTo(Map.of("payee_declined:AB08", 3L));
        assertThat(fixture.recorder.timeline().getSecond(0).getMissCount()).isEqualTo(3);
        assertThat(summarizeLatency(LatencyKind.UNAFFECTED_TRANSFER).missCount())
                .isOne();
    }

    @Test
    void treatsOnlyPaymentsAtOtherSitesAsUnaffectedByLossOfSite() {
        var scope = new FaultScope(
                List.of(Fault.parseFault("5:kill:s2")),
                List.of(new Node(3, "s2n1", 1, "s2", URI.create("http://127.0.0.1:1"))));
        PaymentReference reference = fixture.findPayment(_ -> true).reference();

        assertThat(scope.isUnaffected(reference, 0)).isTrue();
        assertThat(scope.isUnaffected(reference, 1)).isFalse();
        assertThat(new FaultScope(List.of(), List.of()).isUnaffected(reference, 0))
                .as("without a fault")
                .isFalse();
    }

    @Test
    void reportsAnswerAboutAnotherPayment() throws IOException {
        answerPayment(
                fixture.findAnsweredPayment(true), SchemeFixture.createTransfer(fixture.findAnsweredPayment(false)));

        fixture.assertViolation("the request's reference");
    }

    @ParameterizedTest
    @CsvSource({
        "transfer, status, status=200",
        "transfer, state, expected Outcome",
        "transfer, amount, the request's payer",
        "account, sequence, sequence>=3",
        "page, gap, without a gap",
        "page, length, without a gap"
    })
    void reportsWrongRead(String resource, String defect, String expectedText) throws IOException {
        Result result = SchemeFixture.createTransfer(fixture.findAnsweredPayment(false));
        result.sequence = 3;
        result.newestEntrySequence = 25;
        result.entryCount = 20;
        ApiRequest request = switch (resource) {
            case "transfer" -> new GetTransfer(1, "key");
            case "account" -> new GetAccount(1);
            default -> new ListEntries(1, 20, null);
        };
        var read = new ReadTraffic.Read(request, fixture.startNanos, Outcome.fromResult(result), fixture.session);
        read.onAnswer(result, answerNanos);
        assertThat(fixture.violationLog.getViolations()).isEmpty();

        switch (defect) {
            case "status" -> result.status = Result.NOT_FOUND;
            case "state" -> result.state = SagaState.APPROVING;
            case "amount" -> result.amount++;
            case "sequence" -> result.sequence--;
            case "gap" -> result.hasEntryGap = true;
            default -> result.entryCount--;
        }
        read.onAnswer(result, answerNanos);

        fixture.assertViolation(expectedText);
    }

    private void answerPayment(PaymentPlanner.Payment payment, Result transfer) {
        new PaymentOperation(fixture.session, payment, fixture.startNanos).onAnswer(transfer, answerNanos);
    }

    private LatencySummary summarizeLatency(LatencyKind kind) {
        return fixture.recorder.timeline().getSecond(0).summarizeLatency(kind);
    }
}
