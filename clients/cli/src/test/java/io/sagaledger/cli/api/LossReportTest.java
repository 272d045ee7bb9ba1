package io.sagaledger.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.client.Audit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LossReportTest {
    private static final Audit.Losses LOSSES = new Audit.Losses(
            1,
            Map.of("EUR", 30L),
            List.of(new Audit.LostTransfer("5-1-00", "credit", 7, "EUR", 30, "2027-01-01T00:00:02Z", 4L, null, null)),
            List.of(
                    new Audit.Gap(0, "2027-01-01T00:00:01Z", "2027-01-01T00:00:09Z"),
                    new Audit.Gap(0, "2027-01-02T00:00:00Z", "2027-01-02T00:00:20Z"),
                    new Audit.Gap(3, "2027-01-01T00:00:00.500Z", "2027-01-01T00:00:08Z")));

    @Test
    void listsMergedGapsAndTransfersThatExplainTheDifference() {
        assertThat(formatAudit(70))
                .containsIgnoringWhitespaces(
                        "2027-01-01T00:00:00.500Z 2027-01-01T00:00:09Z [0, 3]",
                        "2027-01-02T00:00:00Z 2027-01-02T00:00:20Z [0]",
                        "5-1-00 credit 4 7 30 EUR")
                .endsWith("The losses explain the whole difference.");
    }

    @Test
    void reportsADifferenceThatTheLossesDoNotExplain() {
        assertThat(formatAudit(71)).endsWith("The losses do not explain the difference.");
    }

    private static String formatAudit(long balances) {
        return ResultTables.formatAudit(new Audit(Map.of("EUR", new Audit.Totals(100, balances, 0)), 0, LOSSES));
    }
}
