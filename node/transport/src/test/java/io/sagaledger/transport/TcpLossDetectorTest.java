package io.sagaledger.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TcpLossDetectorTest {
    private final List<String> algorithms = new ArrayList<>();
    private TcpLossDetector.Counters counters = new TcpLossDetector.Counters(0, 0);
    private final TcpLossDetector detector = new TcpLossDetector(() -> counters, algorithms::add);

    @Test
    void ignoresAProbeAndKeepsCubicWhileDatagramsPass() {
        assertThat(detectLoss(1, 0, true)).isFalse();
        assertThat(detectLoss(2, 70, true)).isTrue();
        assertThat(algorithms).isEmpty();
    }

    @Test
    void keepsDetectingLossWithBbrAndReturnsToCubicWithTheDatagrams() {
        assertThat(detectLoss(1, 70, false)).isTrue();
        assertThat(detectLoss(1, 70, false)).isFalse();
        assertThat(detectLoss(2, 70, false)).isTrue();
        assertThat(algorithms).containsExactly("bbr");

        assertThat(detectLoss(2, 70, true)).isFalse();

        assertThat(algorithms).containsExactly("bbr", "cubic");
    }

    private boolean detectLoss(long retransmissionCount, long slowStartThreshold, boolean hasDatagramPath) {
        counters = new TcpLossDetector.Counters(retransmissionCount, slowStartThreshold);
        return detector.detectNewLoss(hasDatagramPath);
    }
}
