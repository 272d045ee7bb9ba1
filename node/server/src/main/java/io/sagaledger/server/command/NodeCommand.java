package io.sagaledger.server.command;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.server.NodeProcess;
import io.sagaledger.server.config.ConfigLoader;
import io.sagaledger.server.log.LogFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code node} command. */
@Command(name = "node", description = "Run a node in the foreground. SIGTERM stops it gracefully.")
public final class NodeCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The cluster's sagaledger.yaml.")
    private Path configFile;

    @Option(names = "--id", required = true, paramLabel = "NODE", description = "The node to run, such as s1n1.")
    private String nodeName;

    @Option(names = "--data-directory", paramLabel = "D", description = "Overrides the configured data_directory.")
    private @Nullable Path dataDirectory;

    @Option(
            names = "--log-format",
            paramLabel = "FORMAT",
            defaultValue = "${env:SAGALEDGER_LOG_FORMAT:-text}",
            description = "text or json. Default: $SAGALEDGER_LOG_FORMAT, or text.")
    private LogFormat logFormat = LogFormat.TEXT;

    @Override
    public Integer call() throws IOException, InterruptedException {
        logFormat.selectProvider();
        new NodeProcess(logFormat).runNode(ConfigLoader.loadConfig(configFile, NodeIds.parse(nodeName), dataDirectory));
        return 0;
    }
}
