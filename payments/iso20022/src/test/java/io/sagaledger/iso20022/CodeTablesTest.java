package io.sagaledger.iso20022;

import static io.sagaledger.iso20022.TestMessages.HEADER;
import static io.sagaledger.iso20022.TestMessages.PAYMENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.iso20022.write.MessageWriter;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.IsoCurrencies;
import io.sagaledger.model.Reason;
import java.util.Currency;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CodeTablesTest {
    @ParameterizedTest
    @EnumSource(Reason.class)
    void mapsReasonToIsoCode(Reason reason) {
        assertThat(ReasonCodes.toStatusReason(reason).code()).matches("[A-Z]{2}\\d\\d");
        assertThat(ReasonCodes.toRecallRejectionReason(reason).code()).isIn("NOAS", "ARDT", "AM04", "AC04", "AGNT");
    }

    @ParameterizedTest
    @EnumSource(ErrorCode.class)
    void neverRejectsPaymentForTemporaryError(ErrorCode error) {
        boolean isTemporary = Set.of(401, 424, 429, 503, 504).contains(error.getHttpStatus());
        StatusReport report = ReasonCodes.toStatusReport(PAYMENT, error);
        assertThat(report.status()).isEqualTo(isTemporary ? PaymentStatus.PENDING : PaymentStatus.REJECTED);
        assertThat(report.reason().code()).matches("[A-Z]{2}\\d\\d");
    }

    @Test
    void writesOnlyTheCodesOfAMessagesOwnSetAsCd() {
        assertThat(Stream.of("FRAD", "MS03", "9909").map(CodeTablesTest::listIsoCodeMessages))
                .containsExactly(List.of("pacs.002", "camt.056"), List.of("pacs.002", "pacs.004"), List.of());
    }

    @Test
    void writesEveryCodeOfThePlatformAsCd() {
        Stream<StatusReason> errorReasons = Stream.of(ErrorCode.values())
                .map(error -> ReasonCodes.toStatusReport(PAYMENT, error).reason());
        assertThat(Stream.concat(errorReasons, Stream.of(Reason.values()).map(ReasonCodes::toStatusReason)))
                .allSatisfy(reason -> assertThat(listIsoCodeMessages(reason.code()))
                        .as(reason.code())
                        .contains("pacs.002"));
        assertThat(Stream.of(Reason.values()).map(ReasonCodes::toRecallRejectionReason))
                .allSatisfy(reason -> assertThat(listIsoCodeMessages(reason.code()))
                        .as(reason.code())
                        .contains("camt.029"));
    }

    /** Returns the names of the messages that carry {@code code} in {@code Cd}. */
    private static List<String> listIsoCodeMessages(String code) {
        var reason = new StatusReason(code, null);
        return Stream.of(
                        MessageWriter.writeStatusReports(
                                HEADER, List.of(new StatusReport(PAYMENT, PaymentStatus.REJECTED, reason))),
                        MessageWriter.writeReturns(
                                HEADER, List.of(new PaymentReturn(PAYMENT, null, new Amount(1, "EUR"), reason))),
                        MessageWriter.writeRecallRequests(HEADER, List.of(new RecallRequest(PAYMENT, null, reason))),
                        MessageWriter.writeRecallResolutions(
                                HEADER,
                                List.of(new RecallResolution(PAYMENT, null, RecallResolution.Status.REJECTED, reason))))
                .filter(document -> TestMessages.decodeUtf8(document).contains("<Cd>" + code + "</Cd>"))
                .map(document -> TestMessages.readMessage(document).type().getName())
                .toList();
    }

    @Test
    void hasExponentsOfJdk() {
        assertThat(Currency.getAvailableCurrencies())
                .filteredOn(currency -> IsoCurrencies.CODES.contains(currency.getCurrencyCode()))
                .hasSizeGreaterThan(170)
                .allSatisfy(currency -> assertThat(CurrencyExponents.getExponent(currency.getCurrencyCode()))
                        .as(currency.getCurrencyCode())
                        .isEqualTo(currency.getDefaultFractionDigits()));
    }
}
