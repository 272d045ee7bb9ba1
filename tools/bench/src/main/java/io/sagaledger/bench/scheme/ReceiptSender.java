package io.sagaledger.bench.scheme;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sagaledger.bench.cluster.GeneratorGroup;
import io.sagaledger.bench.metrics.ViolationLog;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** Posts the receipts of other generators' payments to the {@link EndpointHandler} of those generators. Thread-safe. */
final class ReceiptSender implements LineChecker.ForeignReceiptSink {
    /** Far below a bank's delay, so a payment's delay normally arrives before its answer. */
    private static final Duration POST_INTERVAL = Duration.ofMillis(100);

    private static final int MAX_POST_BYTES = 50_000 * ReceiptReport.BYTES;

    private final GeneratorGroup group;
    private final ViolationLog violationLog;

    /** By generator. Each is its own lock. */
    private final List<ByteBuf> buffers;

    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private volatile boolean stopped;

    ReceiptSender(GeneratorGroup group, ViolationLog violationLog) {
        this.group = group;
        this.violationLog = violationLog;
        buffers =
                Stream.<ByteBuf>generate(Unpooled::buffer).limit(group.count()).toList();
    }

    static String getPath(GeneratorGroup group) {
        return "/receipts/" + Long.toHexString(group.runId());
    }

    @Override
    public void addReceipt(int generatorIndex, ReceiptReport report) {
        ByteBuf buffer = buffers.get(generatorIndex);
        synchronized (buffer) {
            report.writeTo(buffer);
        }
    }

    /** {@code addresses} are those of the endpoints, by generator. */
    void startSending(List<InetSocketAddress> addresses) {
        HttpClient client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .build();
        for (int index = 0; index < group.count(); index++) {
            InetSocketAddress address = addresses.get(index);
            ByteBuf buffer = buffers.get(index);
            if (index != group.index()) {
                threads.execute(() -> sendUntilStopped(client, address, buffer));
            }
        }
    }

    /** Waits for the open posts. */
    void stopSending() {
        stopped = true;
        threads.close();
    }

    private void sendUntilStopped(HttpClient client, InetSocketAddress address, ByteBuf buffer) {
        try {
            var uri = new URI("http", null, address.getHostString(), address.getPort(), getPath(group), null, null);
            while (!stopped) {
                byte[] body = removeReports(buffer);
                if (body.length > 0) {
                    postReports(client, uri, body);
                }
                if (body.length < MAX_POST_BYTES) {
                    Thread.sleep(POST_INTERVAL);
                }
            }
        } catch (IOException | InterruptedException | URISyntaxException exception) {
            violationLog.addViolation("the generator at address=%s cannot check what this one's banks received: %s"
                    .formatted(address, exception));
        }
    }

    private static void postReports(HttpClient client, URI uri, byte[] body) throws IOException, InterruptedException {
        int status = client.send(
                        HttpRequest.newBuilder(uri)
                                .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                                .build(),
                        HttpResponse.BodyHandlers.discarding())
                .statusCode();
        if (status != HttpURLConnection.HTTP_OK) {
            throw new IOException("expected status=200, got status=" + status);
        }
    }

    private static byte[] removeReports(ByteBuf buffer) {
        synchronized (buffer) {
            byte[] body = ByteBufUtil.getBytes(buffer.readSlice(Math.min(buffer.readableBytes(), MAX_POST_BYTES)));
            buffer.discardSomeReadBytes();
            return body;
        }
    }
}
