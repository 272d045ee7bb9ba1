package io.sagaledger.devcluster;

import java.io.File;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Finds the server module and its dependencies within this process's class path, which also has the tools. */
final class NodeClassPath {
    static final String MAIN_CLASS = "io.sagaledger.server.command.NodeMain";

    /** Exists only in the server module's Maven build directory. Elsewhere the jar's manifest names the dependencies. */
    private static final String DEPENDENCY_FILE = "node-dependencies.classpath";

    private NodeClassPath() {}

    static String findClassPath() throws IOException {
        Path serverModule = findServerModule();
        Path dependencyFile = serverModule.resolveSibling(DEPENDENCY_FILE);
        return Files.exists(dependencyFile)
                ? serverModule + File.pathSeparator + Files.readString(dependencyFile)
                : serverModule.toString();
    }

    private static Path findServerModule() throws IOException {
        try {
            return Path.of(Class.forName(MAIN_CLASS, false, NodeClassPath.class.getClassLoader())
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .toURI());
        } catch (ClassNotFoundException | URISyntaxException exception) {
            throw new IOException("cannot locate class=%s on the class path".formatted(MAIN_CLASS), exception);
        }
    }
}
