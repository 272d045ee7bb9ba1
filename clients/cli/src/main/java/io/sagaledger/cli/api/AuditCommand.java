package io.sagaledger.cli.api;

import io.sagaledger.client.Audit;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code audit} command. */
@Command(name = "audit", description = "Check that money is conserved. Exits with 3 on a mismatch.")
public final class AuditCommand implements Callable<Integer> {
    @Mixin
    private ApiInvocation api = new ApiInvocation();

    @Option(names = "--deep", description = "Sum the account and hold records instead of the running totals.")
    private boolean deep;

    @Override
    public Integer call() throws IOException {
        return api.runOperation(client -> client.getAudit(deep), ResultTables::formatAudit, Audit::conservesMoney);
    }
}
