package io.sagaledger.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

final class LoopbackPorts {
    private LoopbackPorts() {}

    /**
     * Returns a port for another process to bind with {@code SO_REUSEADDR}. It is left in {@code TIME_WAIT}, so that the kernel does not assign
     * it to a concurrent test meanwhile.
     */
    static int reservePort() throws IOException {
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var _ = new Socket(listener.getInetAddress(), listener.getLocalPort())) {
            listener.accept().close();
            return listener.getLocalPort();
        }
    }
}
