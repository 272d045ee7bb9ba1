package io.sagaledger.server.command;

import java.security.Security;
import java.util.List;

/** The entry point of {@code sagaledger node}. Its class path has only this module and its dependencies. */
public final class NodeMain {
    private NodeMain() {}

    public static void main(String[] arguments) {
        // By default the JVM would keep a peer's old address for 30 s, and a failed lookup for 10 s.
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
        System.exit(RootCommand.executeCommand(RootCommand.createCommandLine(List.of(NodeCommand.class)), arguments));
    }
}
