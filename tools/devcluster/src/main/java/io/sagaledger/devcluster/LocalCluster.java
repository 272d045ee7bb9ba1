package io.sagaledger.devcluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.sagaledger.client.admin.AdminRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A five-site cluster on this host: one JVM per node and a link proxy. A target is a site ({@code s2}) or a node ({@code s2n1}). */
public final class LocalCluster implements AutoCloseable {
    static final String PROXY_NAME = "link-proxy";

    private final Path directory;
    private ClusterOptions options;
    private final JavaProcesses processes;
    private final NodeLauncher launcher;
    private boolean closed;

    private LocalCluster(Path directory, ClusterOptions options) throws IOException {
        this.directory = directory.toRealPath();
        this.options = options;
        this.processes = new JavaProcesses(this.directory);
        this.launcher = new NodeLauncher(getConfigFile(), processes);
    }

    public static boolean existsIn(Path directory) {
        return ClusterOptions.existsIn(directory);
    }

    /** Initializes a cluster in {@code directory} without starting it. */
    public static LocalCluster create(Path directory, ClusterOptions options) throws IOException, InterruptedException {
        LocalCluster cluster = new LocalCluster(Files.createDirectories(directory), options.assignPorts());
        cluster.initializeNodes(List.of("init", "--shards=" + options.shardCount()));
        return cluster;
    }

    /** Restores a backup with {@code options.shardCount()} shards into {@code directory}, without starting the cluster. */
    public static LocalCluster createFromBackup(Path directory, ClusterOptions options, Path backupDirectory)
            throws IOException, InterruptedException {
        return createFromBackup(directory, options, List.of("--backup=" + backupDirectory.toAbsolutePath()));
    }

    /** Restores the backup that {@code sourceOptions} of the {@code restore} command select. */
    public static LocalCluster createFromBackup(Path directory, ClusterOptions options, List<String> sourceOptions)
            throws IOException, InterruptedException {
        LocalCluster cluster = new LocalCluster(Files.createDirectories(directory), options.assignPorts());
        cluster.initializeNodes(Stream.concat(Stream.of("restore", "--rehearsal"), sourceOptions.stream())
                .toList());
        return cluster;
    }

    /** Opens a cluster that this process does not own, so the processes that it starts outlive this one. */
    public static LocalCluster open(Path directory) throws IOException {
        return new LocalCluster(directory, ClusterOptions.readFrom(directory)).enableDetaching();
    }

    /** Starts a cluster in a temporary directory. {@link #close()} or the exit of this JVM removes it. */
    public static LocalCluster startTemporary(ClusterOptions options) throws IOException, InterruptedException {
        LocalCluster cluster = createTemporary(options);
        cluster.startNodes();
        return cluster;
    }

    /** Like {@link #startTemporary}, without starting the cluster. */
    public static LocalCluster createTemporary(ClusterOptions options) throws IOException, InterruptedException {
        LocalCluster cluster = create(Files.createTempDirectory("sagaledger-"), options);
        Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
        return cluster;
    }

    /** Connects the nodes of each site directly. Afterwards a partition can cut only the links between sites. */
    public void bypassProxyWithinSites() throws IOException {
        Files.writeString(getConfigFile(), "peer_proxy_within_site: false\n", StandardOpenOption.APPEND);
    }

    /** Makes archived history leave the nodes that start later after {@code seconds}. The configuration must have no {@code tuning}. */
    public void setLocalHistorySeconds(int seconds) throws IOException {
        Files.writeString(getConfigFile(), "tuning:\n  local_history_s: " + seconds + "\n", StandardOpenOption.APPEND);
    }

    /** Overrides JVM options of the nodes that this object starts from now on. */
    public void addNodeJavaOptions(List<String> javaOptions) {
        launcher.addJavaOptions(javaOptions);
    }

    /** Makes the node, from its next start, record what {@link NodeCache#saveRecording} needs. */
    public void recordCache(String nodeId, NodeCache cache) {
        launcher.recordCache(nodeId, cache);
    }

    /** Gives the nodes that this object starts a fixed, pre-touched heap, if the host has memory for it. */
    public void reserveNodeHeap(long mebibytes) throws IOException {
        if (mebibytes <= NodeJvmOptions.computeMaxHeapMebibytes(getNodes().size())) {
            addNodeJavaOptions(List.of(
                    "-Xms" + mebibytes + "m",
                    "-Xmx" + mebibytes + "m",
                    "-Xmn" + mebibytes / 5 + "m",
                    "-XX:+AlwaysPreTouch"));
        }
    }

