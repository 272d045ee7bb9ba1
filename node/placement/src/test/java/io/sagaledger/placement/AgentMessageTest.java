package io.sagaledger.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.LogPosition;
import io.sagaledger.replica.Topology;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AgentMessageTest {
    @Test
    void encodesPinnedBytes() {
        Map<AgentMessage, String> hexByMessage = Map.of(
                new AgentMessage.Gossip(new MapRevision(7, 3), List.of(0, 5), List.of()), "010703020005",
                new AgentMessage.Gossip(
                                new MapRevision(7, 3),
                                List.of(0, 5),
                                List.of(new AgentMessage.RetainedLog(9, new LogPosition(4, 2, 6)))),
                        "0107030200050109040206",
                new AgentMessage.FootprintQuery(9), "0309",
                new AgentMessage.FootprintReply(9, new Footprint(1, 2)), "04090102");

        hexByMessage.forEach((message, hex) -> {
            assertThat(HexFormat.of().formatHex(message.encodeFrame())).isEqualTo(hex);
            assertThat(AgentMessage.decodeFrame(HexFormat.of().parseHex(hex))).isEqualTo(message);
        });
        ClusterMap map = ClusterMap.createInitial(Topology.createUniform(5, 1, 1), 1);
        assertThat(new AgentMessage.NewerMap(map).encodeFrame()).startsWith(2);
    }
}
