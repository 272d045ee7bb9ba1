package io.sagaledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.Losses;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.cluster.GetAudit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReleasedCursorTest extends GatewayTestBase {
    /** A cursor of 0.1.0, which has no checksum of the history. */
    private static final String CURSOR = "AgR0ZXN0AwAAAG7Eysg";

    @Test
    void refusesCursorWithoutChecksumAfterARecoveryWithoutAllSites() throws Exception {
        var losses = new Losses(0, Map.of(), List.of(), List.of(new Losses.Gap(1, 1_000, 2_000)));
        backend.override = request -> request instanceof GetAudit ? new Response.Audit(Map.of(), 0, losses) : null;

        var response = sendUnchecked(
                buildRequest(FakeBackend.OPERATOR_TOKEN, "GET /v1/events?follow=false&cursor=" + CURSOR, ""));

        assertThat(response.statusCode()).isEqualTo(400);
    }
}
