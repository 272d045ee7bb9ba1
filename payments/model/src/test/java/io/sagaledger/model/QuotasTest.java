package io.sagaledger.model;

import java.util.HexFormat;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.ByteReader;
import static org.assertj.core.api.Assertions.assertThat;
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
