package io.sagaledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.gateway.iso.WindowStatement;
import io.sagaledger.model.CurrencyCodes;
import io.sagaledger.model.Delivery;
import io.sagaledger.model.ParticipantRows;
import io.sagaledger.model.PositionTable;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.SettlementWindow;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WindowStatementTest {
    @ParameterizedTest
    @ValueSource(strings = {"XDR", "XAU", "XXX"})
    void statesACurrencyWithoutAMinorUnitInWholeUnits(String currency) {
        assertThat(startDocument(currency, 12_345, "SOUTDEFFXXX"))
                .contains("<Ccy>" + currency + "<", "<NbOfNtries>1</NbOfNtries><Sum>12345</Sum>")
                .doesNotContain("</Stmt>");
    }

    @Test
    void namesARegisteredCurrencyThatItOmits() {
        assertThat(startDocument("PTS", 1, "SOUTDEFFXXX")).containsPattern("<AddtlInf>[^<]* PTS</AddtlInf></GrpHdr>");
    }

    @Test
    void keepsItsMessageIdOnlyWhileItsContentIsTheSame() {
        String messageId = getMessageId(startDocument("EUR", 1, "SOUTDEFFXXX"));

        assertThat(getMessageId(startDocument("EUR", 1, "SOUTDEFFXXX"))).isEqualTo(messageId);
        assertThat(getMessageId(startDocument("EUR", 1, "WESTDEFFXXX"))).isNotEqualTo(messageId);
        assertThat(getMessageId(startDocument("EUR", 2, "SOUTDEFFXXX"))).isNotEqualTo(messageId);
    }

    private static String getMessageId(String document) {
        return document.substring(document.indexOf("<MsgId>"), document.indexOf("</MsgId>"));
    }

    /** Returns what precedes the entries in the payer's statement of a window with one payment. */
    private static String startDocument(String currency, long amount, String payeeBic) {
        PositionTable totals = PositionTable.createWithCounts();
        totals.addPayment(1, 2, CurrencyCodes.toNumber(currency), amount, 0);
        Settings.Participant payee = FakeBackend.INITIAL_SETTINGS.getParticipant("payee-bank");
        Settings settings = FakeBackend.INITIAL_SETTINGS.withParticipant(new Settings.Participant(
                payee.id(),
                payee.name(),
                null,
                payee.signingSecret(),
                payee.quotas(),
                0,
                payee.previousSigningSecrets(),
                null,
                payee.controls(),
                new Delivery(false, false, false, Delivery.DEFAULT_MAX_STREAMS, true, false, payeeBic)));
        long timeMillis = FakeBackend.TIME_MILLIS;
        var window = new Response.Window(
                new SettlementWindow(1, timeMillis, timeMillis, timeMillis, false),
                new ParticipantRows(Map.of(1, "bank"), totals.copyRows(1)));
        return new String(
                new WindowStatement(window, settings, settings.getParticipant("bank"), 1).takeOutput(),
                StandardCharsets.UTF_8);
    }
}
