package io.sagaledger.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(30)
class EventReaderTest {
    enum Fault {
        SILENT_CONNECTION,
        CLOSED_CONNECTION,
        NOT_READY,
        ERROR_LINE
    }

    @ParameterizedTest
    @EnumSource
    void resumesFromTheLastCursorWithoutADuplicate(Fault fault) throws Exception {
        String firstStream =
                """
                {"transfer":{"key":"a"}}
                {"cursor":"after-a"}
                {"transfer":{"key":"b"}}
                """ + (fault == Fault.ERROR_LINE ? "{\"error\":{\"status\":503,\"code\":\"no_quorum\"}}\n" : "");
        String resumedStream = "{\"transfer\":{\"key\":\"b\"}}\n{\"cursor\":\"after-b\"}\n";
        MockNode.Handler handler = request -> new MockNode.Response(
                200, "cursor=after-a".equals(request.url().getQuery()) ? resumedStream : firstStream);
        try (var first = new MockNode(handler);
                var firewall = new Firewall(first.getPort());
                var second = new MockNode(handler);
                var client =
                        new SagaledgerClient(new ClientConfig(List.of(firewall.getUrl(), second.getUrl()), "token"));
                var reader = client.openEventReader(null)) {
            assertThat(reader.readPage().transfers()).extracting(Transfer::key).containsExactly("a");

            switch (fault) {
                case SILENT_CONNECTION -> firewall.dropOpenConnections();
                case CLOSED_CONNECTION -> firewall.closeConnections();
                case NOT_READY -> first.setReady(false);
                case ERROR_LINE -> {}
            }

            EventPage page = reader.readPage();
            assertThat(page.transfers()).extracting(Transfer::key).containsExactly("b");
            assertThat(page.cursor()).isEqualTo("after-b");
        }
    }

    @ParameterizedTest
    @CsvSource({"410, cursor_expired, 3600", "503, no_quorum, 2"})
    void reportsAFinalRefusalOrTheEndOfTheRetryTimeout(int status, String code, int retrySeconds) throws Exception {
        try (var node = new MockNode(request -> new MockNode.Response(status, "{\"code\":\"" + code + "\"}"));
                var client = new SagaledgerClient(new ClientConfig(List.of(node.getUrl()), "token")
                        .withRetryTimeout(Duration.ofSeconds(retrySeconds)));
                var reader = client.openEventReader("old")) {
            assertThatThrownBy(reader::readPage).hasMessageStartingWith(code);
        }
    }

    @Test
    void resumesItsPartitionAtTheCursorInsteadOfTheStartTime() throws Exception {
        var selection = EventSelection.ALL
                .withFrom(Instant.parse("2027-01-31T00:00:00Z"))
                .withPartition(1, 4);
        try (var node = new MockNode(request -> new MockNode.Response(
                        200,
                        "{\"cursor\":\"%s\"}\n{\"error\":{\"status\":503,\"code\":\"no_quorum\"}}\n"
                                .formatted(request.url().getQuery())));
                var client = node.createClient();
                var reader = client.openEventReader(null, selection)) {
            String firstQuery = reader.readPage().cursor();

            assertThat(firstQuery).isEqualTo("partition=1&partition_count=4&from=2027-01-31T00:00:00Z");
            assertThat(reader.readPage().cursor()).isEqualTo("partition=1&partition_count=4&cursor=" + firstQuery);
        }
    }

    @Test
    void endsWhenItsClientIsClosed() throws Exception {
        try (var node = new MockNode(request -> new MockNode.Response(200, "{\"cursor\":\"start\"}\n"))) {
            var client = node.createClient();
            EventReader reader = client.openEventReader("now");
            assertThat(reader.readPage()).isEqualTo(new EventPage(List.of(), "start"));

            client.close();

            assertThatIllegalStateException().isThrownBy(reader::readPage);
        }
    }
}
