package io.sagaledger.devcluster;

import io.sagaledger.client.ClientConfig;
import io.sagaledger.client.admin.AdminClient;
import io.sagaledger.client.admin.AdminRequest;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** Repeats an HTTP request to a local process that may still be starting. */
record StartupPoller(JavaProcesses processes, ClientConfig config) {
    private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(5);
    static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
    private static final long POLL_INTERVAL_MILLIS = 100;
    private static final int LOG_TAIL_LINE_COUNT = 20;

    /** Throws, with the end of the log of {@code processName}, if that process exits or does not answer 200 in time. */
    void repeatUntilSuccess(String processName, long pid, URI baseUrl, AdminRequest request)
            throws IOException, InterruptedException {
        Instant deadline = Instant.now().plus(STARTUP_TIMEOUT);
        try (AdminClient admin = new AdminClient(config)) {
            while (!isSuccessful(admin, baseUrl, request)) {
                Thread.sleep(POLL_INTERVAL_MILLIS);
                if (processes.findProcess(processName, pid) == null
                        || Instant.now().isAfter(deadline)) {
                    List<String> log = Files.readAllLines(processes.getLogFile(processName));
                    throw new IOException("%s exited or did not become ready. The end of %s:\n%s"
                            .formatted(
                                    processName,
                                    processes.getLogFile(processName),
                                    String.join(
                                            "\n",
                                            log.subList(Math.max(0, log.size() - LOG_TAIL_LINE_COUNT), log.size()))));
                }
            }
        }
    }

    private static boolean isSuccessful(AdminClient admin, URI baseUrl, AdminRequest request)
            throws InterruptedException {
        try {
            admin.requestBytes(baseUrl, request);
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
