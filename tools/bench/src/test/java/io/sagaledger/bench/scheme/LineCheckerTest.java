package io.sagaledger.bench.scheme;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.client.SagaState;
import io.sagaledger.bench.cluster.GeneratorGroup;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LineCheckerTest {
    @AutoClose
    private final SchemeFixture fixture = new SchemeFixture();

    LineCheckerTest() throws IOException {}

    private final PaymentPlanner.Payment payment = fixture.findAnsweredPayment(false);
    private final Bank payeeBank = fixture.getPayeeBank(payment);
    private final long dueNanos = fixture.startNanos + SchemeFixture.SECOND;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsCorrectLinesAndPermittedRepetitions(boolean declined) throws IOException {
        PaymentPlanner.Payment answered = fixture.findAnsweredPayment(declined);
        for (boolean resumed : List.of(false, true)) {
            for (String type : List.of("approve_credit", declined ? "cancel" : "credited")) {
                assertThat(fixture.lines.checkMessage(
                                fixture.getPayeeBank(answered), SchemeFixture.createMessage(answered, type), dueNanos))
                        .isEqualTo(answered.reference());
            }
            Result transfer = SchemeFixture.createTransfer(answered);
            assertThat(fixture.lines.checkAnswer(transfer, dueNanos)).isEqualTo(answered.reference());
            fixture.lines.checkEvent(fixture.getPayerBank(answered), transfer, resumed, dueNanos);
            fixture.lines.checkEvent(fixture.getPayeeBank(answered), transfer, resumed, dueNanos);
        }

        assertThat(fixture.violationLog.getViolations()).isEmpty();
        assertThat(fixture.lines.getReceiptCount()).isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"payer", "payee", "amount", "metadata", "reference", "no reference"})
    void reportsChangedFieldInEveryKindOfLine(String field) throws IOException {
        Result transfer = SchemeFixture.createTransfer(payment);
        Result message = SchemeFixture.createMessage(payment, "approve_credit");
        for (Result line : List.of(transfer, message)) {
            switch (field) {
                case "payer" -> line.payer++;
                case "payee" -> line.payee++;
                case "amount" -> line.amount++;
                case "metadata" -> line.metadataHash++;
                case "reference" -> line.reference = "1" + line.reference.substring(1);
                default -> line.reference = "";
            }
        }

        fixture.lines.checkAnswer(transfer, dueNanos);
        fixture.lines.checkEvent(payeeBank, transfer, false, dueNanos);
        fixture.lines.checkMessage(payeeBank, message, dueNanos);

        assertThat(fixture.violationLog.getViolations())
                .hasSize(3)
                .allMatch(text -> text.contains("expected the request's payer"));
    }

    @ParameterizedTest
    @CsvSource({
        "state, a terminal state",
        "fee, fee=",
        "captured_amount, the whole amount",
        "reason, the approval of the payee's bank"
    })
    void reportsWrongOutcome(String field, String expectedText) throws IOException {
        Result transfer = SchemeFixture.createTransfer(payment);
        switch (field) {
            case "state" -> transfer.state = SagaState.CREDITING;
            case "fee" -> transfer.fee++;
            case "captured_amount" -> transfer.capturedAmount--;
            default -> SchemeFixture.compensateTransfer(transfer, "payee_declined", PaymentReference.DECLINE_CODE);
        }

        assertThat(fixture.lines.checkAnswer(transfer, dueNanos)).isNull();
        fixture.assertViolation(expectedText);
    }

    @Test
    void reportsCreditOfDeclinedPayment() throws IOException {
        PaymentPlanner.Payment declined = fixture.findAnsweredPayment(true);
        Result transfer = SchemeFixture.createTransfer(declined);
        SchemeFixture.completeTransfer(transfer);

        fixture.lines.checkAnswer(transfer, dueNanos);
        fixture.lines.checkMessage(
                fixture.getPayeeBank(declined), SchemeFixture.createMessage(declined, "credited"), dueNanos);

        assertThat(fixture.violationLog.getViolations())
                .hasSize(2)
                .allMatch(text -> text.contains("the decline of the payee's bank"));
    }

    @Test
    void reportsOutcomeBeforeOrWithoutVerdict() throws IOException {
        fixture.lines.checkAnswer(SchemeFixture.createTransfer(payment), dueNanos - 1);
        fixture.lines.checkAnswer(
                SchemeFixture.createTransfer(fixture.findPayment(reference -> reference.sequence() == 999)), dueNanos);

        assertThat(fixture.violationLog.getViolations())
                .hasSize(2)
                .allMatch(text -> text.contains("no outcome before the verdict"));
    }

    @Test
    void reportsMessageToAnotherBank() throws IOException {
        fixture.lines.checkMessage(
                fixture.getPayerBank(payment), SchemeFixture.createMessage(payment, "approve_credit"), dueNanos);

        fixture.assertViolation("a payment to this bank");
    }

    @Test
    void reportsMessageOfAnotherType() throws IOException {
        fixture.lines.checkMessage(payeeBank, SchemeFixture.createMessage(payment, "approve"), dueNanos);

        fixture.assertViolation("type=approve_credit");
    }

    @Test
    void reportsEventOfUninvolvedBank() throws IOException {
        fixture.lines.checkEvent(fixture.config.getBank(9), SchemeFixture.createTransfer(payment), false, dueNanos);

        fixture.assertViolation("a payment from or to this bank");
    }

    @Test
    void reportsRepeatedEventWithoutResumption() throws IOException {
        fixture.lines.checkEvent(payeeBank, SchemeFixture.createTransfer(payment), false, dueNanos);
        fixture.lines.checkEvent(payeeBank, SchemeFixture.createTransfer(payment), false, dueNanos);

        fixture.assertViolation("each transfer once");
    }

    @ParameterizedTest
    @CsvSource({"cancel, ''", "approve_credit, 0"})
    void reportsLinesThatDisagreeOnOutcomeOrId(String type, String idSuffix) throws IOException {
        Result message = SchemeFixture.createMessage(payment, type);
        message.transferId += idSuffix;

        fixture.lines.checkMessage(payeeBank, message, dueNanos);
        fixture.lines.checkEvent(payeeBank, SchemeFixture.createTransfer(payment), false, dueNanos);

        fixture.assertViolation("the id and the outcome of the earlier lines");
    }

    @Test
    void ignoresNoticeOfEarlierRun() throws IOException {
        try (var laterRun = new SchemeFixture(new GeneratorGroup(0, 1, 8))) {
            assertThat(laterRun.lines.checkMessage(
                            payeeBank, SchemeFixture.createMessage(payment, "credited"), dueNanos))
                    .isNull();
            assertThat(laterRun.violationLog.getViolations()).isEmpty();
        }
    }
}
