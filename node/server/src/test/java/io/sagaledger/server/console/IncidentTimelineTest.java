package io.sagaledger.server.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.gateway.ClusterView;
import io.sagaledger.model.SagaStatistics;
import io.sagaledger.replica.ShardStatus;
import io.sagaledger.storage.file.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IncidentTimelineTest {
    private IncidentTimeline timeline = new IncidentTimeline(0, (_, site) -> site);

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

    /** Node 1 owns the shard. The takeover can also begin and end between two samples. */
    @ParameterizedTest
    @CsvSource({"1, 300, true, 700", "1, 300, false, 700", "1, 40, false, 1400", "3, 300, true, 1200"})
    void startsATakeoverWhenItsOwnerFellSilent(
            int silentNode, long silenceMillis, boolean seesNoOwner, long expectedStartMillis) throws IOException {
        recordSample(true, 1, 0, 1_000);
        timeline.recordSilences(Map.of(silentNode, silenceMillis * 1_000_000), 1_000);

        recordSample(true, seesNoOwner ? NodeIds.NONE : 1, 0, 1_200);
        recordSample(true, 2, 0, 1_400);

        assertThat(readIncidents().findValuesAsText("start_ms")).containsExactly(String.valueOf(expectedStartMillis));
        assertThat(readIncidents().findValuesAsText("end_ms")).containsExactly("1400");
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

    @Test
    void keepsIncidentsAcrossARestartWithoutInventingAnEnd(@TempDir Path directory) throws IOException {
        IncidentFile file = restartTimeline(directory);
        recordSample(true, 1, 0, 0);
        recordSample(true, 2, 0, 1_000);
        recordSample(false, 2, 0, 9_000);
        JsonNode takeover = readIncidents().get(1);
        file.saveChanges();

        restartTimeline(directory);
        recordSample(true, 2, 0, 9_500);
        recordSample(false, 2, 0, 9_700);

        assertThat(readIncidents())
                .extracting(incident -> "%s %s %s %s"
                        .formatted(
                                incident.get("kind").asText(),
                                incident.get("start_ms"),
                                incident.get("end_ms"),
                                incident.get("ongoing")))
                .containsExactly(
                        "no_quorum 9700 null true",
                        "restart 9500 9500 false",
                        "no_quorum 9000 null false",
                        "takeover 1000 1000 false");
        assertThat(readIncidents().get(3)).isEqualTo(takeover);
    }

    @Test
    void ignoresADamagedFileAndRepeatsAFailedWrite(@TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve(IncidentFile.FILE_NAME), "damaged content");
        Path blockedPath = Files.createDirectory(directory.resolve(IncidentFile.FILE_NAME + ".tmp"));
        IncidentFile file = restartTimeline(directory);
        recordSample(true, 1, 0, 0);
        recordSample(true, 2, 0, 1_000);

        file.saveChanges();
        Files.delete(blockedPath);
        file.saveChanges();

        restartTimeline(directory);
        assertThat(readIncidents().findValuesAsText("kind")).containsExactly("takeover");
    }

    @Test
    void lossOfTheQuorumDoesNotEndATakeover() throws IOException {
        recordSample(true, 1, 0, 0);
        recordSample(true, NodeIds.NONE, 0, 1_000);
        recordSample(false, NodeIds.NONE, 0, 1_200);
        recordSample(true, 2, 0, 9_000);

        assertThat(readIncidents().findValuesAsText("start_ms")).containsExactly("1200", "1000");
        assertThat(readIncidents().findValuesAsText("end_ms")).containsExactly("9000", "9000");
    }

    @Test
    void recordsAPauseOfTheProcess() throws IOException {
        for (long nowMillis : new long[] {5_000, 5_200, 12_000, 12_200}) {
            timeline.recordTick(nowMillis * 1_000_000, nowMillis);
            recordSample(true, 1, 0, nowMillis);
        }

        assertThat(readIncidents().findValuesAsText("kind")).containsExactly("pause");
        assertThat(readIncidents().at("/0/start_ms").asLong()).isEqualTo(5_200);
        assertThat(readIncidents().at("/0/end_ms").asLong()).isEqualTo(12_000);
    }

    @Test
    void lossOfTheQuorumLastsUntilAShardHasAnOwner() throws IOException {
        recordSample(true, 1, 0, 0);
        recordSample(false, NodeIds.NONE, 0, 1_000);
        recordSample(true, NodeIds.NONE, 0, 4_000);

        assertThat(listOngoingKinds()).contains("no_quorum");

        recordSample(true, 1, 0, 9_000);
        assertThat(listOngoingKinds()).isEmpty();
    }

    @Test
    void recordsAStartAfterWhichNoShardGetsAnOwner() throws IOException {
        recordSample(true, NodeIds.NONE, 0, 0);
        recordSample(true, NodeIds.NONE, 0, 20_000);

        assertThat(listOngoingKinds()).containsExactly("no_quorum");
    }

    @Test
    void doesNotBlameTheOtherSitesForItsOwnIsolation() throws IOException {
        recordSample(true, 1, 0, 0);
        List<ClusterView.Node> peers = Stream.of("s2n1", "s3n1", "s4n1", "s5n1")
                .map(name -> new ClusterView.Node(NodeIds.parse(name), null))
                .toList();

        timeline.recordSample(new ClusterView(false, peers), List.of(), 1_000);

        assertThat(listOngoingKinds()).containsExactly("no_quorum");
    }

    @Test
    void doesNotTakeTheLeasesThatExpiredDuringItsPauseForATakeover() throws IOException {
        timeline.recordTick(0, 0);
        recordSample(true, 1, 0, 0);

        timeline.recordTick(9_000_000_000L, 9_000);
        recordSample(true, NodeIds.NONE, 0, 9_000);

        assertThat(readIncidents().findValuesAsText("kind")).containsExactly("pause");
    }

    private List<String> listOngoingKinds() throws IOException {
        return readIncidents()
                .valueStream()
                .filter(incident -> incident.get("ongoing").asBoolean())
                .map(incident -> incident.get("kind").asText())
                .toList();
    }

    private IncidentFile restartTimeline(Path directory) throws IOException {
        timeline = new IncidentTimeline(0, (_, site) -> site);
        IncidentFile file = new IncidentFile(new LocalFileSystem(directory), timeline);
        file.loadIncidents();
        return file;
    }

    private void recordSample(boolean hasQuorum, int ownerSite, long inheritedCount, long nowMillis) {
        var statistics = new SagaStatistics(0, 0, 0, 0, 0, inheritedCount, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
        var replica = new ShardStatus(
                7, 0, ownerSite, 1, ownerSite != NodeIds.NONE, 0, false, true, true, 0, 3, 3, statistics);
        timeline.recordSample(new ClusterView(hasQuorum, List.of()), List.of(replica), nowMillis);
    }

    private JsonNode readIncidents() throws IOException {
        return new ObjectMapper().readTree(timeline.formatJson(0)).get("incidents");
    }
}
