package io.sagaledger.devcluster;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LinkProxyTest {
    private static final int READ_TIMEOUT_MILLIS = 30_000;
    private static final Duration S1_TO_S5_DELAY = Duration.ofMillis(80);
    private static final byte[] S1_TO_S5_DATAGRAM = {0, 0, 0, 4, 1, 2, 3, 4, 5};

    private ServerSocket peerListener;
    private LinkProxy proxy;
    private Socket dialer;

    @BeforeEach
    void startProxy() throws IOException {
        peerListener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        proxy = new LinkProxy(0, NetworkProfile.WAN, 2, () -> Map.of(0, "s1n1", peerListener.getLocalPort(), "s5n1"));
        dialer = new Socket(InetAddress.getLoopbackAddress(), proxy.getPort());
        dialer.setSoTimeout(READ_TIMEOUT_MILLIS);
    }

    @AfterEach
    void stopProxy() throws IOException {
        dialer.close();
        proxy.close();
        peerListener.close();
    }

    @Test
    void delaysBothDirections() throws IOException {
        try (Socket acceptor = openTunnel()) {
            // Only lower bounds, which a slow host cannot violate.
            assertThat(measureDelay(dialer, acceptor)).isGreaterThanOrEqualTo(S1_TO_S5_DELAY);
            assertThat(measureDelay(acceptor, dialer)).isGreaterThanOrEqualTo(S1_TO_S5_DELAY);
        }
    }

    @Test
    void cutsOneDirectionWithoutClosingTheConnection() throws IOException {
        try (Socket acceptor = openTunnel()) {
            proxy.getLinks().setCutLinks(Set.of(new Link("s1n1", "s5n1")));

            dialer.getOutputStream().write(1);
            acceptor.getOutputStream().write(2);

            assertReadTimesOut(acceptor);
            assertThat(dialer.getInputStream().read()).isEqualTo(2);
        }
    }

    @Test
    void deliversBytesAndEndOfStreamInOrderAfterHealing() throws IOException {
        byte[] payload = new byte[1 << 20];
        new Random(1).nextBytes(payload);
        try (Socket acceptor = openTunnel()) {
            proxy.getLinks().setCutLinks(Set.of(new Link("s1n1", "s5n1")));
            dialer.getOutputStream().write(payload);
            dialer.close();
            assertReadTimesOut(acceptor);

            proxy.getLinks().setCutLinks(Set.of());

            assertThat(acceptor.getInputStream().readAllBytes()).isEqualTo(payload);
        }
    }

    @Test
    void limitsBandwidthOfConnection() throws IOException {
        try (Socket acceptor = openTunnel()) {
            assignCondition("bandwidth=8");
            long startNanos = System.nanoTime();

            dialer.getOutputStream().write(new byte[500_000]);

            assertThat(acceptor.getInputStream().readNBytes(500_000)).hasSize(500_000);
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(S1_TO_S5_DELAY.plusMillis(500));
        }
    }

    @Test
    void relaysDatagramsWithDelayUnlessLinkIsCutOrLosesThem() throws IOException {
        try (var socket = new DatagramSocket(peerListener.getLocalSocketAddress())) {
            socket.setSoTimeout(READ_TIMEOUT_MILLIS);
            long startNanos = System.nanoTime();
            sendDatagram(socket);
            var received = new DatagramPacket(new byte[100], 100);
            socket.receive(received);
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(S1_TO_S5_DELAY);
            assertThat(Arrays.copyOf(received.getData(), received.getLength())).isEqualTo(S1_TO_S5_DATAGRAM);
            socket.setSoTimeout(4 * (int) S1_TO_S5_DELAY.toMillis());

            assignCondition("loss=100");
            sendDatagram(socket);
            assertThatThrownBy(() -> socket.receive(received)).isInstanceOf(SocketTimeoutException.class);

            assignCondition("loss=0");
            proxy.getLinks().setCutLinks(Set.of(new Link("s1n1", "s5n1")));
            sendDatagram(socket);
            assertThatThrownBy(() -> socket.receive(received)).isInstanceOf(SocketTimeoutException.class);
        }
    }

    @Test
    void refusesPortOutsideTheCluster() throws IOException {
        try (var otherListener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            assertThat(sendConnect("s1n1", otherListener.getLocalPort())).startsWith("HTTP/1.1 403");
        }
    }

    @Test
    void refusesUnknownDialer() throws IOException {
        assertThat(sendConnect("s9n9", peerListener.getLocalPort())).startsWith("HTTP/1.1 403");
    }

    private void assignCondition(String action) {
        proxy.getLinks()
                .assignCondition(new LinkCondition.Assignment(
                        Set.of(new Link("s1n1", "s5n1")),
                        LinkCondition.parseAction(action).orElseThrow()));
    }

    private void sendDatagram(DatagramSocket socket) throws IOException {
        socket.send(new DatagramPacket(
                S1_TO_S5_DATAGRAM, S1_TO_S5_DATAGRAM.length, InetAddress.getLoopbackAddress(), proxy.getPort()));
    }

    private Socket openTunnel() throws IOException {
        assertThat(sendConnect("s1n1", peerListener.getLocalPort())).startsWith("HTTP/1.1 200");
        Socket acceptor = peerListener.accept();
        acceptor.setSoTimeout(READ_TIMEOUT_MILLIS);
        return acceptor;
    }

    /** Returns the response head. */
    private String sendConnect(String nodeId, int port) throws IOException {
        String request = "CONNECT 127.0.0.1:%d HTTP/1.1\r\nSagaledger-Node: %s\r\n\r\n".formatted(port, nodeId);
        dialer.getOutputStream().write(request.getBytes(US_ASCII));
        DataInputStream input = new DataInputStream(dialer.getInputStream());
        StringBuilder head = new StringBuilder();
        while (head.indexOf("\r\n\r\n") < 0) {
            head.append((char) input.readByte());
        }
        return head.toString();
    }

    private static Duration measureDelay(Socket sender, Socket receiver) throws IOException {
        long startNanos = System.nanoTime();
        sender.getOutputStream().write(7);
        assertThat(receiver.getInputStream().read()).isEqualTo(7);
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    private static void assertReadTimesOut(Socket socket) throws IOException {
        socket.setSoTimeout(4 * (int) S1_TO_S5_DELAY.toMillis());
        assertThatThrownBy(socket.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
        socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    }
}
