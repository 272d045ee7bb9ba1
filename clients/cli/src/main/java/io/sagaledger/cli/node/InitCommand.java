package io.sagaledger.cli.node;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code init} command. */
@Command(
        name = "init",
        description = "Create the configuration, certificates and data directories of a new cluster.",
        showDefaultValues = true,
        sortOptions = false)
public final class InitCommand implements Callable<Integer> {
    @Mixin
    private NewClusterOptions cluster = new NewClusterOptions();

    @Option(
            names = "--shards",
            paramLabel = "N",
            description =
                    "Account shards; fixed for the cluster's life. Default: the first multiple of the node count from 60.",
            showDefaultValue = CommandLine.Help.Visibility.NEVER)
    private @Nullable Integer shardCount;

    @Override
    public Integer call() throws IOException, GeneralSecurityException {
        cluster.createCluster(shardCount != null ? shardCount : cluster.selectShardCount(), null);
        return 0;
    }
}
