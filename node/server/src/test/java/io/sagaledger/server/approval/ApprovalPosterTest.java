package io.sagaledger.server.approval;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.memory.MemoryBudget;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.CurrencyCodes;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.SagaDetails;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.relay.Post;
import io.sagaledger.transport.CertificateAuthority;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

@Timeout(60)
class ApprovalPosterTest {
    private static final TransferId ID = new TransferId(3, 7, 42);
    private static final String APPROVED_LINE =
            "{\"transfer_id\":\"%s\",\"verdict\":\"approved\"}\n".formatted(ID.toApiString());
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    private static final Duration REPEAT_DELAY = Duration.ofSeconds(1);
    private static final Settings SETTINGS = Settings.EMPTY
            .withParticipant(new Settings.Participant(1, "north", null, "secret"))
            .withParticipant(new Settings.Participant(2, "south", null, "secret"));

    private record ReceivedPost(int clientPort, String signature, String body) {}

    private final List<ReceivedPost> posts = new CopyOnWriteArrayList<>();
    private final List<InetAddress> hostAddresses = new CopyOnWriteArrayList<>(List.of(ANY_PORT.getAddress()));
    private MemoryBudget memoryBudget = new MemoryBudget(128 << 20);
    private int maxConnectionCount = 256;
    private HttpServer server;
    private ApprovalPoster poster;

    @BeforeEach
    void startEndpoint() throws IOException {
        server = HttpServer.create(ANY_PORT, 0);
        server.start();
        poster = createPoster(SslContextBuilder.forClient().build(), Duration.ofMinutes(5), _ -> true);
    }

    @AfterEach
    void stopEndpoint() {
        poster.close();
        server.stop(0);
    }

