package io.sagaledger.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DefinitiveProblemTest {
    @ParameterizedTest
    @CsvSource({"false, 030409016400", "true, 03050901640001"})
    void appendsOneByteToTheReleasedEncoding(boolean definitive, String expectedHex) {
        var problem = new Response.Problem(ErrorCode.STALE_EPOCH, "d", null, definitive);
        var writer = new ByteWriter();

        problem.writeTo(writer);

        assertThat(HexFormat.of().formatHex(writer.toByteArray())).isEqualTo(expectedHex);
        assertThat(ResponseCodec.readResponse(new ByteReader(writer.toByteArray())))
                .isEqualTo(problem);
    }
}
