package io.sagaledger.simulator.history;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.ExposureTable;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settlement;
import io.sagaledger.model.operation.cap.BookSettlement;
import io.sagaledger.model.operation.cap.GetExposures;
import io.sagaledger.model.operation.cap.ListSettlements;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.runtime.Invariant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Reads the caps of an idle cluster, and checks that exactly their headroom can be paid out. That fails if any allowance was ever lost or
 * duplicated, and holds after a forced recovery too.
 */
final class CapProbe {
    private final RecordingClient client;
    private final SimulatedNode node;
    private final Map<String, ExposureTable.Exposure> exposuresByName = new TreeMap<>();
    private final Map<String, List<Settlement>> settlementsByName = new TreeMap<>();

    CapProbe(RecordingClient client, SimulatedNode node) {
        this.client = client;
        this.node = node;
        for (ExposureTable.Exposure exposure : client.executeRequest(
                        node, new GetExposures(null), Response.Exposures.class)
                .listExposures()) {
            if (exposure.capAmount() != null) {
                String name = exposure.participant();
                exposuresByName.put(name, exposure);
                settlementsByName.put(
                        name,
                        client.executeRequest(
                                        node,
                                        new ListSettlements(name, ListSettlements.MAX_PAGE_SIZE, 0),
                                        Response.SettlementPage.class)
                                .settlements());
            }
        }
    }

    ExposureTable.Exposure getExposure(String name) {
        return Objects.requireNonNull(exposuresByName.get(name), () -> "participant=" + name + " has lost its cap");
    }

    List<Settlement> getSettlements(String name) {
        return settlementsByName.getOrDefault(name, List.of());
    }

    /** Pays the headroom in again afterwards. {@code keyPrefix} must be new. */
    void checkHeadrooms(String keyPrefix) {
        for (ExposureTable.Exposure exposure : exposuresByName.values()) {
            long headroom =
                    Math.max(0, Objects.requireNonNull(exposure.getHeadroom()).longValueExact());
            checkSettlement(exposure, keyPrefix + "-excess", -(headroom + 1), false);
            if (headroom > 0) {
                checkSettlement(exposure, keyPrefix + "-payout", -headroom, true);
                checkSettlement(exposure, keyPrefix + "-pay-in", headroom, true);
            }
        }
    }

    private void checkSettlement(ExposureTable.Exposure exposure, String key, long amount, boolean expectsBooking) {
        Response response = client.executeRequest(
                node,
                new BookSettlement(exposure.participant(), key, exposure.currency(), Settlement.NO_WINDOW, amount),
                Response.class);
        Invariant.NET_DEBIT_CAP.checkCondition(
                expectsBooking
                        ? response instanceof Response.BookedSettlement
                        : response instanceof Response.Problem problem
                                && problem.code() == ErrorCode.NET_DEBIT_CAP_EXCEEDED,
                "a settlement of amount=%s at %s got %s",
                amount,
                exposure,
                response);
    }
}
