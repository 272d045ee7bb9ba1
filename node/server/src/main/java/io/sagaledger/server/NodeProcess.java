package io.sagaledger.server;

import io.sagaledger.consensus.Health;
import io.sagaledger.gateway.BuildVersion;
import io.sagaledger.gateway.Release;
import io.sagaledger.replica.UnsupportedFeatureLevelException;
import io.sagaledger.server.config.NodeConfig;
import io.sagaledger.server.health.Watchdog;
import io.sagaledger.server.log.LogFormat;
import io.sagaledger.server.log.LogOutput;
import io.sagaledger.server.tls.TlsReloader;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a node as the whole process: a signal stops it gracefully, and a fatal error halts it at once. */
public final class NodeProcess {
    /** EX_SOFTWARE of sysexits.h. */
    private static final int FATAL_ERROR_STATUS = 70;

    /** EX_CONFIG of sysexits.h: a restart cannot help. */
    private static final int UNSUPPORTED_LEVEL_STATUS = 78;

    private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);

    private static final Duration LOG_FLUSH_TIMEOUT = Duration.ofSeconds(1);
    private static final PrintStream STANDARD_ERROR = System.err;

    private final LogOutput logOutput;

    public NodeProcess(LogFormat logFormat) {
        logOutput = LogOutput.start(STANDARD_ERROR, logFormat);
    }

    /** Starts the node and blocks until the process ends. */
    public void runNode(NodeConfig config) throws IOException, InterruptedException {
        System.setErr(new PrintStream(logOutput, true, STANDARD_ERROR.charset()));
        Thread.setDefaultUncaughtExceptionHandler((_, error) -> haltProcess(error));
        LOG.info("Starting sagaledger {}", BuildVersion.getVersion());
        try {
            if (config.tls() != null) {
                // The first signature builds a table. That takes a second longer behind the compilations that
                // preloading queues.
                TlsReloader.checkFiles(config.tls());
            }
            ClassPreloader.initializeClasses();
            var node = new NodeSupervisor(config, Release.CURRENT, this::createWatchdog, this::haltProcess);
            node.startNode();
            Runtime.getRuntime().addShutdownHook(new Thread(() -> stopProcess(node), "shutdown"));
        } catch (UnsupportedFeatureLevelException exception) {
            haltProcess(exception);
        } catch (IOException | RuntimeException exception) {
            // The caller prints the error and exits.
            logOutput.awaitWritten(LOG_FLUSH_TIMEOUT);
            System.setErr(STANDARD_ERROR);
            throw exception;
        }
        Thread.currentThread().join();
    }

    private Watchdog createWatchdog() {
        Watchdog watchdog = new Watchdog();
        watchdog.addCounter("log", Health.LOG_STALLED, logOutput::getCycleCount);
        return watchdog;
    }

    private void stopProcess(NodeSupervisor node) {
        try {
            node.stopGracefully();
            // After a signal the JVM would exit with 128 plus its number, which supervisors report as a failure.
            flushLogAndHalt(0);
        } catch (InterruptedException exception) {
            haltProcess(exception);
        }
    }

    /** Skips the shutdown hook: after a failed sync or a broken invariant, the node must acknowledge nothing more. */
    private void haltProcess(Throwable error) {
        if (error instanceof UnsupportedFeatureLevelException) {
            LOG.error("This node cannot run: {}", error.getMessage());
            flushLogAndHalt(UNSUPPORTED_LEVEL_STATUS);
        }
        try {
            LOG.error(
                    "Halting after a fatal error on thread {}: {}",
                    Thread.currentThread().getName(),
                    error.toString(),
                    error);
        } finally {
            flushLogAndHalt(FATAL_ERROR_STATUS);
        }
    }

    private void flushLogAndHalt(int status) {
        logOutput.awaitWritten(LOG_FLUSH_TIMEOUT);
        Runtime.getRuntime().halt(status);
    }
}
