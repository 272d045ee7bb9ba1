package io.sagaledger.devcluster;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** Repeats an HTTP request to a local process that may still be starting. */
record StartupPoller(JavaProcesses processes, HttpClient.Builder httpBuilder) {
    private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
    private static final long POLL_INTERVAL_MILLIS = 100;
    private static final int LOG_TAIL_LINE_COUNT = 20;

    /** Throws, with the end of the log of {@code processName}, if that process exits or does not answer 200 in time. */
    void repeatUntilSuccess(String processName, long pid, HttpRequest.Builder request)
            throws IOException, InterruptedException {
        Instant deadline = Instant.now().plus(STARTUP_TIMEOUT);
        try (HttpClient http = httpBuilder.build()) {
            while (!isSuccessful(http, request.timeout(REQUEST_TIMEOUT).build())) {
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

    private static boolean isSuccessful(HttpClient http, HttpRequest request) throws InterruptedException {
        try {
            return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 200;
        } catch (IOException _) {
            return false;
        }
    }
}
