package io.sagaledger.bench.process;

import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * A child generator's connection to the process that started it. Each request is the index of a second, or {@link #RESULT_REQUEST}.
 * Each response is the new violations, and then a {@link LoadSample} or the {@link ChildResult}.
 */
public final class ParentLink {
    static final int RESULT_REQUEST = -1;

    private final Queue<String> violations = new ConcurrentLinkedQueue<>();
    private final CompletableFuture<IntFunction<LoadSample>> sampleSource = new CompletableFuture<>();
    private final CompletableFuture<ChildResult> result = new CompletableFuture<>();

    public void addViolation(String message) {
        violations.add(message);
    }

    public void setSampleSource(IntFunction<LoadSample> source) {
        sampleSource.complete(source);
    }

    public void setResult(ChildResult childResult) {
        result.complete(childResult);
    }

    /** Answers the parent's requests, and throws if it goes away before it has the result. */
    public void serveRequests(Path socketFile) throws IOException {
        try (SocketChannel socket = SocketChannel.open(UnixDomainSocketAddress.of(socketFile))) {
            var input = new DataInputStream(Channels.newInputStream(socket));
            var output = new ObjectOutputStream(new BufferedOutputStream(Channels.newOutputStream(socket)));
            output.flush();
            int request;
            do {
                request = input.readInt();
                Object response = request == RESULT_REQUEST
                        ? result.join()
                        : sampleSource.join().apply(request);
                output.writeObject(Stream.generate(violations::poll)
                        .takeWhile(Objects::nonNull)
                        .toArray(String[]::new));
                output.writeObject(response);
                output.reset();
                output.flush();
            } while (request != RESULT_REQUEST);
        }
    }
}
