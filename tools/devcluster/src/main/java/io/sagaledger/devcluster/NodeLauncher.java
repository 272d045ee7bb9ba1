package io.sagaledger.devcluster;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/** Starts node processes with the JVM options and the agents that were requested so far. */
final class NodeLauncher {
    private static final String CLOCK_AGENT_JAR = "clock-agent.jar";
    private static final String FAULT_AGENT_JAR = "resource-fault-agent.jar";

    private final Path configFile;
    private final JavaProcesses processes;
    private final List<String> extraJavaOptions = new ArrayList<>();
    private final Map<String, NodeCache> recordedCachesByNode = new HashMap<>();
    private boolean clockOffsetsEnabled;
    private boolean resourceFaultsEnabled;

    NodeLauncher(Path configFile, JavaProcesses processes) {
        this.configFile = configFile;
        this.processes = processes;
    }

    synchronized void addJavaOptions(List<String> javaOptions) {
        extraJavaOptions.addAll(javaOptions);
    }

    synchronized void recordCache(String nodeId, NodeCache cache) {
        recordedCachesByNode.put(nodeId, cache);
    }

    synchronized void enableClockOffsets() throws IOException {
        writeAgentJar(ClockAgent.class, configFile.resolveSibling(CLOCK_AGENT_JAR));
        clockOffsetsEnabled = true;
    }

    synchronized void enableResourceFaults() throws IOException {
        writeAgentJar(ResourceFaultAgent.class, configFile.resolveSibling(FAULT_AGENT_JAR));
        resourceFaultsEnabled = true;
    }

    /** Writes a JAR with {@code agent}, which is not on a node's class path. */
    private static void writeAgentJar(Class<?> agent, Path jarFile) throws IOException {
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().putValue("Premain-Class", agent.getName());
        String classFile = agent.getName().replace('.', '/') + ".class";
        try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(jarFile), manifest);
                InputStream classBytes = Objects.requireNonNull(agent.getResourceAsStream("/" + classFile))) {
            jar.putNextEntry(new JarEntry(classFile));
            classBytes.transferTo(jar);
        }
    }

    void setResourceFault(String nodeId, String fault) throws IOException {
        if (!ResourceFaultAgent.FAULTS.contains(fault)) {
            throw new IllegalArgumentException("fault=%s is not one of %s".formatted(fault, ResourceFaultAgent.FAULTS));
        }
        ResourceFaultAgent.writeFault(getResourceFaultFile(nodeId), fault);
    }

    private Path getResourceFaultFile(String nodeId) {
        return configFile.resolveSibling(nodeId + ".resource-fault");
    }

    void setClockOffset(String nodeId, Duration offset) throws IOException {
        ClockAgent.writeOffset(getClockOffsetFile(nodeId), offset.toMillis());
    }

    /** Starts one of {@code nodeCount} nodes that share this host, and returns its pid. */
    synchronized long startNode(String nodeId, int nodeCount) throws IOException {
        List<String> javaOptions = new ArrayList<>(NodeJvmOptions.createNodeOptions(nodeCount));
        javaOptions.addAll(createCacheOptions(nodeId));
        javaOptions.addAll(extraJavaOptions);
        if (resourceFaultsEnabled) {
            javaOptions.add("-javaagent:%s=%s"
                    .formatted(configFile.resolveSibling(FAULT_AGENT_JAR), getResourceFaultFile(nodeId)));
        }
        if (clockOffsetsEnabled) {
            javaOptions.add("-javaagent:%s=%s"
                    .formatted(configFile.resolveSibling(CLOCK_AGENT_JAR), getClockOffsetFile(nodeId)));
        }
        List<String> arguments = List.of("node", "--config", configFile.toString(), "--id", nodeId);
        return processes
                .startProcess(nodeId, NodeClassPath.findClassPath(), javaOptions, NodeClassPath.MAIN_CLASS, arguments)
                .pid();
    }

    private List<String> createCacheOptions(String nodeId) {
        NodeCache recordedCache = recordedCachesByNode.get(nodeId);
        if (recordedCache != null) {
            return recordedCache.createRecordOptions(configFile.resolveSibling(""));
        }
        NodeCache cache = NodeCache.findCurrent();
        return cache == null ? List.of() : cache.createReplayOptions();
    }

    private Path getClockOffsetFile(String nodeId) {
        return configFile.resolveSibling(nodeId + ".clock-offset");
    }
}
