package io.sagaledger.bench.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.sagaledger.bench.cluster.FaultRunner;
import io.sagaledger.bench.cluster.Resumption;
import io.sagaledger.bench.cluster.Takeover;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What happened to the cluster during a run.
 *
 * @param takeover the first of {@code takeovers}
 * @param refusedMsBySite for each site that was cut off: the time until it refused new transfers, or null if it did not
 * @param ownerChangeCount how often a shard's epoch rose; without a fault, these are false failovers or rebalancing
 * @param fencedDecisionCount owner decisions that the cluster rejected for their epoch
 * @param staleVerdictCount verdicts that got 409 {@code stale_epoch}
 */
public record FaultReport(
        List<FaultRunner.InjectedFault> faults,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Takeover takeover,
        List<Takeover> takeovers,
        List<Resumption> resumptions,
        Map<String, @Nullable Long> refusedMsBySite,
        long ownerChangeCount,
        long fencedDecisionCount,
        long staleVerdictCount) {}
