package io.sagaledger.devcluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.transport.CertificateAuthority;
import io.sagaledger.transport.EventLoops;
import io.sagaledger.transport.Lane;
import io.sagaledger.transport.PeerTls;
import io.sagaledger.transport.PeerTransport;
import io.sagaledger.transport.TransportConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two real transports with TLS, whose link the proxy breaks without notice. */
@Timeout(60)
class ProxiedTransportTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
    private static final int DIALER = 0;
    private static final int ACCEPTOR = 1;

    private final Map<Integer, String> nodesByPort = new ConcurrentHashMap<>();
    private final BlockingQueue<Integer> deliveredFrameNumbers = new LinkedBlockingQueue<>();
    private final LinkProxy proxy = new LinkProxy(0, NetworkProfile.WAN, 2, () -> nodesByPort);
    private PeerTransport dialer;
    private PeerTransport acceptor;
    private InetSocketAddress acceptorAddress;
    private int frameCount;

    @BeforeEach
    void startTransports() throws Exception {
        var authority = new CertificateAuthority("test");
        dialer = createTransport(DIALER, authority);
        acceptor = createTransport(ACCEPTOR, authority);
        startListening(dialer, DIALER);
        acceptorAddress = startListening(acceptor, ACCEPTOR);
    }

    @AfterEach
    void stopTransports() {
        dialer.close();
        acceptor.close();
        proxy.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"block-connections", "mtu=1400", "mtu=600"})
    void replacesStalledConnectionWithoutLosingFrames(String action) throws InterruptedException {
        connectPeers();

        applyAction(action);

        assertFramesArriveInOrder();
        waitForMetrics(metrics -> metrics.streamTimeoutCount() > 0);
        assertFramesArriveInOrder();
        waitForMetrics(metrics -> metrics.streamBlockedPeerCount() == 0);
        assertFramesArriveInOrder();
    }

    @Test
    void keepsSessionAndReportsWhileEitherCarrierIsBlocked() throws InterruptedException {
        connectPeers();

        applyAction("tcp-mtu=0");
        assertFramesArriveInOrder();
        waitForMetrics(metrics -> metrics.streamBlockedPeerCount() == 1);
        assertFramesArriveInOrder();

        applyAction("udp-mtu=1200");
        assertFramesArriveInOrder();
        waitForMetrics(metrics -> metrics.streamBlockedPeerCount() == 0 && metrics.datagramBlockedPeerCount() == 1);
        assertFramesArriveInOrder();
    }

    @Test
    void retriesTlsHandshakeWithSmallerSegments() throws InterruptedException {
        applyAction("mtu=1400+udp-mtu=0");

        dialer.setPeerAddress(ACCEPTOR, acceptorAddress);
        waitForMetrics(_ -> dialer.isConnected(ACCEPTOR));

        assertFramesArriveInOrder();
        assertThat(dialer.getMetrics().streamTimeoutCount()).isPositive();
    }

    private void connectPeers() throws InterruptedException {
        dialer.setPeerAddress(ACCEPTOR, acceptorAddress);
        waitForMetrics(_ -> dialer.isConnected(ACCEPTOR));
        assertFramesArriveInOrder();
        assertFramesArriveInOrder();
    }

    private void assertFramesArriveInOrder() throws InterruptedException {
        int firstFrameNumber = frameCount;
        while (frameCount < firstFrameNumber + 20) {
            dialer.sendFrame(ACCEPTOR, Lane.CONSENSUS, frameCount++, new byte[5_000]);
            Thread.sleep(10);
        }
        for (int expected = firstFrameNumber; expected < frameCount; expected++) {
            assertThat(deliveredFrameNumbers.take()).isEqualTo(expected);
        }
    }

    private void waitForMetrics(Predicate<PeerTransport.Metrics> condition) throws InterruptedException {
        while (!condition.test(dialer.getMetrics())) {
            Thread.sleep(10);
        }
    }

    private void applyAction(String action) {
        proxy.getLinks()
                .assignCondition(new LinkCondition.Assignment(
                        Set.of(new Link("s1n1", "s2n1"), new Link("s2n1", "s1n1")),
                        LinkCondition.parseAction(action).orElseThrow()));
    }

    private InetSocketAddress startListening(PeerTransport transport, int node) throws IOException {
        InetSocketAddress address = transport.startListening(
                new InetSocketAddress(LOOPBACK, 0), (_, _, frameNumber, _) -> deliveredFrameNumbers.add(frameNumber));
        nodesByPort.put(address.getPort(), NodeIds.format(node));
        return address;
    }

    private PeerTransport createTransport(int node, CertificateAuthority authority) throws Exception {
        CertificateAuthority.Credentials issued = authority.issueCredentials(NodeIds.format(node), "localhost");
        var tls = new PeerTls(List.of(authority.getCertificate()), issued.parseIdentity());
        var config = new TransportConfig(
                "cluster",
                "settings",
                node,
                () -> new byte[0],
                _ -> true,
                NodeIds::format,
                _ -> Optional.of(new InetSocketAddress(LOOPBACK, proxy.getPort())),
                () -> tls,
                TransportConfig.DEFAULT_SILENCE_TIMEOUT_MILLIS,
                0);
        return new PeerTransport(config, EventLoops.createGroup("peer-io", 1));
    }
}
