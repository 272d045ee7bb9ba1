package io.sagaledger.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class QuotasTest {
    @Test
    void encodesAQuotaOfAliasesBeforeTheReleasedFields() {
        var writer = new ByteWriter();
        new Quotas(1, 2, 3).writeTo(writer);

        assertThat(HexFormat.of().formatHex(writer.toByteArray())).isEqualTo("03060204");
        assertThat(Quotas.readFrom(new ByteReader(writer.toByteArray()))).isEqualTo(new Quotas(1, 2, 3));
    }
}
