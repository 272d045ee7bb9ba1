package io.sagaledger.bench.scheme;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.bench.client.ApiRequest.CreatePayment;
import io.sagaledger.bench.cluster.OperatorApi;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PaymentPlannerTest {
    @AutoClose
    private final SchemeFixture fixture = new SchemeFixture();

    PaymentPlannerTest() throws IOException {}

    @Test
    void plansRequestsOfOneToTenPaymentsThatTheFinalCheckCanRecompute() {
        SentPayments payments = fixture.session.payments();
        int[] requestCountsBySize = new int[11];
        List<PaymentPlanner.Payment> planned = new ArrayList<>();
        for (int count = 0; count < 10_000; count++) {
            PaymentPlanner.Request request = payments.planNextRequest();
            requestCountsBySize[request.paymentCount()]++;
            for (int offset = 0; offset < request.paymentCount(); offset++) {
                planned.add(payments.getPlanner().planPayment(request.payerBank(), request.firstSequence() + offset));
            }
        }

        assertThat(Arrays.copyOfRange(requestCountsBySize, 1, 11)).containsOnly(1000);
        assertThat(planned)
                .allMatch(payment -> Objects.requireNonNull(
                                payments.getExpectedSaga(payment.reference().sequence()))
                        .request()
                        .equals(((CreatePayment) payment.request()).saga()));
        assertThat(planned)
                .allMatch(payment -> fixture.getPayeeBank(payment)
                                .accounts()
                                .contains(((CreatePayment) payment.request())
                                        .saga()
                                        .payee())
                        && fixture.getPayerBank(payment)
                                .accounts()
                                .contains(((CreatePayment) payment.request())
                                        .saga()
                                        .payer()));
        assertThat(measureShare(planned, reference -> reference.payerBankIndex() == 0))
                .isBetween(0.43, 0.47);
        assertThat(measureShare(planned, reference -> reference.payeeBankIndex() == 0))
                .isBetween(0.44, 0.46);
        assertThat(measureShare(planned, PaymentReference::isDeclined)).isBetween(0.018, 0.022);
    }

    @Test
    void givesEachPayment200BytesOfReferenceAndMetadata() throws IOException {
        var request = (CreatePayment) fixture.findPayment(_ -> true).request();

        int metadataBytes = OperatorApi.JSON
                .readTree(request.metadataJson())
                .propertyStream()
                .mapToInt(pair ->
                        pair.getKey().length() + pair.getValue().asText().length())
                .sum();

        assertThat(request.reference().length() + metadataBytes).isEqualTo(200);
    }

    @Test
    void drawsLogNormalDelays() {
        var random = new SplittableRandom(1);

        long[] delays = LongStream.generate(() -> BankWorker.drawDelayNanos(random))
                .limit(100_000)
                .sorted()
                .toArray();

        assertThat(delays[50_000] / 1e9).isBetween(1.39, 1.41);
        assertThat(delays[95_000] / 1e9).isBetween(2.28, 2.32);
    }

    private static double measureShare(List<PaymentPlanner.Payment> payments, Predicate<PaymentReference> condition) {
        return payments.stream()
                        .map(PaymentPlanner.Payment::reference)
                        .filter(condition)
                        .count()
                / (double) payments.size();
    }
}
