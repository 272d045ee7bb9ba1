package io.sagaledger.cli.api;

import io.sagaledger.client.ClusterStatus;
import io.sagaledger.client.SagaledgerClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code status} command. */
@Command(name = "status", description = "Show sites and shard owners. Exits with 3 if the cluster is degraded.")
public final class StatusCommand implements Callable<Integer> {
    @Mixin
    private ApiInvocation api = new ApiInvocation();

    @Option(names = "--shards", description = "List the shards instead of the sites.")
    private boolean listShards;

    @Override
    public Integer call() throws IOException {
        return api.runOperation(
                SagaledgerClient::getStatus,
                listShards ? ResultTables::formatShards : ResultTables::formatSites,
                StatusCommand::isHealthy);
    }

    private static boolean isHealthy(ClusterStatus status) {
        return status.hasQuorum()
                && status.nodes().stream().allMatch(ClusterStatus.Node::reachable)
                && status.shards().stream().allMatch(shard -> shard.owner() != null && !shard.recovering());
    }
}
