package io.sagaledger.client;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;

/** A TCP relay on the loopback interface that can drop the bytes of its open connections without closing them. */
final class Firewall implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 200, InetAddress.getLoopbackAddress());
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicInteger generation = new AtomicInteger();

    private final AtomicLong uploadedBytes = new AtomicLong();
    private final AtomicLong uplinkFreeNanos = new AtomicLong(System.nanoTime());
    private volatile long nanosPerUploadedByte;

    Firewall(int targetPort) throws IOException {
        executor.execute(() -> acceptConnections(targetPort));
    }

    URI getUrl() {
        return URI.create("http://127.0.0.1:" + listener.getLocalPort());
    }

    /** Limits the sum of all connections' traffic towards the target. */
    void limitUplink(long bytesPerSecond) {
        nanosPerUploadedByte = 1_000_000_000 / bytesPerSecond;
    }

    long getUploadedBytes() {
        return uploadedBytes.get();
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
                executor.execute(() -> relayBytes(client, server, connectionGeneration, this::waitForUplink));
                executor.execute(() -> relayBytes(server, client, connectionGeneration, byteCount -> {}));
            }
        } catch (IOException ignored) {
            // The listener is closed.
        }
    }

    private void waitForUplink(int byteCount) {
        uploadedBytes.addAndGet(byteCount);
        long endNanos = uplinkFreeNanos.updateAndGet(
                freeNanos -> Math.max(freeNanos, System.nanoTime()) + byteCount * nanosPerUploadedByte);
        LockSupport.parkNanos(endNanos - System.nanoTime());
    }

    private void relayBytes(Socket source, Socket destination, int connectionGeneration, IntConsumer pacer) {
        byte[] buffer = new byte[8192];
        try (source;
                destination) {
            int byteCount;
            while ((byteCount = source.getInputStream().read(buffer)) >= 0) {
                pacer.accept(byteCount);
                if (generation.get() == connectionGeneration) {
                    destination.getOutputStream().write(buffer, 0, byteCount);
                }
            }
        } catch (IOException ignored) {
            // One side has closed the connection.
        }
    }
}
