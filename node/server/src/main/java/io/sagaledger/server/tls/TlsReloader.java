package io.sagaledger.server.tls;

import io.netty.handler.ssl.SslContext;
import io.sagaledger.server.config.ConfigException;
import io.sagaledger.server.config.TlsFiles;
import io.sagaledger.transport.PeerTls;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Provides the TLS contexts of new connections, and replaces them when the files change. The peer transport then replaces its connections. One
 * thread at a time polls, and any thread reads.
 */
public final class TlsReloader {
    public static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    public static final Duration EXPIRY_WARNING_PERIOD = Duration.ofDays(30);

    private static final Logger LOG = LoggerFactory.getLogger(TlsReloader.class);
    private static final Duration WARNING_INTERVAL = Duration.ofDays(1);

    private record Version(Map<Path, String> contents, TlsStatus status, PeerTls peerTls, SslContext apiContext) {}

    private final TlsFiles files;
    private final String nodeName;
    private final InstantSource clock;
    private volatile Version current;
    private volatile @Nullable String reloadError;
    private @Nullable String previousPollError;
    private Instant nextWarningTime = Instant.MIN;

    /** Accepts defective certificates, because there are no others yet, and a running node picks up their replacement. */
    public TlsReloader(TlsFiles files, String nodeName, InstantSource clock) {
        this.files = files;
        this.nodeName = nodeName;
        this.clock = clock;
        Map<Path, String> contents = TlsMaterial.readContents(files);
        TlsMaterial material = TlsMaterial.parseContents(files, contents);
        material.findDefect(nodeName, clock.instant())
                .ifPresent(defect -> LOG.error("TLS connections will fail: {}", defect));
        current = createVersion(contents, material);
    }

    /** Throws {@link ConfigException} if a file is unreadable or malformed, or a key does not match its certificate. */
    public static void checkFiles(TlsFiles files) {
        TlsMaterial.parseContents(files, TlsMaterial.readContents(files));
    }

    public PeerTls getPeerTls() {
        return current.peerTls();
    }

    public SslContext getApiContext() {
        return current.apiContext();
    }

    public TlsStatus getStatus() {
        return current.status();
    }

    /** Returns why the node does not use the current content of its files. */
    public Optional<String> findReloadError() {
        return Optional.ofNullable(reloadError);
    }

    public boolean hasExpiredCertificate() {
        return clock.instant().isAfter(getStatus().getFirstExpiry().getValue());
    }

    /** Compares contents instead of modification times, which a copy can preserve. Blocks on file reads. */
    public void pollFiles() {
        try {
            reloadChangedFiles();
            reloadError = null;
            previousPollError = null;
        } catch (ConfigException exception) {
            String error = String.valueOf(exception.getMessage());
            // A single poll can fall between the writes of a certificate and of its key.
            if (error.equals(previousPollError) && !error.equals(reloadError)) {
                LOG.warn("Keeping the previous TLS certificates: {}", error);
                reloadError = error;
            }
            previousPollError = error;
        }
        logExpiry();
    }

    private void reloadChangedFiles() {
        Map<Path, String> contents = TlsMaterial.readContents(files);
        if (contents.equals(current.contents())) {
            return;
        }
        TlsMaterial material = TlsMaterial.parseContents(files, contents);
        material.findDefect(nodeName, clock.instant()).ifPresent(defect -> {
            throw new ConfigException(defect);
        });
        current = createVersion(contents, material);
        nextWarningTime = Instant.MIN;
    }

    private void logExpiry() {
        Instant now = clock.instant();
        Map.Entry<String, Instant> expiry = getStatus().getFirstExpiry();
        Instant expiryTime = expiry.getValue();
        if (now.isBefore(nextWarningTime) || now.isBefore(expiryTime.minus(EXPIRY_WARNING_PERIOD))) {
            return;
        }
        nextWarningTime = now.plus(WARNING_INTERVAL);
        if (now.isAfter(expiryTime)) {
            LOG.error("The {} certificate expired at {}, so the node is not ready", expiry.getKey(), expiryTime);
        } else {
            LOG.warn("The {} certificate expires at {}; renew it", expiry.getKey(), expiryTime);
            nextWarningTime = expiryTime.isBefore(nextWarningTime) ? expiryTime : nextWarningTime;
        }
    }

    private static Version createVersion(Map<Path, String> contents, TlsMaterial material) {
        try {
            TlsStatus status = material.createStatus();
            var version = new Version(
                    contents,
                    status,
                    new PeerTls(material.authorities(), material.peer()),
                    material.createApiContext());
            LOG.info(
                    "Loaded TLS certificate={} authorities={} expiry_times={}",
                    status.certificate(),
                    status.authorities(),
                    status.expiryTimes());
            return version;
        } catch (SSLException | IllegalArgumentException exception) {
            throw new ConfigException("cannot load the TLS files: " + exception.getMessage(), exception);
        }
    }
}
