package io.sagaledger.iso20022;

import static io.sagaledger.iso20022.TestMessages.PAYMENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.IsoCurrencies;
import io.sagaledger.model.Reason;
import java.util.Currency;
import java.util.Set;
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
    void hasExponentsOfJdk() {
        assertThat(Currency.getAvailableCurrencies())
                .filteredOn(currency -> IsoCurrencies.CODES.contains(currency.getCurrencyCode()))
                .hasSizeGreaterThan(170)
                .allSatisfy(currency -> assertThat(CurrencyExponents.getExponent(currency.getCurrencyCode()))
                        .as(currency.getCurrencyCode())
                        .isEqualTo(currency.getDefaultFractionDigits()));
    }
}
