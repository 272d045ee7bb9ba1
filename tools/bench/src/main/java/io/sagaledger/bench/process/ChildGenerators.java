package io.sagaledger.bench.process;

import io.sagaledger.bench.metrics.ViolationLog;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.lang.management.ManagementFactory;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The generator processes that this one has started, because the connections of all banks exceed one process's limit on open files. */
public final class ChildGenerators implements AutoCloseable {

    private record Child(Process process, DataOutputStream output, ObjectInputStream input) {}

    private final ViolationLog violationLog;
    private final List<Process> processes = new ArrayList<>();
    private final List<Child> children = new ArrayList<>();
    private final Thread ownerThread = Thread.currentThread();
    private volatile boolean closed;

    /** The exit of a child with an error interrupts the calling thread, which may be waiting for it. */
    public ChildGenerators(ViolationLog violationLog) {
        this.violationLog = violationLog;
    }

    /** Starts {@code mainClass} with the options of this JVM. Its first argument is the socket for {@link ParentLink#serveRequests}. */
    public void startChild(Class<?> mainClass, List<String> arguments) throws IOException {
        Path directory = Files.createTempDirectory("sagaledger-bench");
        Path socketFile = directory.resolve("parent.socket");
        try (ServerSocketChannel server =
                ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(UnixDomainSocketAddress.of(socketFile))) {
            List<String> command = new ArrayList<>(List.of(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString()));
            command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
            command.addAll(
                    List.of("-cp", System.getProperty("java.class.path"), mainClass.getName(), socketFile.toString()));
            command.addAll(arguments);
            Process process = new ProcessBuilder(command)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            processes.add(process);
            var _ = process.onExit().thenRun(() -> {
                if (process.exitValue() != 0 && !closed) {
                    ownerThread.interrupt();
                }
            });
            SocketChannel socket = server.accept();
            children.add(new Child(
                    process,
                    new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(socket))),
                    new ObjectInputStream(new BufferedInputStream(Channels.newInputStream(socket)))));
        } finally {
            Files.deleteIfExists(socketFile);
            Files.delete(directory);
        }
    }

    public List<Long> getPids() {
        return processes.stream().map(Process::pid).toList();
    }

    public List<LoadSample> readSamples(int secondIndex) throws IOException {
        return callChildren(secondIndex, LoadSample.class);
    }

    /** Waits until the children have finished their checks and their cleanup. */
    public List<ChildResult> readResults() throws IOException {
        return callChildren(ParentLink.RESULT_REQUEST, ChildResult.class);
    }

    public boolean hasFailed() {
        return processes.stream().anyMatch(process -> !process.isAlive() && process.exitValue() != 0);
    }

    @Override
    public void close() {
        closed = true;
        processes.forEach(Process::destroyForcibly);
    }

    private <T> List<T> callChildren(int request, Class<T> responseType) throws IOException {
        for (Child child : children) {
            child.output().writeInt(request);
            child.output().flush();
        }
        List<T> responses = new ArrayList<>();
        for (Child child : children) {
            try {
                List.of((String[]) child.input().readObject()).forEach(violationLog::addViolation);
                responses.add(responseType.cast(child.input().readObject()));
            } catch (ClassNotFoundException | EOFException exception) {
                throw new IOException(
                        "the generator process with pid=%d did not answer"
                                .formatted(child.process().pid()),
                        exception);
            }
        }
        return responses;
    }
}
