package io.sagaledger.cli.api;

import io.sagaledger.client.Audit;
import io.sagaledger.client.AuditLogPage;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code audit} command. */
@Command(
        name = "audit",
        description = "Check that money is conserved. Exits with 3 on a mismatch or an unresolved loss.")
public final class AuditCommand implements Callable<Integer> {
    @Mixin
    private ApiInvocation api = new ApiInvocation();

    @Option(names = "--deep", description = "Sum the account and hold records instead of the running totals.")
    private boolean deep;

    @Override
    public Integer call() throws IOException {
        return api.runOperation(client -> client.getAudit(deep), ResultTables::formatAudit, AuditCommand::hasPassed);
    }

    /** A lost debit and a lost credit of one amount cancel in the totals. */
    private static boolean hasPassed(Audit audit) {
        return audit.conservesMoney()
                && (audit.losses() == null || audit.losses().count() == 0);
    }

    @Command(name = "log", description = "List the operators' writes and the backups, newest first.")
    int listAuditLog(
            @Mixin ApiInvocation invocation,
            @Option(
                            names = "--limit",
                            paramLabel = "COUNT",
                            defaultValue = "100",
                            description = "At most 200. Default: ${DEFAULT-VALUE}.")
                    int limit,
            @Option(names = "--cursor", paramLabel = "CURSOR", description = "The next cursor of the previous page.")
                    @Nullable
                    String cursor)
            throws IOException {
        return invocation.runOperation(
                client -> client.listAuditLog(limit, cursor), AuditCommand::formatAuditLog, _ -> true);
    }

    private static String formatAuditLog(AuditLogPage page) {
        Table table = new Table("TIME", "ACTOR", "ACTION", "TARGET", "DETAILS");
        page.records()
                .forEach(record -> table.addRow(
                        record.time(), record.actor(), record.action(), record.target(), record.details()));
        return ResultTables.formatPage(table, page.nextCursor());
    }

    @Command(name = "losses", description = "List the caller's transfers that lost one side in a forced recovery.")
    int listLosses(@Mixin ApiInvocation invocation) throws IOException {
        return invocation.runOperation(
                client -> CompletableFuture.completedFuture(LossResolver.listAllLosses(client)),
                LossReport::formatListing,
                _ -> true);
    }

    @Command(
            name = "resolve",
            description = "Book listed losses to their payers or to one account. Exits with 3 if one remains.")
    int resolveLosses(
            @Mixin ApiInvocation invocation,
            @Parameters(paramLabel = "TRANSFER", arity = "0..*", description = "Default: every listed loss.") @Nullable
                    List<String> ids,
            @Option(names = "--account", paramLabel = "ACCOUNT", description = "Default: the payer of each loss.")
                    @Nullable
                    Long account)
            throws IOException {
        return invocation.runOperation(
                client -> CompletableFuture.completedFuture(LossResolver.resolveLosses(client, ids, account)),
                LossResolver.Result::formatText,
                result -> result.unresolved().isEmpty());
    }
}
