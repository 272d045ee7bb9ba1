package io.sagaledger.transport;

import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;

/** Reads from the kernel whether a connection has lost a segment. */
final class TcpLossDetector {
    private final EpollSocketChannel socket;
    private final EpollTcpInfo info = new EpollTcpInfo();

    TcpLossDetector(EpollSocketChannel socket) {
        this.socket = socket;
    }

    /** Selects BBR for a connection that must carry the data of a lossy link. Unlike CUBIC, it keeps its rate under random loss. */
    void tolerateRandomLoss() {
        EventLoops.preferCongestionControl(socket, "bbr");
    }

    /** A retransmission that leaves the slow-start threshold unchanged is only a probe, as after a late acknowledgement. */
    boolean detectNewLoss() {
        long retransmissionCount = info.totalRetrans();
        long slowStartThreshold = info.sndSsthresh();
        return socket.isActive()
                && socket.tcpInfo(info).totalRetrans() != retransmissionCount
                && info.sndSsthresh() != slowStartThreshold;
    }
}
