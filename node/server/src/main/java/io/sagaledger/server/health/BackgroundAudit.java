package io.sagaledger.server.health;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.server.dispatch.RequestDispatcher;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks periodically that money is conserved. Only the owner of the control shard runs it, so its cost is per cluster. */
public final class BackgroundAudit {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundAudit.class);

    private final int controlShard;
    private final HealthMonitor health;
    private final RequestDispatcher requests;
    private final LongAdder auditCount = new LongAdder();
    private final LongAdder mismatchCount = new LongAdder();

    public BackgroundAudit(int controlShard, HealthMonitor health, RequestDispatcher requests) {
        this.controlShard = controlShard;
        this.health = health;
        this.requests = requests;
    }

    public void startAudit() {
        if (ownsControlShard()) {
            var _ = requests.executeRequest(new GetAudit(false)).thenAccept(this::checkResponse);
        }
    }

    public long getAuditCount() {
        return auditCount.sum();
    }

    public long getMismatchCount() {
        return mismatchCount.sum();
    }

    public boolean ownsControlShard() {
        return health.getReplicaStatuses().stream()
                .anyMatch(status ->
                        status.shard() == controlShard && status.ownerSite() == NodeIds.getSite(status.node()));
    }

    void checkResponse(Response response) {
        if (response instanceof Response.Audit audit) {
            audit.currencies().forEach(this::checkTotals);
            auditCount.increment();
        } else {
            LOG.warn("The background audit did not finish: {}", response);
        }
    }

    private void checkTotals(String currency, Response.Audit.Totals totals) {
        if (totals.balances() + totals.openHolds() != totals.issued()) {
            mismatchCount.increment();
            LOG.error("Audit mismatch in currency={}: {}", currency, totals);
        }
    }
}
