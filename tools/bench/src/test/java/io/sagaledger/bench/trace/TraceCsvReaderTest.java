package io.sagaledger.bench.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TraceCsvReaderTest {
    private static final String HEADER = "offset_us,site,op,key,payer,payee,amount,timeout_ms,ref\n";

    @TempDir
    private Path directory;

    @Test
    void readsFileAsSpreadsheetsSaveIt() throws IOException {
        String text = "\uFEFF\r\nSite,Offset_us,op,key,payer,payee,amount,timeout_ms,ref,note\r\n"
                + "S2, 9 ,Accept,,1,,,,\"a,b\",late\r\n,,,,,,,,,\r\n\r\ns1,5,authorize,\"a,b\",1,2,500.00,1000";

        assertThat(readRows(text))
                .containsExactly(
                        new TraceRow(5, "s1", TraceRow.Type.AUTHORIZE, "a,b", 1, 2, 500, 1000),
                        new TraceRow(9, "s2", TraceRow.Type.ACCEPT, "a,b", 1, 0, 0, 0));
    }

    @ParameterizedTest
    @ValueSource(chars = {';', '\t'})
    void takesDelimiterFromHeader(char delimiter) throws IOException {
        String text = HEADER + "9,s2,accept,,1,,,,k\n";

        assertThat(readRows(text.replace(',', delimiter))).isEqualTo(readRows(text));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0,s1,transfer,k,1,2,1.5,,     | amount="1.5"
            0,s1,transfer,k,1,2,1.000,,   | amount="1.000"
            0,s1,transfer,k,1.2E+7,2,1,,  | payer="1.2E+7"
            0,s1,pay,k,1,2,1,,            | op="pay"
            0,east,transfer,k,1,2,1,,     | site="east"
            0,s1,authorize,k,1,2,1,,      | timeout_ms=""
            0,s1,accept,k,1,,,,           | ref=""
            0,s1,transfer,k,1,2,1,,,extra | 10 fields
            """)
    void namesLineAndValueOfInvalidRow(String row, String expectedMessage) {
        assertThatThrownBy(() -> readRows(HEADER + row + "\n"))
                .hasMessageContaining("line 2")
                .hasMessageContaining(expectedMessage);
    }

    private List<TraceRow> readRows(String text) throws IOException {
        return TraceCsvReader.readRows(Files.writeString(directory.resolve("trace.csv"), text));
    }
}
