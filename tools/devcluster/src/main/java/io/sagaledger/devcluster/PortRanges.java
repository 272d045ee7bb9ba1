package io.sagaledger.devcluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/** Reserves port ranges, so that clusters that start at the same time do not collide. */
final class PortRanges {
    private static final int FIRST_PORT = 12_000;
    private static final int FIRST_EPHEMERAL_PORT = 32_768;
    /** A listener on the last port of a range marks it as taken until this process exits. */
    private static final List<ServerSocket> MARKERS = new ArrayList<>();

    private PortRanges() {}

    /** Returns the first of {@code size - 1} free ports. */
    static synchronized int reserveRange(int size) throws IOException {
        for (int firstPort = FIRST_PORT; firstPort + size <= FIRST_EPHEMERAL_PORT; firstPort += size) {
            if (tryReserve(firstPort, firstPort + size - 1)) {
                return firstPort;
            }
        }
        throw new IOException("no range of %d free ports after %d reservations".formatted(size, MARKERS.size()));
    }

    static void checkFree(int port) throws IOException {
        try {
            new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
        } catch (IOException exception) {
            throw new IOException("port=%d is in use; choose another --base-port".formatted(port), exception);
        }
    }

    private static boolean tryReserve(int firstPort, int markerPort) {
        try {
            MARKERS.add(new ServerSocket(markerPort, 1, InetAddress.getLoopbackAddress()));
            for (int port = firstPort; port < markerPort; port++) {
                checkFree(port);
            }
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
