package io.sagaledger.devcluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The nodes' ahead-of-time cache (journal/aot-cache.md).
 *
 * @param file the JVM's archive of a training run's classes and method profiles. The list of initialized classes is beside it.
 * @param compressedOops false for a heap of about 32 GB or more, which needs an archive of its own
 */
public record NodeCache(Path file, boolean compressedOops) {
    /** Set by bin/sagaledger, which derives the file's name from the JDK and the jars. */
    private static final String FILE_PROPERTY = "sagaledger.nodeCache";

    /** Omits the classes that the JVM generates, which cannot be loaded by name. */
    private static final Pattern INITIALIZED_CLASS =
            Pattern.compile("Initializing '(?!jdk/proxy|.*\\$Species_)([\\w/$]+)'.* by thread \"(?!shutdown\")");

    /** Returns the cache, which may not exist yet, or null if this process's nodes use none. */
    public static @Nullable NodeCache findCurrent() {
        String path = System.getProperty(FILE_PROPERTY);
        return path == null ? null : new NodeCache(Path.of(path), true);
    }

    /** Only {@code bin/sagaledger node} uses this variant, because the heaps of a local cluster are smaller. */
    public NodeCache getLargeHeapVariant() {
        return new NodeCache(Path.of(file + ".large"), false);
    }

    public boolean exists() {
        return Files.exists(file) && Files.exists(getClassListFile());
    }

    /** Stops {@code node}, which {@link LocalCluster#recordCache} selected, and replaces this cache with its recording. */
    public void saveRecording(LocalCluster cluster, String nodeId) throws IOException, InterruptedException {
        long pid = cluster.resolveTargets(List.of(nodeId)).getFirst().pid();
        cluster.getFaults().injectFault("stop", List.of(nodeId));
        Path recordedFile = cluster.getDirectory().resolve(file.getFileName());
        if (!Files.exists(recordedFile)) {
            throw new IOException("node=%s wrote no cache. Its log:%n%s"
                    .formatted(nodeId, Files.readString(cluster.getLogFile(nodeId))));
        }
        List<String> logLines = Files.readAllLines(getClassLogFile(cluster.getDirectory(), Long.toString(pid)));
        Path classList = Files.write(recordedFile.resolveSibling("recorded.classes"), parseClassNames(logLines));
        replaceFile(classList, getClassListFile());
        replaceFile(recordedFile, file);
    }

    List<String> createReplayOptions() {
        if (!exists()) {
            return List.of();
        }
        var options = new ArrayList<>(NodeJvmOptions.readOptions("node-cache"));
        options.add("-XX:AOTCache=" + file);
        options.add("-Dsagaledger.preloadedClasses=" + getClassListFile());
        return options;
    }

    /** The recording needs the optimizing compiler, even on a small host. */
    List<String> createRecordOptions(Path directory) {
        return List.of(
                "-XX:AOTCacheOutput=" + directory.resolve(file.getFileName()),
                compressedOops ? "-XX:+UseCompressedOops" : "-XX:-UseCompressedOops",
                "-XX:TieredStopAtLevel=4",
                // The process that assembles the cache inherits this option, and has another pid.
                "-Xlog:class+init=info:file=\"%s\":none:filecount=0".formatted(getClassLogFile(directory, "%p")));
    }

    static List<String> parseClassNames(List<String> logLines) {
        return logLines.stream()
                .map(INITIALIZED_CLASS::matcher)
                .filter(Matcher::find)
                .map(matcher -> matcher.group(1).replace('/', '.'))
                .toList();
    }

    private Path getClassListFile() {
        return Path.of(file + ".classes");
    }

    private static Path getClassLogFile(Path directory, String pid) {
        return directory.resolve("class-init-" + pid + ".log");
    }

    /** The rename hides a partial file from starting nodes, and leaves running ones their mapped copy. */
    private static void replaceFile(Path source, Path target) throws IOException {
        Path partialFile = Path.of(target + "." + ProcessHandle.current().pid());
        try {
            Files.copy(source, partialFile);
            Files.move(partialFile, target, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(partialFile);
        }
    }
}
