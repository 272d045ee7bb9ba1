package io.sagaledger.cli.api;

import io.sagaledger.client.Account;
import io.sagaledger.client.ApiJson;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.SagaledgerException;
import io.sagaledger.client.Transfer;
import io.sagaledger.server.command.RootCommand;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one client operation for a command: connects, prints the result and chooses the exit code. */
public final class ApiInvocation {
    static final int EXIT_REFUSED = 1;
    /** The operation ran, and its result is a decline, an audit mismatch or a degraded cluster. */
    public static final int EXIT_NEGATIVE_RESULT = 3;

    private record Problem(
            int status,
            String code,
            String detail,
            @Nullable String field) {}

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--json", description = "Print JSON instead of a table.")
    private boolean json;

    public <T> int runOperation(
            Function<SagaledgerClient, CompletableFuture<T>> operation,
            Function<T, String> formatter,
            Predicate<T> isSuccess)
            throws IOException {
        try (SagaledgerClient client = new SagaledgerClient(connection.createConfig())) {
            T result = operation.apply(client).join();
            printResult(result, formatter);
            return isSuccess.test(result) ? 0 : EXIT_NEGATIVE_RESULT;
        } catch (CompletionException exception) {
            if (!(exception.getCause() instanceof SagaledgerException failure)) {
                throw exception;
            }
            if (json) {
                System.out.println(ApiJson.format(
                        new Problem(failure.getStatus(), failure.getCode(), failure.getDetail(), failure.getField())));
            }
            System.err.println("error: " + failure.getMessage());
            return failure.isOutcomeUnknown() ? RootCommand.EXIT_OUTCOME_UNKNOWN : EXIT_REFUSED;
        }
    }

    <T> void printResult(T result, Function<T, String> formatter) {
        System.out.println(json ? ApiJson.format(result) : formatter.apply(result));
    }

    int runTransfer(Function<SagaledgerClient, CompletableFuture<Transfer>> operation) throws IOException {
        return runOperation(
                operation,
                ResultTables::formatTransfer,
                transfer -> transfer.state() != null && transfer.state() != Transfer.State.COMPENSATED);
    }

    int runAccount(Function<SagaledgerClient, CompletableFuture<Account>> operation) throws IOException {
        return runOperation(operation, ResultTables::formatAccount, _ -> true);
    }
}