    @Test
    void postsSignedLinesOverOneConnection() throws Exception {
        Post request = createPost("bank", serveResponse(200, APPROVED_LINE), Long.MAX_VALUE);

        poster.sendPost(request).join();
        assertThat(poster.sendPost(request).join())
                .isEqualTo(Map.of(ID, new ApprovalBatch.Answer(ApprovalBatch.Verdict.APPROVED, null)));

        ReceivedPost post = posts.getFirst();
        assertThat(post.clientPort()).isEqualTo(posts.get(1).clientPort());
        assertThat(post.body()).isEqualTo("""
                {"type":"approve","transfer_id":"3-7-000000000000002a","epoch":9,"site":"s2",\
                "payer":1,"payee":2,"payer_participant":"north","payee_participant":null,\
                "amount":500,"deadline":"1970-01-01T00:00:01.500Z"}
                """);
        String time = post.signature().substring("t=".length(), post.signature().indexOf(','));
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec("secret".getBytes(StandardCharsets.UTF_8), "HmacSHA256"));
        byte[] digest = mac.doFinal((time + "." + post.body()).getBytes(StandardCharsets.UTF_8));
        assertThat(post.signature())
                .isEqualTo("t=" + time + ",v1=" + HexFormat.of().formatHex(digest));
    }

    @Test
    void postsToTheCreditEndpointWithoutTheKeyAndReadsTheReasonCode() {
        String url = serveResponse(200, APPROVED_LINE.replace("\"approved\"", "\"declined\",\"reason_code\":\"AC04\""));
        var details = new SagaDetails(
                PackedKey.of("key"), "a \"b\"\n", null, TransferAttributes.of(Metadata.of(Map.of("e2e", "é")), false));
        var description =
                new ApprovalTask.Description(TransferKind.TRANSFER, CurrencyCodes.toNumber("EUR"), null, details, 0);
        var task = new ApprovalTask(
                ApprovalTask.Type.REQUEST, ApprovalRole.PAYEE, 1, 2, ID, 1, 2, 500, 1_500, description);
        var participant = new Settings.Participant(1, "bank", null, "secret").withCreditApprovalUrl(url);

        assertThat(poster.sendPost(createPost(participant, task, Long.MAX_VALUE))
                        .join())
                .isEqualTo(Map.of(ID, new ApprovalBatch.Answer(ApprovalBatch.Verdict.DECLINED, "AC04")));
        assertThat(posts.getFirst().body()).isEqualTo("""
                {"type":"approve_credit","transfer_id":"3-7-000000000000002a","epoch":9,"site":"s2",\
                "payer":1,"payee":2,"payer_participant":"north","payee_participant":"south",\
                "amount":500,"deadline":"1970-01-01T00:00:01.500Z",\
                "kind":"transfer","currency":"EUR","reference":"a \\"b\\"\\n","metadata":{"e2e":"é"}}
                """);
    }

    @Test
    void sendsNothingAfterTheWriteDeadline() {
        assertFailure(createPost("bank", serveResponse(200, APPROVED_LINE), System.nanoTime()), "lines expired");
        assertThat(posts).isEmpty();
    }

    @Test
    void keepsTheConnectionWhoseOpeningOutlastedTheWriteDeadline() {
        String url = serveResponse(200, APPROVED_LINE);
        poster.sendPost(createPost("bank", url, Long.MAX_VALUE)).join();

        assertFailure(createPost("bank", url, System.nanoTime()), "lines expired");
        poster.sendPost(createPost("bank", url, Long.MAX_VALUE)).join();

        assertThat(posts).hasSize(2);
        assertThat(posts.getLast().clientPort()).isEqualTo(posts.getFirst().clientPort());
    }

    @Test
    @ExpectedToFail(value = "F770", withExceptions = MultipleFailuresError.class)
    void keepsAnIdleConnectionAtTheLimitOfDescriptorsDespiteAnExpiredPost() throws IOException {
        maxConnectionCount = 1;
        replacePoster(Duration.ofMinutes(5), _ -> true);
        String url = serveResponse(200, APPROVED_LINE);
        poster.sendPost(createPost("first", url, Long.MAX_VALUE)).join();

        assertFailure(createPost("second", url, System.nanoTime()), "lines expired");
        poster.sendPost(createPost("first", url, Long.MAX_VALUE)).join();

        assertThat(posts).hasSize(2);
        assertAll(() -> assertThat(posts.getLast().clientPort())
                .isEqualTo(posts.getFirst().clientPort()));
    }

    @Test
    void sendsNothingToExcludedHost() throws IOException {
        replacePoster(Duration.ofMinutes(5), _ -> false);

        assertFailure(createPost("bank", serveResponse(200, APPROVED_LINE), Long.MAX_VALUE), "excludes host=localhost");
        assertThat(posts).isEmpty();
    }

    @Test
    void ignoresVerdictsOfErrorResponse() {
        assertFailure(createPost("bank", serveResponse(500, APPROVED_LINE), Long.MAX_VALUE), "status=500");
    }

    @Test
    void reportsTheEndpointAsUnavailableOnlyForStatus429And503() {
        for (int status : List.of(400, 429, 500, 503)) {
            Throwable failure = poster.sendPost(createPost("bank", serveResponse(status, ""), Long.MAX_VALUE))
                    .handle((_, thrown) -> thrown)
                    .join();

            assertThat(failure).hasMessageContaining("status=" + status);
            assertThat(ApprovalPoster.toResult(null, failure).status())
                    .isEqualTo(
                            switch (status) {
                                case 429, 503 -> Post.Status.UNAVAILABLE;
                                default -> Post.Status.REFUSED;
                            });
            server.removeContext("/approve");
        }
    }

    @Test
    void failsOnMalformedResponse() {
        assertFailure(
                createPost("bank", serveResponse(200, APPROVED_LINE + "{\"transfer_id\""), Long.MAX_VALUE), "JSON");
    }

    @Test
    void failsOnOversizedResponse() {
        assertFailure(
                createPost("bank", serveResponse(200, " ".repeat(Endpoint.MAX_RESPONSE_BYTES + 1)), Long.MAX_VALUE),
                "TooLong");
    }

    @Test
    void acceptsALargeResponseHeader() {
        server.createContext("/cookie", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                exchange.getResponseHeaders().add("Set-Cookie", "a".repeat(31 << 10));
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(APPROVED_LINE.getBytes(StandardCharsets.UTF_8));
            }
        });
        String url = "http://localhost:%d/cookie".formatted(server.getAddress().getPort());

        assertThat(poster.sendPost(createPost("bank", url, Long.MAX_VALUE)).join())
                .isEqualTo(Map.of(ID, new ApprovalBatch.Answer(ApprovalBatch.Verdict.APPROVED, null)));
    }

    @Test
    void acceptsByteOrderMarkBlankLinesAndUnknownFields() throws IOException {
        String body = "\uFEFF\r\n{\"verdict\":\"approved\"}\r\n\r\n"
                + APPROVED_LINE.replace("{", "{\"score\":{\"verdict\":\"declined\"},");

        var parser = new VerdictParser();
        for (byte value : body.getBytes(StandardCharsets.UTF_8)) {
            parser.parseContent(new byte[] {value});
        }

        assertThat(parser.finishParsing())
                .isEqualTo(Map.of(ID, new ApprovalBatch.Answer(ApprovalBatch.Verdict.APPROVED, null)));
    }

    @Test
    void acceptsAnEmptyResponse() {
        assertThat(poster.sendPost(createPost("bank", serveResponse(200, ""), Long.MAX_VALUE))
                        .join())
                .isEmpty();
    }

    @Test
    void usesTheNextAddressAfterARefusedConnection() throws IOException {
        hostAddresses.addFirst(InetAddress.ofLiteral("127.0.0.2"));
        Post request = createPost("bank", serveResponse(200, APPROVED_LINE), Long.MAX_VALUE);
        try (var refusingSocket = new Socket()) {
            refusingSocket.bind(new InetSocketAddress(
                    hostAddresses.getFirst(), server.getAddress().getPort()));

            assertFailure(request, "refused");
            assertThat(poster.sendPost(request).join()).hasSize(1);
        }
    }

    @Test
    void usesTheNextAddressWhileAPostIsOverdue() throws Exception {
        hostAddresses.addFirst(InetAddress.ofLiteral("127.0.0.2"));
        Post request = createPost("bank", serveResponse(200, APPROVED_LINE), Long.MAX_VALUE);
        try (var silent = new ServerSocket(server.getAddress().getPort(), 10, hostAddresses.getFirst())) {
            var overdue = poster.sendPost(request);
            try (var _ = silent.accept()) {
                Thread.sleep(REPEAT_DELAY.multipliedBy(2));

                assertThat(poster.sendPost(request).join()).hasSize(1);
                assertThat(overdue).isNotDone();
            }
        }
    }

    @Test
    void readsAResponseThatIsLargerThanTheMemoryBudget() throws IOException {
        memoryBudget = new MemoryBudget(1 << 20);
        replacePoster(Duration.ofMinutes(5), _ -> true);
        String url = serveResponse(200, APPROVED_LINE.repeat(2_000_000 / APPROVED_LINE.length()));

        assertThat(poster.sendPost(createPost("bank", url, Long.MAX_VALUE)).join())
                .hasSize(1);
    }

    @Test
    void failsOnALineThatExceedsTheMemoryBudgetAndReleasesItsMemory() throws IOException {
        memoryBudget = new MemoryBudget(1 << 20);
        replacePoster(Duration.ofMinutes(5), _ -> true);
        String url = serveResponse(200, "{\"note\":\"" + "x".repeat(2_000_000) + "\"}");

        assertFailure(createPost("bank", url, Long.MAX_VALUE), "memory");
        poster.close();
        assertThat(memoryBudget.getReservedBytes()).isZero();
    }

    @Test
    void isolatesParticipantWhoseEndpointNeverAnswers() throws IOException {
        try (ServerSocket silent = new ServerSocket(0, 200, InetAddress.getLoopbackAddress())) {
            Post stalled = createPost("slow", "http://127.0.0.1:" + silent.getLocalPort(), Long.MAX_VALUE);
            var results =
                    Stream.generate(() -> poster.sendPost(stalled)).limit(128).toList();

            assertThat(poster.sendPost(createPost("bank", serveResponse(200, APPROVED_LINE), Long.MAX_VALUE))
                            .join())
                    .hasSize(1);
            assertThat(results).noneMatch(CompletableFuture::isDone);
        }
    }

    @Test
    void probesWithAConnectionAndWithoutARequest() {
        var participant = new Settings.Participant(1, "bank", serveResponse(200, ""), "secret");
        var probe = new Post(
                participant, ApprovalRole.PAYER, ByteBuffer.allocate(0), Long.MAX_VALUE, REPEAT_DELAY.toNanos());

        assertThat(poster.sendPost(probe)
                        .handle(ApprovalPoster::toResult)
                        .join()
                        .status())
                .isEqualTo(Post.Status.ANSWERED);
        assertThat(posts).isEmpty();
        server.stop(0);
        assertThat(poster.sendPost(probe)
                        .handle(ApprovalPoster::toResult)
                        .join()
                        .status())
                .isEqualTo(Post.Status.UNREACHABLE);
    }

    @Test
    void replacesAnIdleConnectionAtTheLimitOfDescriptors() throws IOException {
        maxConnectionCount = 1;
        replacePoster(Duration.ofMinutes(5), _ -> true);
        String url = serveResponse(200, APPROVED_LINE);

        for (String participant : List.of("first", "second", "first")) {
            poster.sendPost(createPost(participant, url, Long.MAX_VALUE)).join();
        }

        assertThat(posts).map(ReceivedPost::clientPort).hasSize(3).doesNotHaveDuplicates();
    }

    /** At 16 MB/s, 10 connections that read at once need over 1 s for these responses, and 0.1 s if each has a rate of its own. */
    @ParameterizedTest
    @CsvSource({"1,30000", "2000000,1"})
    void limitsTheRateAtWhichOneEndpointsResponsesAreRead(int chunkBytes, int chunkCount) throws Exception {
        String content = (" ".repeat(97) + "{}\n").repeat(20_000).substring(0, chunkBytes);
        String chunk = "%x\r\n%s\r\n".formatted(chunkBytes, content);
        byte[] response = ("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\nConnection: close\r\n\r\n"
                        + chunk.repeat(chunkCount) + "0\r\n\r\n")
                .getBytes(StandardCharsets.UTF_8);
        try (var listener = new ServerSocket(0, 20, InetAddress.getLoopbackAddress());
                var writers = Executors.newVirtualThreadPerTaskExecutor()) {
            Post request = createPost("large", "http://127.0.0.1:" + listener.getLocalPort(), Long.MAX_VALUE);
            // The first round loads and compiles the code.
            for (int round = 0; round < 2; round++) {
                long startNanos = System.nanoTime();
                var results = Stream.generate(() -> poster.sendPost(request))
                        .limit(10)
                        .toList();
                for (int index = 0; index < results.size(); index++) {
                    Socket socket = listener.accept();
                    var _ = writers.submit(() -> {
                        try (socket) {
                            var _ = socket.getInputStream().read();
                            socket.getOutputStream().write(response);
                            return socket.getInputStream().readAllBytes();
                        }
                    });
                }

                assertThat(results)
                        .allSatisfy(result -> assertThat(result.join()).isEmpty());
                assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(1));
            }
        }
    }

    @Test
    void failsAfterTimeout() throws IOException {
        replacePoster(Duration.ofMillis(100), _ -> true);
        try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            assertFailure(
                    createPost("slow", "http://127.0.0.1:" + silent.getLocalPort(), Long.MAX_VALUE),
                    "no response within 100 ms");
        }
    }

    @Test
    void verifiesHostNameOfHttpsEndpoint() throws Exception {
        CertificateAuthority authority = new CertificateAuthority("test");
        CertificateAuthority.Credentials issued = authority.issueCredentials("endpoint", "localhost");
        SslContext context = SslContextBuilder.forServer(openText(issued.certificate()), openText(issued.privateKey()))
                .sslProvider(SslProvider.JDK)
                .build();
        stopEndpoint();
        HttpsServer secureServer = HttpsServer.create(ANY_PORT, 0);
        secureServer.setHttpsConfigurator(new HttpsConfigurator(((JdkSslContext) context).context()));
        server = secureServer;
        server.start();
        poster = createPoster(
                SslContextBuilder.forClient()
                        .trustManager(openText(authority.getCredentials().certificate()))
                        .build(),
                Duration.ofMinutes(5),
                _ -> true);
        String url = serveResponse(200, APPROVED_LINE).replace("http:", "https:");

        assertThat(poster.sendPost(createPost("bank", url, Long.MAX_VALUE)).join())
                .hasSize(1);
        assertFailure(createPost("bank", url.replace("localhost", "127.0.0.1"), Long.MAX_VALUE), "Handshake");
    }

    private ApprovalPoster createPoster(SslContext sslContext, Duration timeout, Predicate<String> isAllowedHost) {
        var resolvers = new AddressResolverGroup<InetSocketAddress>() {
            @Override
            protected AddressResolver<InetSocketAddress> newResolver(EventExecutor executor) {
                return new InetNameResolver(executor) {
                    @Override
                    protected void doResolve(String host, Promise<InetAddress> promise) {
                        promise.trySuccess(hostAddresses.getFirst());
                    }

                    @Override
                    protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
                        promise.trySuccess(hostAddresses);
                    }
                }.asAddressResolver();
            }
        };
        return new ApprovalPoster(
                sslContext,
                timeout,
                isAllowedHost,
                resolvers,
                memoryBudget,
                maxConnectionCount,
                InstantSource.system());
    }

    private void replacePoster(Duration timeout, Predicate<String> isAllowedHost) throws IOException {
        poster.close();
        poster = createPoster(SslContextBuilder.forClient().build(), timeout, isAllowedHost);
    }

    private void assertFailure(Post request, String expectedMessage) {
        assertThatThrownBy(() -> poster.sendPost(request).join()).hasMessageContaining(expectedMessage);
    }

    private static InputStream openText(String text) {
        return new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8));
    }

    /** Returns the URL at which the response is served. */
    private String serveResponse(int status, String body) {
        server.createContext("/approve", exchange -> {
            try (exchange) {
                posts.add(new ReceivedPost(
                        exchange.getRemoteAddress().getPort(),
                        exchange.getRequestHeaders().getFirst("Sagaledger-Signature"),
                        new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8)));
                exchange.sendResponseHeaders(status, 0);
                exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
            }
        });
        return "http://localhost:%d/approve".formatted(server.getAddress().getPort());
    }

    private static Post createPost(String name, String url, long writeDeadlineNanos) {
        var task = new ApprovalTask(ApprovalTask.Type.REQUEST, ApprovalRole.PAYER, 1, -1, ID, 1, 2, 500, 1_500, null);
        return createPost(
                new Settings.Participant(name.hashCode() >>> 1, name, url, "secret"), task, writeDeadlineNanos);
    }

    private static Post createPost(Settings.Participant participant, ApprovalTask task, long writeDeadlineNanos) {
        var line = new ByteWriter();
        new ApprovalCodec(1).writeLine(task, 9, SETTINGS, line);
        ByteBuffer body = ByteBuffer.wrap(new ByteReader(line.toByteArray()).readBytes());
        return new Post(participant, task.role(), body, writeDeadlineNanos, REPEAT_DELAY.toNanos());
    }
}
