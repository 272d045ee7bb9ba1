package io.sagaledger.server.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.gateway.ClusterView;
import io.sagaledger.model.SagaStatistics;
import io.sagaledger.replica.ShardStatus;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class IncidentTimelineTest {
    private final IncidentTimeline timeline = new IncidentTimeline(0);

    @Test
    void keepsATakeoverAfterItsOwnerReturns() throws IOException {
        recordSample(true, 1, 0, 0);
        recordSample(true, NodeIds.NONE, 0, 1_000);
        recordSample(true, 2, 5, 1_500);
        recordSample(true, 2, 0, 1_900);
        recordSample(true, 1, 0, 60_000);

        assertThat(readIncidents())
                .extracting(incident -> "%s %s %s"
                        .formatted(
                                incident.get("start_ms"),
                                incident.get("end_ms"),
                                incident.at("/owner_changes/0/owner").asText()))
                .containsExactly("60000 60000 s2", "1000 1900 s3");
    }

    @Test
    void recordsNothingForTheStartOfTheNode() throws IOException {
        recordSample(false, NodeIds.NONE, 0, 0);
        recordSample(true, NodeIds.NONE, 0, 200);
        recordSample(true, 1, 0, 400);

        assertThat(readIncidents()).isEmpty();
    }

    @Test
    void discardsTheOldestEndedIncidents() throws IOException {
        long intervalMillis = 2 * IncidentTimeline.MERGE_INTERVAL_MILLIS;
        for (int index = 0; index <= IncidentTimeline.MAX_ENDED_COUNT + 1; index++) {
            recordSample(false, 1, 0, index * intervalMillis);
            recordSample(true, 1, 0, index * intervalMillis + 1);
        }

        assertThat(readIncidents()).hasSize(IncidentTimeline.MAX_ENDED_COUNT);
        assertThat(readIncidents().at("/0/start_ms").asLong())
                .isEqualTo((IncidentTimeline.MAX_ENDED_COUNT + 1) * intervalMillis);
    }

    private void recordSample(boolean hasQuorum, int ownerSite, long inheritedCount, long nowMillis) {
        var statistics = new SagaStatistics(0, 0, 0, 0, inheritedCount, 0, 0, 0, 0, 0);
        var replica =
                new ShardStatus(7, 0, ownerSite, 1, ownerSite != NodeIds.NONE, 0, false, true, 0, 3, 3, statistics);
        timeline.recordSample(new ClusterView(hasQuorum, List.of()), List.of(replica), nowMillis);
    }

    private JsonNode readIncidents() throws IOException {
        return new ObjectMapper().readTree(timeline.formatJson(0)).get("incidents");
    }
}