    /** Makes the nodes that this object starts from now on follow {@link #setClockOffset}. */
    public void enableClockOffsets() throws IOException {
        launcher.enableClockOffsets();
    }

    /** Makes the nodes that this object starts from now on follow {@link #setResourceFault}. */
    public void enableResourceFaults() throws IOException {
        launcher.enableResourceFaults();
    }

    /** Gives the targets the fault {@code hang-workers}, {@code hang-disk}, {@code hang-log}, {@code fill-disk} or {@code none}. */
    public void setResourceFault(List<String> targets, String fault) throws IOException {
        for (ClusterFile.Node node : resolveTargets(targets)) {
            launcher.setResourceFault(node.id(), fault);
        }
    }

    /** Sets the difference between the targets' wall clocks and the host's. */
    public void setClockOffset(List<String> targets, Duration offset) throws IOException {
        for (ClusterFile.Node node : resolveTargets(targets)) {
            launcher.setClockOffset(node.id(), offset);
        }
    }

    private void initializeNodes(List<String> command) throws IOException, InterruptedException {
        List<String> arguments = new ArrayList<>(command);
        arguments.addAll(List.of(
                "--directory=" + directory,
                "--nodes-per-site=" + options.nodesPerSite(),
                "--base-port=" + options.basePort(),
                "--link-proxy-base-port=" + options.getProxyPort()));
        if (options.tls()) {
            arguments.add("--tls");
        }
        runCommand(arguments);
        options.writeTo(directory);
    }

    /** Runs a {@code sagaledger} command to its end, and throws its output if it fails. */
    public void runCommand(List<String> arguments) throws IOException, InterruptedException {
        String name = arguments.getFirst();
        // A restore can replay logs, which needs the optimizing compiler.
        List<String> javaOptions = name.equals("restore") ? List.of() : List.of("-XX:TieredStopAtLevel=1");
        if (processes
                        .startProcess(name, javaOptions, JavaProcesses.CLI_MAIN_CLASS, arguments)
                        .waitFor()
                != 0) {
            throw new IOException("%s failed: %s"
                    .formatted(name, Files.readString(getLogFile(name)).strip()));
        }
    }

    /** Makes the processes that start from now on outlive the caller's terminal and process group. Returns this cluster. */
    public LocalCluster enableDetaching() {
        processes.enableDetaching();
        return this;
    }

    public ClusterFaults getFaults() {
        return new ClusterFaults(this);
    }

    public Path getDirectory() {
        return directory;
    }

    public ClusterOptions getOptions() {
        return options;
    }

    /** Changes the network profile for the next {@link #startNodes()}. The other options are fixed at creation. */
    public void changeOptions(ClusterOptions requested) throws IOException, InterruptedException {
        var changed = new ClusterOptions(
                options.nodesPerSite(), options.shardCount(), requested.network(), options.basePort(), options.tls());
        if (!changed.equals(requested.basePort() == 0 ? requested.withBasePort(options.basePort()) : requested)) {
            throw new IllegalArgumentException(
                    "directory=%s has a cluster with %s; only its network can change".formatted(directory, options));
        }
        if (!changed.equals(options)) {
            stopProxy();
            options = changed;
            options.writeTo(directory);
        }
    }

    public Path getConfigFile() {
        return directory.resolve("sagaledger.yaml");
    }

    public Path getLogFile(String nodeId) {
        return processes.getLogFile(nodeId);
    }

    /** Writes into {@code target} instead of replacing it, so that a link, a pipe and a file's permissions remain. */
    public void copyLog(String nodeId, Path target) throws IOException {
        try (var output = Files.newOutputStream(target)) {
            Files.copy(getLogFile(nodeId), output);
        }
    }

    public ClusterFile readClusterFile() throws IOException {
        return ClusterFile.readFrom(directory);
    }

    public List<ClusterFile.Node> getNodes() throws IOException {
        return readClusterFile().getNodes();
    }

    public boolean isRunning(ClusterFile.Node node) {
        return processes.findProcess(node.id(), node.pid()) != null;
    }

    /** Starts whatever is not running, resumes paused nodes, heals the network, and waits until every node serves. */
    public void startNodes() throws IOException, InterruptedException {
        startNodes(getNodes().stream().map(ClusterFile.Node::id).toList());
    }

