package io.sagaledger.server.metrics;

import io.prometheus.metrics.model.snapshots.Labels;
import io.sagaledger.model.ExposureTable;
import io.sagaledger.model.NetDebitCap;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.cap.GetExposures;
import io.sagaledger.server.dispatch.RequestDispatcher;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The metrics of the net debit caps, from a periodic read at a cut. Any thread may collect them. */
public final class CapMetrics {
    public static final Duration TICK_INTERVAL = Duration.ofSeconds(1);
    private static final int TICKS_PER_READ = 15;

    private final RequestDispatcher requests;
    private Map<Long, NetDebitCap> lastReadCaps = Map.of();
    private int ticksSinceRead;
    private volatile List<ExposureTable.Exposure> cappedExposures = List.of();

    public CapMetrics(MetricRegistry registry, RequestDispatcher requests) {
        this.requests = requests;
        registry.addLabelledGauge(
                "net_debit_cap",
                "A participant's cap, in minor units",
                () -> collectValues(ExposureTable.Exposure::capAmount));
        registry.addLabelledGauge(
                "net_debit_headroom",
                "The cap less the exposure, in minor units",
                () -> collectValues(ExposureTable.Exposure::getHeadroom));
    }

    /** Runs at each tick on one thread, and reads sooner after a change of a cap. Only the owner of the control shard reads, so each cap has one series. */
    public void pollExposures(boolean ownsControlShard) {
        Map<Long, NetDebitCap> caps = ownsControlShard ? requests.getSettings().caps() : Map.of();
        if (caps.isEmpty()) {
            lastReadCaps = caps;
            cappedExposures = List.of();
            return;
        }
        if (++ticksSinceRead < TICKS_PER_READ && caps.equals(lastReadCaps)) {
            return;
        }
        ticksSinceRead = 0;
        lastReadCaps = caps;
        var _ = requests.executeRequest(new GetExposures(null))
                .thenAccept(response -> cappedExposures = response instanceof Response.Exposures result
                        ? result.listExposures().stream()
                                .filter(exposure -> exposure.capAmount() != null)
                                .toList()
                        : List.of());
    }

    private Map<Labels, Number> collectValues(Function<ExposureTable.Exposure, @Nullable Number> getter) {
        return cappedExposures.stream()
                .collect(Collectors.toMap(
                        exposure -> Labels.of("participant", exposure.participant(), "currency", exposure.currency()),
                        exposure -> Objects.requireNonNull(getter.apply(exposure))));
    }
}
