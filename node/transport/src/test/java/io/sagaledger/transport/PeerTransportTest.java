package io.sagaledger.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.transport.wire.AcceptanceMessage;
import io.sagaledger.transport.wire.HandshakeMessage;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class PeerTransportTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
    private static final int DIALER = 1;
    private static final int ACCEPTOR = 2;
    private static final byte[] PAYLOAD = {1, 2, 3};
    private static final byte[] KEY = new byte[DatagramCipher.KEY_BYTES];

    /** Packet 0 with frame 0 of lane 1, whose payload is one byte. */
    private static final byte[] FIRST_DATA_PACKET = {1, 0, 1, 0, 0, 0, 1, 0, 1, 7};

    private record Delivery(int sourceNode, Lane lane, int worker, byte[] payload) {}

    private final BlockingQueue<Delivery> deliveries = new LinkedBlockingQueue<>();
    private final List<PeerTransport> transports = new ArrayList<>();

    @TempDir
    private Path directory;

    @AfterEach
    void closeTransports() {
        transports.forEach(PeerTransport::close);
    }

    @Test
    void reportsAPeerThatDialsBeforeItListens() throws Exception {
        PeerTransport acceptor = createTransport(createConfig(ACCEPTOR, null));
        InetSocketAddress address = acceptor.startListening(new InetSocketAddress(LOOPBACK, 0), (_, _, _, _) -> {});
        assertThat(acceptor.getDialingPeers()).isEmpty();

        createTransport(createConfig(DIALER, null)).setPeerAddress(ACCEPTOR, address);

        waitUntil(() -> acceptor.getDialingPeers().contains(DIALER));
        assertThat(acceptor.isConnected(DIALER)).isFalse();
    }

    @Test
    void separatesTheFramesOfAnotherRecovery() throws Exception {
        var otherLanes = new LinkedBlockingQueue<Lane>();
        InetSocketAddress address = createTransport(createConfig(ACCEPTOR, null))
                .startListening(new InetSocketAddress(LOOPBACK, 0), new FrameReceiver() {
                    @Override
                    public void onFrame(int sourceNode, Lane lane, int worker, byte[] payload) {
                        deliveries.add(new Delivery(sourceNode, lane, worker, payload));
                    }

                    @Override
                    public void onFrameOfOtherRecovery(int sourceNode, Lane lane, byte[] payload) {
                        otherLanes.add(lane);
                    }
                });
        TransportConfig base = createConfig(DIALER, null);
        PeerTransport dialer = createTransport(new TransportConfig(
                base.clusterId(),
                base.sharedSettings(),
                base.node(),
                base.description(),
                base.wideAreaPeers(),
                base.nodeNames(),
                base.proxyAddresses(),
                base.tls(),
                base.silenceTimeoutMillis(),
                7));
        dialer.setPeerAddress(ACCEPTOR, address);

        dialer.sendFrame(ACCEPTOR, Lane.CONSENSUS, 0, PAYLOAD);

        assertThat(otherLanes.take()).isEqualTo(Lane.CONSENSUS);
        assertThat(deliveries).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deliversLargeFramesOnceAndInOrder(boolean usesTls) throws Exception {
        CertificateAuthority authority = new CertificateAuthority("test");
        PeerTransport dialer = createTransport(createConfig(DIALER, usesTls ? createTls(authority, "node1") : null));
        dialer.setPeerAddress(ACCEPTOR, startAcceptor(usesTls ? createTls(authority, "node2") : null));
        byte[] payload = new byte[700_000];
        new Random(1).nextBytes(payload);

        IntStream.range(0, 40).forEach(worker -> dialer.sendFrame(ACCEPTOR, Lane.STORAGE, worker, payload));

        for (int worker = 0; worker < 40; worker++) {
            Delivery delivery = deliveries.take();
            assertThat(delivery)
                    .extracting(Delivery::sourceNode, Delivery::lane, Delivery::worker)
                    .containsExactly(DIALER, Lane.STORAGE, worker);
            assertThat(delivery.payload()).isEqualTo(payload);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "other, settings, 2, different cluster ids",
        "cluster, other, 2, different cluster-wide settings",
        "cluster, settings, 3, configured for node3 belongs to node2"
    })
    void refusesMismatchedHandshake(String clusterId, String settings, int destination, String reason)
            throws Exception {
        try (Socket socket = new Socket(LOOPBACK, startAcceptor(null).getPort())) {
            assertThat(exchangeHandshake(
                            socket,
                            new Handshake(
                                    ProtocolVersions.SUPPORTED,
                                    clusterId,
                                    settings,
                                    DIALER,
                                    destination,
                                    0,
                                    KEY,
                                    false,
                                    0)))
                    .contains(reason);
        }
        assertThat(deliveries).isEmpty();
    }

    @Test
    void refusesToResumeUnknownSession() throws Exception {
        try (Socket socket = new Socket(LOOPBACK, startAcceptor(null).getPort())) {
            assertThat(exchangeHandshake(
                            socket,
                            new Handshake(
                                    ProtocolVersions.SUPPORTED,
                                    "cluster",
                                    "settings",
                                    DIALER,
                                    ACCEPTOR,
                                    0,
                                    KEY,
                                    true,
                                    0)))
                    .contains("the session has ended");
        }
        assertThat(deliveries).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void tellsDialerOfReleasedProtocolVersionWhyItIsRefused(int version) throws Exception {
        var handshake = new ByteWriter();
        handshake.writeInt(version);
        handshake.writeString("cluster");

        try (Socket socket = new Socket(LOOPBACK, startAcceptor(null).getPort())) {
            assertThat(exchangeHandshake(socket, handshake.toByteArray()))
                    .contains("the dialer runs release 0.4.0 or earlier", "stop all nodes");
        }
        assertThat(deliveries).isEmpty();
    }

    @Test
    void selectsItsHighestVersionForALaterReleaseAndIgnoresUnknownFields() throws Exception {
        var offer = HandshakeMessage.newBuilder()
                .setMinProtocolVersion(ProtocolVersions.SUPPORTED.min())
                .setMaxProtocolVersion(ProtocolVersions.SUPPORTED.max() + 2)
                .setClusterId("cluster")
                .setSharedSettings("settings")
                .setSourceNode(DIALER)
                .setDestinationNode(ACCEPTOR)
                .setDatagramKey(ByteString.copyFrom(KEY))
                .setUnknownFields(UnknownFieldSet.newBuilder()
                        .addField(
                                99,
                                UnknownFieldSet.Field.newBuilder().addVarint(1).build())
                        .build());
        var handshake = new ByteWriter();
        handshake.writeInt(ProtocolVersions.FIRST_NEGOTIATED);
        handshake.writeBytes(offer.build().toByteArray());

        try (Socket socket = new Socket(LOOPBACK, startAcceptor(null).getPort())) {
            socket.getOutputStream().write(encodeRecord(StreamRecord.HANDSHAKE, handshake.toByteArray()));

            ByteBuffer header = ByteBuffer.wrap(socket.getInputStream().readNBytes(StreamRecord.HEADER_BYTES));
            byte[] payload = socket.getInputStream().readNBytes(header.getInt());
            assertThat(header.getInt()).isEqualTo(StreamRecord.ACCEPTANCE);
            assertThat(AcceptanceMessage.parseFrom(payload).getProtocolVersion())
                    .isEqualTo(ProtocolVersions.SUPPORTED.max());
        }
    }

    @Test
    void refusesDialerWithoutACommonVersion() throws Exception {
        int version = ProtocolVersions.SUPPORTED.max() + 1;
        var handshake = new Handshake(
                new ProtocolVersions(version, version + 1), "cluster", "settings", DIALER, ACCEPTOR, 0, KEY, false, 0);

        try (Socket socket = new Socket(LOOPBACK, startAcceptor(null).getPort())) {
            assertThat(exchangeHandshake(socket, handshake))
                    .contains("the dialer supports peer protocol versions %d to %d".formatted(version, version + 1));
        }
        assertThat(deliveries).isEmpty();
    }

    @Test
    void reportsDescriptionOfConnectedPeerOnly() throws Exception {
        PeerTransport dialer = createTransport(createConfig(DIALER, null));
        assertThat(dialer.findPeerDescription(ACCEPTOR)).isEmpty();

        dialer.setPeerAddress(ACCEPTOR, startAcceptor(null));
        waitUntil(() -> dialer.isConnected(ACCEPTOR));
        assertThat(dialer.findPeerDescription(ACCEPTOR).orElseThrow()).containsExactly(ACCEPTOR);

        transports.getLast().close();
        waitUntil(() -> dialer.findPeerDescription(ACCEPTOR).isEmpty());
    }

    @ParameterizedTest
    @CsvSource({"false, HEARTBEAT", "true, HEARTBEAT"})
    void deliversUnqueuedLanesWithAndWithoutDatagrams(boolean dialerHasUdpSocket, Lane lane) throws Exception {
        CertificateAuthority authority = new CertificateAuthority("test");
        PeerTransport dialer = createTransport(createConfig(DIALER, createTls(authority, "node1")));
        if (dialerHasUdpSocket) {
            dialer.startListening(new InetSocketAddress(LOOPBACK, 0), (_, _, _, _) -> {});
        }
        dialer.setPeerAddress(ACCEPTOR, startAcceptor(createTls(authority, "node2")));
        waitUntil(() -> dialer.isConnected(ACCEPTOR)
                && dialer.getMetrics().datagramBlockedPeerCount() == (dialerHasUdpSocket ? 0 : 1));

        for (byte[] payload : List.of(PAYLOAD, new byte[5_000])) {
            dialer.sendFrame(ACCEPTOR, lane, 0, payload);

            Delivery delivery = deliveries.take();
            if (payload.length > PAYLOAD.length && !dialerHasUdpSocket && Arrays.equals(delivery.payload(), PAYLOAD)) {
                // The first frame is also sent on the interactive connection, because its own is still being dialed.
                delivery = deliveries.take();
            }
            assertThat(delivery.lane()).isEqualTo(lane);
            assertThat(delivery.payload()).isEqualTo(payload);
        }
    }

    @Test
    void refusesDialerWithCertificateOfAnotherNode() throws Exception {
        CertificateAuthority authority = new CertificateAuthority("test");

        assertThat(dialWithCertificate(authority, authority.issueCredentials("node3", "localhost")))
                .contains("lacks the DNS name node1");
        assertThat(deliveries).isEmpty();
    }

    @Test
    void refusesDialerWithCertificateOfAnotherAuthority() throws Exception {
        CertificateAuthority authority = new CertificateAuthority("test");
        CertificateAuthority.Credentials foreign =
                new CertificateAuthority("test").issueCredentials("node1", "localhost");

        assertThatThrownBy(() -> dialWithCertificate(authority, foreign)).isInstanceOf(IOException.class);
        assertThat(deliveries).isEmpty();
    }

    @Test
    void refusesAcceptorWithCertificateOfAnotherNode() throws Exception {
        CertificateAuthority authority = new CertificateAuthority("test");
        SSLContext context =
                createJdkContext(authority, authority.issueCredentials("node3", LOOPBACK.getHostAddress()));
        try (ServerSocket server = context.getServerSocketFactory().createServerSocket(0, 1, LOOPBACK)) {
            createTransport(createConfig(DIALER, createTls(authority, "node1")))
                    .setPeerAddress(ACCEPTOR, getAddress(server));

            try (Socket socket = server.accept()) {
                assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(IOException.class);
            }
        }
    }

    @Test
    void endsTheSessionOfADialerWhoseAuthorityWasRetired() throws Exception {
        CertificateAuthority retired = new CertificateAuthority("retired");
        var acceptorTls = new AtomicReference<>(createTls(retired, "node2"));
        InetSocketAddress address = startReloadableAcceptor(acceptorTls::get);
        PeerTransport dialer = createTransport(createConfig(DIALER, createTls(retired, "node1")));
        dialer.setPeerAddress(ACCEPTOR, address);
        dialer.sendFrame(ACCEPTOR, Lane.SHARD, 0, PAYLOAD);
        assertThat(deliveries.take().payload()).isEqualTo(PAYLOAD);

        acceptorTls.set(createTls(new CertificateAuthority("current"), "node2"));
        waitUntil(() -> !dialer.isConnected(ACCEPTOR));
        dialer.sendFrame(ACCEPTOR, Lane.SHARD, 0, PAYLOAD);

        assertThat(deliveries.poll(500, TimeUnit.MILLISECONDS)).isNull();
    }

    @Test
    void endsTheSessionToAnAcceptorWhoseAuthorityWasRetired() throws Exception {
        CertificateAuthority retired = new CertificateAuthority("retired");
        var dialerTls = new AtomicReference<>(createTls(retired, "node1"));
        PeerTransport dialer = createTransport(createReloadableConfig(DIALER, dialerTls::get));
        dialer.setPeerAddress(ACCEPTOR, startAcceptor(createTls(retired, "node2")));
        waitUntil(() -> dialer.isConnected(ACCEPTOR));

        dialerTls.set(createTls(new CertificateAuthority("current"), "node1"));
        waitUntil(() -> !dialer.isConnected(ACCEPTOR));
        dialer.sendFrame(ACCEPTOR, Lane.SHARD, 0, PAYLOAD);

        assertThat(deliveries.poll(500, TimeUnit.MILLISECONDS)).isNull();
    }

    @Test
    void keepsTheSessionOfAnExpiredCertificateUntilItsAuthorityIsRetired() throws Exception {
        CertificateAuthority authority = new CertificateAuthority("test");
        var acceptorTls = new AtomicReference<>(createTls(authority, "node2"));
        var acceptorAddress = startReloadableAcceptor(acceptorTls::get);
        TlsIdentity identity = authority
                .issueCredentials("node1", "localhost", Duration.ofSeconds(4))
                .parseIdentity();
        PeerTransport dialer =
                createTransport(createConfig(DIALER, new PeerTls(List.of(authority.getCertificate()), identity)));
        dialer.setPeerAddress(ACCEPTOR, acceptorAddress);
        Instant expiryTime = identity.chain().getFirst().getNotAfter().toInstant();
        waitUntil(() -> dialer.isConnected(ACCEPTOR));
        waitUntil(() -> Instant.now().isAfter(expiryTime.plusMillis(300)));
        assertThat(dialer.isConnected(ACCEPTOR)).isTrue();

        acceptorTls.set(createTls(authority, "node2"));
        for (int sampleIndex = 0; sampleIndex < 20; sampleIndex++) {
            Thread.sleep(50);
            assertThat(dialer.isConnected(ACCEPTOR)).isTrue();
        }

        acceptorTls.set(createTls(new CertificateAuthority("next"), "node2"));
        waitUntil(() -> !dialer.isConnected(ACCEPTOR));
    }

    /** A session that ended would drop frames, or leave its peer disconnected. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheSessionThroughAChangeOfAuthority(boolean dialerHasUdpSocket) throws Exception {
        CertificateAuthority previous = new CertificateAuthority("previous");
        CertificateAuthority next = new CertificateAuthority("next");
        List<X509Certificate> both = List.of(previous.getCertificate(), next.getCertificate());
        var dialerTls = new AtomicReference<>(createTls(both, previous, "node1"));
        var acceptorTls = new AtomicReference<>(createTls(both, previous, "node2"));
        PeerTransport dialer = createTransport(createReloadableConfig(DIALER, dialerTls::get));
        if (dialerHasUdpSocket) {
            dialer.startListening(new InetSocketAddress(LOOPBACK, 0), (_, _, _, _) -> {});
        }
        dialer.setPeerAddress(ACCEPTOR, startReloadableAcceptor(acceptorTls::get));
        waitUntil(() -> dialer.isConnected(ACCEPTOR));

        dialerTls.set(createTls(both, next, "node1"));
        assertUninterruptedDelivery(dialer);
        acceptorTls.set(createTls(next, "node2"));
        dialerTls.set(createTls(next, "node1"));
        assertUninterruptedDelivery(dialer);

        assertThat(dialer.getPeersWithUnrepairedLoss()).isEmpty();
    }

    private void assertUninterruptedDelivery(PeerTransport dialer) throws InterruptedException {
        int frameCount = 1_500;
        for (int worker = 0; worker < frameCount; worker++) {
            dialer.sendFrame(ACCEPTOR, Lane.CONSENSUS, worker, PAYLOAD);
            assertThat(dialer.isConnected(ACCEPTOR)).isTrue();
            Thread.sleep(1);
        }
        for (int worker = 0; worker < frameCount; worker++) {
            assertThat(deliveries.take().worker()).isEqualTo(worker);
        }
    }

    @Test
    void replacesSilentConnection() throws Exception {
        try (ServerSocket server = new ServerSocket(0, 1, LOOPBACK)) {
            PeerTransport dialer = createTransport(createConfig(DIALER, null));
            dialer.setPeerAddress(ACCEPTOR, getAddress(server));

            try (Socket first = server.accept()) {
                first.getOutputStream().write(encodeRecord(StreamRecord.ACCEPTANCE, new byte[0]));
                server.accept().close();
            }

            assertThat(dialer.isConnected(ACCEPTOR)).isFalse();
        }
    }

    @Test
    void dropsFramesWhenQueueIsFullAndRecoversAtNewAddress() throws Exception {
        try (ServerSocket unresponsive = new ServerSocket(0, 10, LOOPBACK)) {
            PeerTransport dialer = createTransport(createConfig(DIALER, null));
            dialer.setPeerAddress(ACCEPTOR, getAddress(unresponsive));
            byte[] payload = new byte[1 << 20];
            for (int index = 0; index < 200; index++) {
                dialer.sendFrame(ACCEPTOR, Lane.STORAGE, 0, payload);
            }
            assertThat(dialer.getMetrics().droppedFrameCount()).isPositive();

            dialer.setPeerAddress(
                    ACCEPTOR,
                    InetSocketAddress.createUnresolved(
                            "localhost", startAcceptor(null).getPort()));

            do {
                dialer.sendFrame(ACCEPTOR, Lane.STORAGE, 0, PAYLOAD);
            } while (deliveries.poll(20, TimeUnit.MILLISECONDS) == null);
        }
    }

    @Test
    void tunnelsThroughProxyAndNamesDialer() throws Exception {
        try (ServerSocket proxy = new ServerSocket(0, 1, LOOPBACK)) {
            InetSocketAddress peer = startAcceptor(null);
            createTransport(new TransportConfig(
                            "cluster",
                            "settings",
                            DIALER,
                            () -> new byte[0],
                            _ -> true,
                            node -> "node" + node,
                            _ -> Optional.of(getAddress(proxy)),
                            null,
                            3_000,
                            0))
                    .setPeerAddress(ACCEPTOR, peer);

            try (Socket socket = proxy.accept()) {
                BufferedReader reader =
                        new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.ISO_8859_1));
                assertThat(reader.lines().takeWhile(line -> !line.isEmpty()))
                        .contains("CONNECT 127.0.0.1:%d HTTP/1.1".formatted(peer.getPort()), "Sagaledger-Node: node1");
                socket.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
                assertThat(reader.read()).isNotNegative();
            }
        }
    }

    private String dialWithCertificate(CertificateAuthority authority, CertificateAuthority.Credentials credentials)
            throws Exception {
        int port = startAcceptor(createTls(authority, "node2")).getPort();
        try (Socket socket =
                createJdkContext(authority, credentials).getSocketFactory().createSocket(LOOPBACK, port)) {
            return exchangeHandshake(
                    socket,
                    new Handshake(
                            ProtocolVersions.SUPPORTED, "cluster", "settings", DIALER, ACCEPTOR, 0, KEY, false, 0));
        }
    }

    /** Sends a handshake followed by a data frame, and returns everything that the acceptor answers. */
    private static String exchangeHandshake(Socket socket, Handshake handshake) throws IOException {
        return exchangeHandshake(socket, handshake.encode());
    }

    private static String exchangeHandshake(Socket socket, byte[] handshake) throws IOException {
        var records = new ByteArrayOutputStream();
        records.writeBytes(encodeRecord(StreamRecord.HANDSHAKE, handshake));
        records.writeBytes(encodeRecord(StreamRecord.PACKET, FIRST_DATA_PACKET));
        socket.getOutputStream().write(records.toByteArray());
        return new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
    }

    private static byte[] encodeRecord(int type, byte[] payload) {
        ByteBuf encoded = StreamRecord.encode(type, payload, ByteBufAllocator.DEFAULT);
        byte[] bytes = ByteBufUtil.getBytes(encoded);
        encoded.release();
        return bytes;
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(10);
        }
    }

    private static InetSocketAddress getAddress(ServerSocket server) {
        return new InetSocketAddress(LOOPBACK, server.getLocalPort());
    }

    private static TransportConfig createConfig(int node, PeerTls tls) {
        return createReloadableConfig(node, tls == null ? null : () -> tls);
    }

    private static TransportConfig createReloadableConfig(int node, Supplier<PeerTls> tls) {
        return new TransportConfig(
                "cluster",
                "settings",
                node,
                () -> new byte[] {(byte) node},
                _ -> true,
                id -> "node" + id,
                _ -> Optional.empty(),
                tls,
                TransportConfig.DEFAULT_SILENCE_TIMEOUT_MILLIS,
                0);
    }

    private PeerTransport createTransport(TransportConfig config) {
        transports.add(new PeerTransport(config, EventLoops.createGroup("peer-io", 1)));
        return transports.getLast();
    }

    private InetSocketAddress startAcceptor(PeerTls tls) throws IOException {
        return startReloadableAcceptor(tls == null ? null : () -> tls);
    }

    private InetSocketAddress startReloadableAcceptor(Supplier<PeerTls> tls) throws IOException {
        return createTransport(createReloadableConfig(ACCEPTOR, tls))
                .startListening(
                        new InetSocketAddress(LOOPBACK, 0),
                        (source, lane, worker, payload) -> deliveries.add(new Delivery(source, lane, worker, payload)));
    }

    private PeerTls createTls(CertificateAuthority authority, String name) throws Exception {
        return createTls(List.of(authority.getCertificate()), authority, name);
    }

    private PeerTls createTls(List<X509Certificate> trusted, CertificateAuthority issuer, String name)
            throws Exception {
        return new PeerTls(trusted, issuer.issueCredentials(name, "localhost").parseIdentity());
    }

    private SSLContext createJdkContext(CertificateAuthority trusted, CertificateAuthority.Credentials credentials)
            throws IOException {
        SslContext context = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(writeFile(trusted.getCredentials().certificate()).toFile())
                .keyManager(
                        writeFile(credentials.certificate()).toFile(),
                        writeFile(credentials.privateKey()).toFile())
                .build();
        return ((JdkSslContext) context).context();
    }

    private Path writeFile(String content) throws IOException {
        return Files.writeString(Files.createTempFile(directory, "tls", ".pem"), content);
    }
}