    /** Like {@link #startNodes()}, but leaves the nodes outside {@code targets} as they are. */
    public void startNodes(List<String> targets) throws IOException, InterruptedException {
        ClusterFile file = readClusterFile();
        // Without the port checks, the readiness checks could succeed against another cluster.
        for (ClusterFile.Node node : file.getNodes()) {
            if (!isRunning(node)) {
                PortRanges.checkFree(node.url().getPort());
            }
        }
        if (processes.findProcess(PROXY_NAME, file.getLinkProxyPid()) == null) {
            PortRanges.checkFree(options.getProxyPort());
            file.saveLinkProxyPid(processes
                    .startProcess(
                            PROXY_NAME,
                            List.of("-Xmx512m", "-Xmn128m", "-XX:MaxDirectMemorySize=8g", "-XX:+UseSerialGC"),
                            LinkProxy.class.getName(),
                            List.of(directory.toString()))
                    .pid());
        }
        getFaults().setCutLinks(Set.of());
        getFaults().throttleNodes(targets, 0);
        getFaults().resumeNodes(targets);
        launchStoppedNodes(targets);
        waitUntilReady(targets);
    }

    public void waitUntilReady(List<String> targets) throws IOException, InterruptedException {
        for (ClusterFile.Node node : resolveTargets(targets)) {
            createPoller()
                    .repeatUntilSuccess(
                            node.id(),
                            node.pid(),
                            node.url(),
                            new AdminRequest("GET", "/readyz?caught_up=true", StartupPoller.REQUEST_TIMEOUT));
        }
    }

    void deleteWitnessFiles(List<ClusterFile.Node> nodes) throws IOException {
        JsonNode config = new YAMLMapper().readTree(getConfigFile().toFile());
        Path witnessDirectory =
                directory.resolve(config.path("witness_directory").asText("/dev/shm"));
        for (ClusterFile.Node node : nodes) {
            Files.deleteIfExists(witnessDirectory.resolve("sagaledger-%s-%s.witness"
                    .formatted(config.path("cluster_id").asText(), node.id())));
        }
    }

    /** Stops every process, and keeps the data and the port range. */
    public synchronized void stopProcesses() throws IOException, InterruptedException {
        PortRanges.retainRange(options.getProxyPort(), directory);
        killProcesses();
    }

    private void killProcesses() throws IOException, InterruptedException {
        JavaProcesses.killProcesses(readClusterFile().getAllNodes().stream()
                .flatMap(node -> Stream.ofNullable(processes.findProcess(node.id(), node.pid())))
                .toList());
        stopProxy();
    }

    private void stopProxy() throws IOException, InterruptedException {
        JavaProcesses.killProcesses(Stream.ofNullable(
                        processes.findProcess(PROXY_NAME, readClusterFile().getLinkProxyPid()))
                .toList());
    }

    /** Stops every process and deletes the cluster's files. */
    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        try {
            killProcesses();
            deleteWitnessFiles(readClusterFile().getAllNodes());
            FileTrees.deleteTree(directory);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns the processes of the targets that run. */
    public List<ProcessHandle> findProcesses(List<String> targets) throws IOException {
        return resolveTargets(targets).stream()
                .flatMap(node -> Stream.ofNullable(processes.findProcess(node.id(), node.pid())))
                .toList();
    }

    synchronized void launchStoppedNodes(List<String> targets) throws IOException {
        ClusterFile file = readClusterFile();
        for (ClusterFile.Node node : resolveTargets(targets)) {
            if (!isRunning(node)) {
                file.saveNodePid(
                        node.id(), launcher.startNode(node.id(), file.getNodes().size()));
            }
        }
    }

    public List<ClusterFile.Node> resolveTargets(List<String> targets) throws IOException {
        List<ClusterFile.Node> nodes = getNodes();
        Set<String> validTargets = nodes.stream()
                .flatMap(node -> Stream.of(node.site(), node.id()))
                .collect(Collectors.toCollection(TreeSet::new));
        if (targets.isEmpty() || !validTargets.containsAll(targets)) {
            throw new IllegalArgumentException("targets=%s must be one or more of %s".formatted(targets, validTargets));
        }
        return nodes.stream()
                .filter(node -> targets.contains(node.id()) || targets.contains(node.site()))
                .toList();
    }

    StartupPoller createPoller() throws IOException {
        return new StartupPoller(processes, readClusterFile().createClientConfig());
    }
}
