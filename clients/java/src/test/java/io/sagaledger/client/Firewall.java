package io.sagaledger.client;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** A TCP relay on the loopback interface that can drop the bytes of its open connections without closing them. */
final class Firewall implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 200, InetAddress.getLoopbackAddress());
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicInteger generation = new AtomicInteger();

    Firewall(int targetPort) throws IOException {
        executor.execute(() -> acceptConnections(targetPort));
    }

    URI getUrl() {
        return URI.create("http://127.0.0.1:" + listener.getLocalPort());
    }

    /** New connections still work. */
    void dropOpenConnections() {
        generation.incrementAndGet();
    }

    @Override
    public void close() throws IOException {
        closeConnections();
    }

    void closeConnections() throws IOException {
        listener.close();
        executor.shutdownNow();
    }

    private void acceptConnections(int targetPort) {
        try {
            while (true) {
                Socket client = listener.accept();
                Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
                int connectionGeneration = generation.get();
                executor.execute(() -> relayBytes(client, server, connectionGeneration));
                executor.execute(() -> relayBytes(server, client, connectionGeneration));
            }
        } catch (IOException ignored) {
            // The listener is closed.
        }
    }

    private void relayBytes(Socket source, Socket destination, int connectionGeneration) {
        byte[] buffer = new byte[8192];
        try (source;
                destination) {
            int byteCount;
            while ((byteCount = source.getInputStream().read(buffer)) >= 0) {
                if (generation.get() == connectionGeneration) {
                    destination.getOutputStream().write(buffer, 0, byteCount);
                }
            }
        } catch (IOException ignored) {
            // One side has closed the connection.
        }
    }
}
