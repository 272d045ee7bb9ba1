package io.sagaledger.server.health;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.server.dispatch.RequestDispatcher;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks periodically that money is conserved. An audit reads the replicas of one site, so each site's node with the control shard runs one. */
public final class BackgroundAudit {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundAudit.class);

    private final int controlShard;
    private final HealthMonitor health;
    private final RequestDispatcher requests;
    private final LongAdder auditCount = new LongAdder();
    private final LongAdder mismatchCount = new LongAdder();
    private volatile int mismatchedCurrencyCount;

    public BackgroundAudit(int controlShard, HealthMonitor health, RequestDispatcher requests) {
        this.controlShard = controlShard;
        this.health = health;
        this.requests = requests;
    }

    public void startAudit() {
        // A node whose replica has moved away continues until its mismatch ends, so that its metric stays current.
        if (mismatchedCurrencyCount > 0
                || health.getReplicaStatuses().stream()
                        .anyMatch(status -> status.shard() == controlShard && status.serving())) {
            var _ = requests.executeRequest(new GetAudit(false)).thenAccept(this::checkResponse);
        }
    }

    public long getAuditCount() {
        return auditCount.sum();
    }

    public long getMismatchCount() {
        return mismatchCount.sum();
    }

    /** Returns the result of the latest finished audit. */
    public int getMismatchedCurrencyCount() {
        return mismatchedCurrencyCount;
    }

    public boolean ownsControlShard() {
        return health.getReplicaStatuses().stream()
                .anyMatch(status ->
                        status.shard() == controlShard && status.ownerSite() == NodeIds.getSite(status.node()));
    }

    void checkResponse(Response response) {
        if (!(response instanceof Response.Audit audit)) {
            LOG.warn("The background audit did not finish: {}", response);
            return;
        }
        Map<String, Response.Audit.Totals> mismatches = new TreeMap<>(audit.currencies());
        mismatches.values().removeIf(totals -> totals.balances() + totals.openHolds() == totals.issued());
        mismatches.forEach((currency, totals) -> LOG.error("Audit mismatch in currency={}: {}", currency, totals));
        if (mismatches.isEmpty() && mismatchedCurrencyCount > 0) {
            LOG.info("The audit passes again");
        }
        mismatchedCurrencyCount = mismatches.size();
        mismatchCount.add(mismatches.size());
        auditCount.increment();
    }
}
