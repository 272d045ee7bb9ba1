package io.sagaledger.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaSelectorTest {
    private static final int SHARD_COUNT = 6;

    @ParameterizedTest
    @CsvSource({
        "240, 10, a a a a a a",
        "200, 10, a a a a b b",
        "140, 10, a b c a b c",
        "100, 10, a b c a b c",
        "0, 0, a a a a a a"
    })
    void prefersEarlierNodeWhileItsHeapHasCapacity(long heapBytes, long tableBytes, String expectedHosts) {
        ObjectNode description = JsonNodeFactory.instance.objectNode().put("heap_bytes", heapBytes);
        ArrayNode replicas = description.putArray("replicas");
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            replicas.addObject().put("shard", shard).put("table_bytes", tableBytes);
        }
        var selector = new ReplicaSelector();

        List.of("a", "b", "c").forEach(host -> selector.addNode(URI.create("http://" + host), description));

        assertThat(selector.finishSelection().values()).map(URI::getHost).containsExactly(expectedHosts.split(" "));
    }
}
