package io.sagaledger.devcluster;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Starts node processes with the JVM options and the clock agent that were requested so far. */
final class NodeLauncher {
    private static final String CLOCK_AGENT_JAR = "clock-agent.jar";

    private final Path configFile;
    private final JavaProcesses processes;
    private final List<String> extraJavaOptions = new ArrayList<>();
    private boolean clockOffsetsEnabled;

    NodeLauncher(Path configFile, JavaProcesses processes) {
        this.configFile = configFile;
        this.processes = processes;
    }

    synchronized void addJavaOptions(List<String> javaOptions) {
        extraJavaOptions.addAll(javaOptions);
    }

    synchronized void enableClockOffsets() throws IOException {
        ClockAgent.writeJar(configFile.resolveSibling(CLOCK_AGENT_JAR));
        clockOffsetsEnabled = true;
    }

    void setClockOffset(String nodeId, Duration offset) throws IOException {
        ClockAgent.writeOffset(getClockOffsetFile(nodeId), offset.toMillis());
    }

    /** Starts one of {@code nodeCount} nodes that share this host, and returns its pid. */
    synchronized long startNode(String nodeId, int nodeCount) throws IOException {
        List<String> javaOptions = new ArrayList<>(NodeJvmOptions.createNodeOptions(nodeCount));
        javaOptions.addAll(extraJavaOptions);
        if (clockOffsetsEnabled) {
            javaOptions.add("-javaagent:%s=%s"
                    .formatted(configFile.resolveSibling(CLOCK_AGENT_JAR), getClockOffsetFile(nodeId)));
        }
        List<String> arguments = List.of("node", "--config", configFile.toString(), "--id", nodeId);
        return processes
                .startProcess(nodeId, NodeClassPath.findClassPath(), javaOptions, NodeClassPath.MAIN_CLASS, arguments)
                .pid();
    }

    private Path getClockOffsetFile(String nodeId) {
        return configFile.resolveSibling(nodeId + ".clock-offset");
    }
}
