package io.sagaledger.server.command;

import java.util.List;

/** The entry point of {@code sagaledger node}. Its class path has only this module and its dependencies. */
public final class NodeMain {
    private NodeMain() {}

    public static void main(String[] arguments) {
        System.exit(RootCommand.executeCommand(RootCommand.createCommandLine(List.of(NodeCommand.class)), arguments));
    }
}
