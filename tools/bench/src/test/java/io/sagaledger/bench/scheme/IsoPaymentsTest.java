package io.sagaledger.bench.scheme;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.bench.client.MessageType;
import io.sagaledger.bench.client.Result;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IsoPaymentsTest {
    @ParameterizedTest
    @CsvSource({
        "tx-1, expired, e2e-1, tx-1, true",
        "tx-1, expired, e2e-1, tx-2, false",
        "tx-1, expired, '', 2-a-1, false",
        "'', expired, '', 2-a-1, true",
        "'', expired, e2e-1, tx-1, false",
        "'', payee_declined, '', 2-a-1, false"
    })
    void expectsTheSendersIdsInACancelUnlessThePaymentExpiredWithoutItsClaim(
            String lineTransactionId, String reason, String endToEndId, String txId, boolean matches) {
        var notice = new Result();
        notice.type = MessageType.CANCEL;
        notice.transferId = "2-a-1";
        notice.reference = "e2e-1";
        notice.txId = lineTransactionId;
        notice.reason = reason;
        notice.document = "<TxInfAndSts>"
                + (endToEndId.isEmpty() ? "" : "<OrgnlEndToEndId>%s</OrgnlEndToEndId>".formatted(endToEndId))
                + "<OrgnlTxId>%s</OrgnlTxId><TxSts>RJCT</TxSts><Cd>AB03</Cd><AddtlInf>%s</AddtlInf><ClrSysRef>2-a-1</ClrSysRef>"
                        .formatted(txId, reason);

        assertThat(IsoPayments.matchesNotice(notice)).isEqualTo(matches);
    }
}
