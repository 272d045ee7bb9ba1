package io.sagaledger.devcluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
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
            if (!ClusterOptions.existsIn(getOwnerLink(firstPort)) && tryReserve(firstPort, firstPort + size - 1)) {
                return firstPort;
            }
        }
        throw new IOException("no range of %d free ports after %d reservations".formatted(size, MARKERS.size()));
    }

    /** Keeps {@link #reserveRange} from returning {@code firstPort} while {@code clusterDirectory} has a cluster, even a stopped one. */
    static void retainRange(int firstPort, Path clusterDirectory) {
        try {
            Files.deleteIfExists(getOwnerLink(firstPort));
            Files.createSymbolicLink(getOwnerLink(firstPort), clusterDirectory);
        } catch (IOException _) {
            // Another user owns the link, or its directory is read-only. The next start reports a port that was taken
            // meanwhile.
        }
    }

    private static Path getOwnerLink(int firstPort) {
        return Path.of(System.getProperty("java.io.tmpdir"), "sagaledger-ports-" + firstPort);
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
