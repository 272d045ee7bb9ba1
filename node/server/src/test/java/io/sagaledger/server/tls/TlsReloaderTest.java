package io.sagaledger.server.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.SslContext;
import io.sagaledger.server.config.TlsFiles;
import io.sagaledger.transport.CertificateAuthority;
import io.sagaledger.transport.CertificateAuthority.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsReloaderTest {
    private Path directory;
    private TlsFiles files;
    private CertificateAuthority authority;
    private TlsReloader reloader;
    private TlsStatus initialStatus;
    private Instant now = Instant.now();

    @BeforeEach
    void loadFiles(@TempDir Path temporaryDirectory) throws Exception {
        directory = temporaryDirectory;
        files = new TlsFiles(
                directory.resolve("ca.crt"),
                directory.resolve("node.crt"),
                directory.resolve("node.key"),
                directory.resolve("api.crt"),
                directory.resolve("api.key"));
        authority = new CertificateAuthority("cluster");
        Files.writeString(files.caCertificate(), authority.getCredentials().certificate());
        writeCredentials("node", authority.issueCredentials("s1n1", "localhost", Duration.ofDays(90)));
        writeApiCredentials(Duration.ofDays(10));
        reloader = new TlsReloader(files, "s1n1", () -> now);
        initialStatus = reloader.getStatus();
    }

    @Test
    void reportsAnExpiredApiCertificateUntilItIsReplaced() throws Exception {
        SslContext initialContext = reloader.getApiContext();
        assertThat(reloader.hasExpiredCertificate()).isFalse();

        now = now.plus(Duration.ofDays(11));
        reloader.pollFiles();
        assertThat(reloader.hasExpiredCertificate()).isTrue();
        assertThat(reloader.getStatus().getFirstExpiry().getKey()).isEqualTo("api");
        assertThat(reloader.getApiContext()).isSameAs(initialContext);

        writeApiCredentials(Duration.ofDays(100));
        reloader.pollFiles();
        assertThat(reloader.hasExpiredCertificate()).isFalse();
        assertThat(reloader.getStatus().getFirstExpiry().getKey()).isEqualTo("peer");
        assertThat(reloader.getApiContext()).isNotSameAs(initialContext);
    }

    @Test
    void reportsNoErrorForOnePollBetweenTheCertificateAndItsKey() throws Exception {
        Credentials renewed = authority.issueCredentials("s1n1", "localhost");

        Files.writeString(files.certificate(), renewed.certificate());
        reloader.pollFiles();
        assertThat(reloader.findReloadError()).isEmpty();
        checkRefusal("node.key is not the key of");

        Files.writeString(files.privateKey(), renewed.privateKey());
        reloader.pollFiles();
        assertThat(reloader.findReloadError()).isEmpty();
        assertThat(reloader.getStatus().certificate()).isNotEqualTo(initialStatus.certificate());
    }

    @Test
    void refusesCertificatesThatPeersWouldRefuse() throws Exception {
        writeCredentials("node", authority.issueCredentials("s2n1", "localhost"));
        checkRefusal("lacks the DNS name s1n1");

        writeCredentials("node", new CertificateAuthority("cluster").issueCredentials("s1n1", "localhost"));
        checkRefusal("no authority in tls.ca_certificate");

        writeCredentials("node", authority.issueCredentials("s1n1", "localhost", Duration.ofHours(-1)));
        checkRefusal("the peer certificate expired");

        writeCredentials("node", authority.issueCredentials("s1n1", "localhost"));
        now = now.minus(Duration.ofDays(2));
        checkRefusal("not valid before");
    }

    @Test
    void refusesAChainWhoseTrustedPartDidNotIssueTheCertificate() throws Exception {
        Credentials foreign = new CertificateAuthority("cluster").issueCredentials("s1n1", "localhost");

        writeCredentials(
                "node",
                new Credentials(
                        foreign.certificate() + authority.getCredentials().certificate(), foreign.privateKey()));

        checkRefusal("peers cannot verify tls.certificate");
    }

    @Test
    void refusesTruncatedEmptyAndMissingFiles() throws Exception {
        Files.writeString(
                files.caCertificate(), authority.getCredentials().certificate().substring(0, 200));
        checkRefusal("ca.crt: invalid PEM");

        Files.writeString(files.caCertificate(), "-----BEGIN CERTIFICATE-----\n!\n-----END CERTIFICATE-----\n");
        checkRefusal("ca.crt: invalid PEM");

        Files.writeString(files.caCertificate(), "");
        checkRefusal("ca.crt: no PEM certificate");

        Files.delete(files.caCertificate());
        checkRefusal("cannot read the TLS file");
        assertThatThrownBy(() -> new TlsReloader(files, "s1n1", () -> now)).hasMessageContaining("ca.crt");
    }

    @Test
    void loadsABundleWithByteOrderMarksAndCarriageReturns() throws Exception {
        String bundle =
                "\uFEFF" + new CertificateAuthority("other").getCredentials().certificate() + "\n\uFEFF"
                        + authority.getCredentials().certificate();
        Files.writeString(files.caCertificate(), bundle.replace("\n", "\r\n"));

        reloader.pollFiles();

        assertThat(reloader.getStatus().authorities()).hasSize(2).endsWith(initialStatus.issuer());
    }

    private void checkRefusal(String expectedError) {
        reloader.pollFiles();
        reloader.pollFiles();
        assertThat(reloader.findReloadError().orElseThrow()).contains(expectedError);
        assertThat(reloader.getStatus()).isEqualTo(initialStatus);
    }

    private void writeApiCredentials(Duration validity) throws Exception {
        writeCredentials("api", new CertificateAuthority("public").issueCredentials("api", "localhost", validity));
    }

    private void writeCredentials(String name, Credentials credentials) throws IOException {
        Files.writeString(directory.resolve(name + ".crt"), credentials.certificate());
        Files.writeString(directory.resolve(name + ".key"), credentials.privateKey());
    }
}
