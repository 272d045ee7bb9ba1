package io.sagaledger.cli.cluster;

import io.sagaledger.server.command.RootCommand;
import java.io.IOException;
import picocli.CommandLine.IExitCodeGenerator;

/** A failure after the cluster has or may have changed, for which exit code 1 would claim that nothing changed. */
final class UnfinishedChangeException extends IOException implements IExitCodeGenerator {
    private static final long serialVersionUID = 1;

    UnfinishedChangeException(IOException cause) {
        super(cause.getMessage(), cause);
    }

    @Override
    public int getExitCode() {
        return RootCommand.EXIT_OUTCOME_UNKNOWN;
    }
}
