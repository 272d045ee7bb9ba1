package io.sagaledger.server.adapter;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.gateway.ClusterView;
import io.sagaledger.model.Settings;
import io.sagaledger.server.access.OperatorTokenExchange;
import io.sagaledger.server.console.LatencyCollector;
import io.sagaledger.server.usage.RequestWindow;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ControlDispatcherTest {
    private static final String EMPTY_FIELD_99 = "9a0600";

    private final List<Object> outputs = new ArrayList<>();
    private final ControlDispatcher dispatcher = new ControlDispatcher(
            new OperatorTokenExchange(0, () -> Settings.EMPTY, List::of, (_, message) -> outputs.add(message)),
            outputs::add,
            new RequestWindow(0),
            new LatencyCollector(0, (_, message) -> outputs.add(message), () -> new ClusterView(true, List.of())),
            null);

    @ParameterizedTest
    @ValueSource(strings = {EMPTY_FIELD_99, "ff"})
    void ignoresAnUnknownTypeAndAMalformedFrame(String frame) {
        dispatcher.onFrame(1, HexFormat.of().parseHex(frame));

        assertThat(outputs).isEmpty();
    }

    @Test
    void ignoresTheLogTimeOfAnotherRecovery() {
        dispatcher.onFrameOfOtherRecovery(1, HexFormat.of().parseHex("1a02" + "0807"));

        assertThat(outputs).isEmpty();
    }

    @Test
    void handlesALogLeadReportThatHasAnUnknownField() {
        dispatcher.onFrame(1, HexFormat.of().parseHex("1a05" + "0807" + EMPTY_FIELD_99));

        assertThat(outputs).containsExactly(7L);
    }
}
