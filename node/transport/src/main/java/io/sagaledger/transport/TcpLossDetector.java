package io.sagaledger.transport;

import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Reads from the kernel whether a connection has lost a segment. While the connection must carry the data of a lossy link, it selects
 * BBR, which keeps its rate under random loss. Otherwise it selects CUBIC, because BBR stalls every 10 s to measure the round trip.
 */
final class TcpLossDetector {
    record Counters(long retransmissionCount, long slowStartThreshold) {}

    private final Supplier<Counters> counterReader;
    private final Consumer<String> algorithmSelector;
    private Counters counters = new Counters(0, 0);
    private boolean usesBbr;

    TcpLossDetector(Supplier<Counters> counterReader, Consumer<String> algorithmSelector) {
        this.counterReader = counterReader;
        this.algorithmSelector = algorithmSelector;
    }

    static TcpLossDetector createForSocket(EpollSocketChannel socket) {
        var info = new EpollTcpInfo();
        return new TcpLossDetector(
                () -> {
                    if (socket.isActive()) {
                        socket.tcpInfo(info);
                    }
                    return new Counters(info.totalRetrans(), info.sndSsthresh());
                },
                algorithm -> EventLoops.preferCongestionControl(socket, algorithm));
    }

    boolean detectNewLoss(boolean hasDatagramPath) {
        Counters previous = counters;
        counters = counterReader.get();
        // With CUBIC, a retransmission that leaves the threshold unchanged is only a probe. BBR never changes it.
        boolean lost = counters.retransmissionCount() != previous.retransmissionCount()
                && (usesBbr || counters.slowStartThreshold() != previous.slowStartThreshold());
        boolean needsBbr = !hasDatagramPath && (usesBbr || lost);
        if (needsBbr != usesBbr) {
            usesBbr = needsBbr;
            algorithmSelector.accept(usesBbr ? "bbr" : "cubic");
        }
        return lost;
    }
}
