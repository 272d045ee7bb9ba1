package io.sagaledger.cli.export;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvTableWriterTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "=1", "+a", "-a", "@a", "\t=1", "\r=1", " =1", "＝1", "'a", "007", "1e5", "1/2", "3 PM", "March 5",
                "TRUE", "5%"
            })
    void prefixesTextThatASpreadsheetConverts(String text) {
        assertThat(CsvTableWriter.protectText(text)).isEqualTo("'" + text);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "invoice 7", "order-1", "Müller", "market", "3f2b8c1e-5a7d-4e9f-8b6a-0c1d2e3f4a5b"})
    void leavesOtherTextUnchanged(String text) {
        assertThat(CsvTableWriter.protectText(text)).isEqualTo(text);
    }
}
