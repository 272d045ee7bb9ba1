package io.sagaledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.sagaledger.memory.MemoryPlan;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.AliasHasher;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Tokens;
import io.sagaledger.model.operation.account.ListEntries;
import io.sagaledger.model.operation.cluster.GetStatus;
import io.sagaledger.model.operation.settings.GetSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A gateway in its own JVM with a small heap. Its backend defers settings reads and status requests. */
final class GatewayProcess implements AutoCloseable {
    private final Process process;
    private final Path logFile;
    private final InetSocketAddress address;

    GatewayProcess(Path logFile) throws IOException {
        this.logFile = logFile;
        process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx96m",
                        "-XX:+ExitOnOutOfMemoryError",
                        "-XX:ActiveProcessorCount=2",
                        "-cp",
                        System.getProperty("java.class.path"),
                        GatewayProcess.class.getName())
                .redirectError(logFile.toFile())
                .start();
        address = new InetSocketAddress(
                InetAddress.getLoopbackAddress(),
                Integer.parseInt(process.inputReader().readLine()));
    }

    InetSocketAddress getAddress() {
        return address;
    }

    void checkHealthy() throws IOException {
        assertThat(process.isAlive()).as("the gateway's JVM is alive").isTrue();
        assertThat(Files.readAllLines(logFile).stream()
                        .filter(line -> line.contains("Error") || line.contains("Exception"))
                        .limit(3))
                .isEmpty();
    }

    /** Answers the deferred requests, and returns once the gateway has released all of its reservations. */
    void waitUntilIdle() throws IOException {
        process.outputWriter().newLine();
        process.outputWriter().flush();
        assertThat(process.inputReader().readLine()).as("reserved bytes").isEqualTo("0");
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }

    static void main() throws IOException, InterruptedException {
        var config = new GatewayConfig(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                0,
                FakeBackend.SHARD_COUNT,
                FakeBackend.HISTORY_ORIGIN,
                new AliasHasher(0),
                Tokens.hashToken(FakeBackend.OPERATOR_TOKEN),
                null,
                GatewayLimits.DEFAULT,
                MemoryPlan.createFromJvmLimits(1).getRequestBudget());
        var backend = new LargePageBackend();
        Gateway gateway = Gateway.start(config, backend, new MultiThreadIoEventLoopGroup(2, NioIoHandler.newFactory()));
        System.out.println(gateway.getAddress().getPort());
        // Standard input ends when the test's JVM exits.
        while (IO.readln() != null) {
            System.out.println(backend.waitUntilReleased(config.memoryBudget()));
        }
        System.exit(0);
    }

    private static final class LargePageBackend extends FakeBackend {
        @Override
        void submitRequest(Request request, Consumer<Response> callback) {
            switch (request) {
                case GetSettings _, GetStatus _ -> deferredResponses.add(() -> callback.accept(OVERLOADED));
                case ListEntries list -> callback.accept(createPage(list.limit()));
                default -> callback.accept(createResponse(request));
            }
        }

        private static Response createPage(int entryCount) {
            return new Response.EntryPage(
                    IntStream.range(0, entryCount)
                            .mapToObj(index -> new AccountEntry(
                                            index, TRANSFER_ID, AccountEntry.Type.HOLD, 10, 90, 10, TIME_MILLIS, 0)
                                    .withDetails(new AccountEntry.Details(2, 1, null)))
                            .toList(),
                    0,
                    false);
        }
    }
}
