package io.sagaledger.bench.scheme;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.bench.check.Observation;
import io.sagaledger.bench.check.Outcome;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.cluster.GeneratorGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeliveryCheckerTest {
    @AutoClose
    private final SchemeFixture fixture = new SchemeFixture();

    DeliveryCheckerTest() throws IOException {}

    @ParameterizedTest
    @CsvSource({
        "false, REQUEST",
        "false, NOTICE",
        "false, PAYER_EVENT",
        "false, PAYEE_EVENT",
        "true, NOTICE",
        "true, PAYER_EVENT",
        "true, PAYEE_EVENT"
    })
    void reportsMissingLineUntilItArrives(boolean declined, PaymentRecords.Receipt omitted)
            throws IOException, InterruptedException {
        PaymentPlanner.Payment payment = fixture.findAnsweredPayment(declined);
        Outcome outcome = Outcome.fromResult(SchemeFixture.createTransfer(payment));
        EnumSet.complementOf(EnumSet.of(omitted)).forEach(receipt -> fixture.addReceipt(payment, receipt, outcome));

        checkPayment(createChecker(fixture), payment, outcome);
        fixture.addReceipt(payment, omitted, outcome);
        checkPayment(createChecker(fixture), payment, outcome);

        fixture.assertViolation("no bank got its " + omitted);
    }

    @ParameterizedTest
    @CsvSource({"REFUSED, it does not exist", "UNKNOWN, it does not exist", "COMPENSATED, another id or outcome"})
    void reportsLinesThatContradictThePayersAnswer(Observation observation, String expectedText)
            throws IOException, InterruptedException {
        PaymentPlanner.Payment payment = fixture.findAnsweredPayment(false);
        Outcome outcome = Outcome.fromResult(SchemeFixture.createTransfer(payment));
        EnumSet.allOf(PaymentRecords.Receipt.class).forEach(receipt -> fixture.addReceipt(payment, receipt, outcome));

        checkPayment(createChecker(fixture), payment, new Outcome(observation, outcome.idHash()));

        fixture.assertViolation(expectedText);
    }

    @ParameterizedTest
    @CsvSource({"correct, 0", "missing, 1", "compensated, 1", "repeated, 1"})
    void checksPayerEventThatAnotherGeneratorReceived(String event, int violationCount)
            throws IOException, InterruptedException {
        try (var sender = new SchemeFixture(new GeneratorGroup(0, 2, 7));
                var follower = new SchemeFixture(new GeneratorGroup(1, 2, 7))) {
            PaymentPlanner.Payment payment = sender.findPayment(reference -> !reference.isDeclined()
                    && reference.payerBankIndex() != reference.payeeBankIndex()
                    && sender.config.getBank(reference.payeeBankIndex()).roles().isOnlyReceiver(0));
            Result transfer = SchemeFixture.createTransfer(payment);
            Outcome outcome = Outcome.fromResult(transfer);
            EnumSet.complementOf(EnumSet.of(PaymentRecords.Receipt.PAYER_EVENT))
                    .forEach(receipt -> sender.addReceipt(payment, receipt, outcome));
            if (event.equals("compensated")) {
                SchemeFixture.compensateTransfer(transfer, "expired", "");
            }
            int eventCount = switch (event) {
                case "missing" -> 0;
                case "repeated" -> 2;
                default -> 1;
            };
            for (int count = 0; count < eventCount; count++) {
                follower.lines.checkEvent(sender.getPayerBank(payment), transfer, false, System.nanoTime());
            }

            follower.sendReceipts(sender);
            if (!event.equals("compensated")) {
                checkPayment(createChecker(sender), payment, outcome);
            }

            assertThat(sender.violationLog.getViolations()).hasSize(violationCount);
            assertThat(follower.violationLog.getViolations()).isEmpty();
        }
    }

    private static DeliveryChecker createChecker(SchemeFixture generator) {
        return new DeliveryChecker(
                generator.config.group(), generator.records, generator.lines, generator.violationLog, Duration.ZERO);
    }

    private void checkPayment(DeliveryChecker checker, PaymentPlanner.Payment payment, Outcome outcome)
            throws InterruptedException {
        checker.checkPayment(0, payment.reference().sequence(), outcome);
    }
}
