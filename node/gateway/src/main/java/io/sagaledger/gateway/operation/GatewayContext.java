package io.sagaledger.gateway.operation;

import io.sagaledger.gateway.Backend;
import io.sagaledger.gateway.GatewayConfig;
import java.util.function.IntSupplier;

/** The state that all event loops of a gateway share. */
public record GatewayContext(
        GatewayConfig config,
        Backend backend,
        SettingsCache settings,
        ParticipantQueues queues,
        GatewayMetrics metrics,
        UpdateWindow settingsWindow) {
    public static GatewayContext create(GatewayConfig config, Backend backend, IntSupplier connectionCount) {
        ParticipantQueues queues = new ParticipantQueues(config.limits(), backend::getNanoTime);
        GatewayMetrics metrics =
                new GatewayMetrics(connectionCount, queues::getOutstandingCount, config.memoryBudget());
        return new GatewayContext(
                config, backend, new SettingsCache(backend), queues, metrics, UpdateWindow.createForSettings());
    }
}
