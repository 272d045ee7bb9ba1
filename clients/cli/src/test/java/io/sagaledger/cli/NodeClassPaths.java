package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarFile;

/** Checks the class path of a running node process. */
final class NodeClassPaths {
    private static final List<Class<?>> NODE_CLASSES = List.of(
            io.sagaledger.server.NodeProcess.class, io.sagaledger.gateway.Gateway.class, org.slf4j.Logger.class);
    private static final List<Class<?>> TOOL_CLASSES = List.of(
            Main.class,
            io.sagaledger.approval.ApprovalEndpointCommand.class,
            io.sagaledger.bench.BenchCommand.class,
            io.sagaledger.checker.VerifyCommand.class,
            io.sagaledger.devcluster.LocalCluster.class,
            io.sagaledger.simulator.SimulateCommand.class);

    private NodeClassPaths() {}

    static void assertHasOnlyNodeModules(ProcessHandle node) throws IOException {
        List<Path> entries =
                Arrays.stream(readClassPath(node).split(":")).map(Path::of).toList();
        List<URL> urls = new ArrayList<>();
        for (Path entry : entries) {
            assertThat(entry).exists();
            urls.add(entry.toUri().toURL());
        }
        try (URLClassLoader loader = new URLClassLoader(urls.toArray(URL[]::new), null)) {
            assertThat(NODE_CLASSES).allMatch(type -> hasClass(loader, type));
            assertThat(TOOL_CLASSES).noneMatch(type -> hasClass(loader, type));
        }
        if (entries.size() == 1) {
            assertManifestDependenciesExist(entries.getFirst());
        }
    }

    /** The JVM would ignore a missing jar, such as one for which the distribution selected another version. */
    private static void assertManifestDependenciesExist(Path jarFile) throws IOException {
        try (JarFile jar = new JarFile(jarFile.toFile())) {
            String classPath = jar.getManifest().getMainAttributes().getValue(Attributes.Name.CLASS_PATH);
            assertThat(classPath.split(" "))
                    .allSatisfy(name -> assertThat(jarFile.resolveSibling(name)).exists());
        }
    }

    private static boolean hasClass(URLClassLoader loader, Class<?> type) {
        return loader.findResource(type.getName().replace('.', '/') + ".class") != null;
    }

    private static String readClassPath(ProcessHandle node) throws IOException {
        List<String> arguments = readProcessFile(node, "cmdline");
        if (arguments.contains("-cp")) {
            return arguments.get(arguments.indexOf("-cp") + 1);
        }
        return readProcessFile(node, "environ").stream()
                .filter(variable -> variable.startsWith("CLASSPATH="))
                .map(variable -> variable.substring("CLASSPATH=".length()))
                .findFirst()
                .orElseThrow();
    }

    private static List<String> readProcessFile(ProcessHandle process, String name) throws IOException {
        return List.of(Files.readString(Path.of("/proc", Long.toString(process.pid()), name))
                .split("\0"));
    }
}
