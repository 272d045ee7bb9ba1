package io.sagaledger.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.api.Operations;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.replica.machine.FeatureLevel;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class ExpectedPaymentTest {
    private static final ExpectedPayment EXPECTED = new ExpectedPayment("E", "U", 5, "EUR", 3);

    @Test
    void keepsItsEncoding() {
        var writer = new ByteWriter();
        EXPECTED.writeTo(writer);

        assertThat(HexFormat.of().formatHex(writer.toByteArray())).isEqualTo("01014501015505010345555206");
    }

    @Test
    void isPartOfAVerdictOnlyFromLevel6() {
        var plain = new SubmitVerdict(new TransferId(1, 2, 3), ApprovalRole.PAYEE, false, 7, "AC04", "T1");
        SubmitVerdict verdict = plain.withExpected(EXPECTED);
        var writer = new ByteWriter();
        verdict.writeTo(writer);

        assertThat(Operations.readRequest(new ByteReader(writer.toByteArray()))).isEqualTo(verdict);
        assertThat(verdict.getMinFeatureLevel()).isEqualTo(FeatureLevel.LEVEL_6);
        assertThat(plain.getMinFeatureLevel()).isEqualTo(FeatureLevel.LEVEL_3);
    }
}
