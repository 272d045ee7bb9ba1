package io.sagaledger.iso20022;

import static io.sagaledger.iso20022.TestMessages.HEADER;
import static io.sagaledger.iso20022.TestMessages.PAYMENT;
import static io.sagaledger.iso20022.TestMessages.decodeUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sagaledger.iso20022.write.StatementWriter;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class StatementWriterTest {
    private static final Statement.Entry ENTRY = new Statement.Entry(PAYMENT, 3, true, false, Instant.EPOCH, null);
    private final StatementWriter writer = new StatementWriter(HEADER);

    @Test
    void streamsEntriesBeforeEndOfDocument() {
        writeCredits(new Statement.Totals(1_000, 3_000), 1_000);
        String start = decodeUtf8(writer.takeBytes());
        writer.endDocument();
        assertThat(start.split("<Ntry>", -1)).hasSize(1_001);
        assertThat(start).endsWith("</Ntry>");
        assertThat(decodeUtf8(writer.takeBytes())).isEqualTo("</Stmt></BkToCstmrStmt></Document>");
    }

    @Test
    void leavesDocumentIncompleteIfEntriesDifferFromTotals() {
        writeCredits(new Statement.Totals(1_000, 3_000), 999);
        assertThatThrownBy(writer::endDocument)
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContaining("count=999");
        assertThat(decodeUtf8(writer.takeBytes())).doesNotContain("</Document>");
    }

    private void writeCredits(Statement.Totals declaredCredits, int entryCount) {
        writer.startStatement(new Statement(
                "W1", 1, Instant.EPOCH, Instant.EPOCH, "south", "EUR", 0, declaredCredits, Statement.Totals.ZERO));
        for (int index = 0; index < entryCount; index++) {
            writer.writeEntry(ENTRY);
        }
    }
}
