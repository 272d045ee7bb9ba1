package io.sagaledger.archive;

import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A SeaweedFS process that listens only on the loopback address, and creates a bucket at its first upload. */
final class S3Server implements AutoCloseable {
    static final Map<String, String> ENVIRONMENT =
            Map.of("AWS_ACCESS_KEY_ID", "test-key", "AWS_SECRET_ACCESS_KEY", "test-secret");

    private static final Duration START_TIMEOUT = Duration.ofSeconds(90);

    private final Process process;
    private final Path certificateFile;
    private final Map<String, Integer> ports = new HashMap<>();

    S3Server(Path directory) throws IOException, InterruptedException {
        certificateFile = directory.resolve("certificate.pem");
        new ProcessBuilder(
                        "openssl",
                        "req",
                        "-x509",
                        "-nodes",
                        "-newkey",
                        "rsa:2048",
                        "-subj",
                        "/CN=s3",
                        "-addext",
                        "subjectAltName=IP:127.0.0.1",
                        "-keyout",
                        "key.pem",
                        "-out",
                        certificateFile.toString())
                .directory(directory.toFile())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start()
                .waitFor();
        List<String> command = new ArrayList<>(List.of(
                "weed",
                "-logtostderr",
                "server",
                "-s3",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-dir=" + directory,
                "-master.peers=none",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=64",
                "-s3.port.iceberg=0",
                "-volume.minFreeSpace=0",
                "-volume.max=64",
                "-s3.cert.file=" + certificateFile,
                "-s3.key.file=" + directory.resolve("key.pem"),
                "-filer.localSocket=filer.sock",
                "-s3.localSocket=s3.sock"));
        List<String> options = new ArrayList<>(List.of("s3.port.https"));
        for (String service : List.of("master", "volume", "filer", "s3")) {
            options.addAll(List.of(service + ".port", service + ".port.grpc"));
        }
        for (String option : options) {
            ports.put(option, reservePort());
            command.add("-" + option + "=" + ports.get(option));
        }
        Path log = directory.resolve("server.log");
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        builder.environment().putAll(ENVIRONMENT);
        process = builder.start();
        waitUntilWritable(log);
    }

    /** Leaves the port in {@code TIME_WAIT}, so that the kernel does not assign it to a concurrent test while the server starts. */
    private static int reservePort() throws IOException {
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var _ = new Socket(listener.getInetAddress(), listener.getLocalPort())) {
            listener.accept().close();
            return listener.getLocalPort();
        }
    }

    static boolean isInstalled() {
        return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                .anyMatch(directory -> Files.isExecutable(Path.of(directory, "weed")));
    }

    ObjectStore openStore(String prefix, Map<String, String> environment) {
        return new S3ObjectStore(S3Settings.parse(createUrl("http", prefix), environment));
    }

    ObjectStore openTlsStore(String prefix) {
        Map<String, String> environment = new HashMap<>(ENVIRONMENT);
        environment.put("AWS_CA_BUNDLE", certificateFile.toString());
        return new S3ObjectStore(S3Settings.parse(createUrl("https", prefix), environment));
    }

    URI createUrl(String scheme, String prefix) {
        return URI.create("s3://ledger/%s?endpoint=%s://127.0.0.1:%d"
                .formatted(prefix, scheme, ports.get(scheme.equals("https") ? "s3.port.https" : "s3.port")));
    }

    private void waitUntilWritable(Path log) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
        while (true) {
            try (ObjectStore store = openStore("", ENVIRONMENT)) {
                store.putObject("probe", new byte[1]);
                // Once the first upload has created a volume, the server delays all others until 15 s after its start.
                // That exceeds the socket timeout, so the client repeats the upload,
                // and the server completes both attempts.
                store.putObject("probe", new byte[1]);
                return;
            } catch (IOException error) {
                if (!process.isAlive() || System.nanoTime() > deadlineNanos) {
                    close();
                    throw new IOException("weed did not start: " + Files.readString(log), error);
                }
                Thread.sleep(100);
            }
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
