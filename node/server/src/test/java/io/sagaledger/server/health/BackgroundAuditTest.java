package io.sagaledger.server.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BackgroundAuditTest {
    @Test
    void reportsAMismatchUntilAnAuditPasses() {
        BackgroundAudit audit = new BackgroundAudit(0, null, null);

        audit.checkResponse(new Response.Audit(Map.of("EUR", new Response.Audit.Totals(100, 70, 29)), 1));
        audit.checkResponse(new Response.Problem(ErrorCode.NO_QUORUM, "no quorum"));
        assertThat(audit.getMismatchedCurrencyCount()).isEqualTo(1);

        audit.checkResponse(new Response.Audit(Map.of("EUR", new Response.Audit.Totals(100, 70, 30)), 1));
        assertThat(audit.getMismatchedCurrencyCount()).isZero();
        assertThat(audit.getMismatchCount()).isEqualTo(1);
    }

    @Test
    void countsOnlyCurrenciesWhoseTotalsDiffer() {
        BackgroundAudit audit = new BackgroundAudit(0, null, null);

        audit.checkResponse(new Response.Audit(
                Map.of("EUR", new Response.Audit.Totals(100, 70, 30), "USD", new Response.Audit.Totals(100, 70, 29)),
                1));

        assertThat(audit.getAuditCount()).isEqualTo(1);
        assertThat(audit.getMismatchCount()).isEqualTo(1);
    }
}
