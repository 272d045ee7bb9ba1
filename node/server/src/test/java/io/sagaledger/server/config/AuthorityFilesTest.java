package io.sagaledger.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.transport.CertificateAuthority;
import io.sagaledger.transport.Certificates;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuthorityFilesTest {
    private static final NodeAddress NEW_NODE =
            NodeAddress.createValidated(NodeIds.parse("s1n2"), "b.example", 7100, 7101);

    @TempDir
    private Path directory;

    private Path bundleFile;
    private AuthorityFiles files;
    private X509Certificate initialAuthority;
    private CertificateAuthority foreignAuthority;

    @BeforeEach
    void createClusterWithABundle() throws Exception {
        ClusterInitializer.initializeCluster(
                directory, new InitOptions(1, 5, 2, 7100, List.of("a.example"), true, null));
        files = new AuthorityFiles(directory);
        initialAuthority = files.loadAuthority().getCertificate();
        foreignAuthority = new CertificateAuthority("sagaledger production CA");
        bundleFile = directory.resolve("ca.crt");
        Files.writeString(bundleFile, foreignAuthority.getCredentials().certificate() + Files.readString(bundleFile));
    }

    @Test
    void newNodeGetsTheWholeBundleAndACertificateOfTheAuthorityWithTheKey() throws Exception {
        new ClusterDirectory(directory).prepareNode(NEW_NODE).writeFiles();

        X509Certificate issued = Certificates.parseCertificates(Files.readString(directory.resolve("s1n2/node.crt")))
                .getFirst();
        issued.verify(initialAuthority.getPublicKey());
        assertThat(issued.getIssuerX500Principal()).isEqualTo(initialAuthority.getSubjectX500Principal());
        assertThat(issued.getNotAfter()).isEqualTo(initialAuthority.getNotAfter());
        assertThat(directory.resolve("s1n2/ca.crt")).hasSameTextualContentAs(bundleFile);
    }

    @Test
    void refusesANewNodeIfTheKeyBelongsToNoAuthority() throws Exception {
        Files.writeString(bundleFile, foreignAuthority.getCredentials().certificate());

        assertThatThrownBy(() -> new ClusterDirectory(directory).prepareNode(NEW_NODE))
                .hasMessageContaining("the key belongs to none of the authorities");
    }

    @Test
    void changeOfAuthorityIsRepeatableAndKeepsForeignAuthorities() throws Exception {
        files.addNextAuthority();
        X509Certificate nextAuthority = files.loadNextAuthority().getCertificate();
        files.addNextAuthority();
        assertThat(files.listFingerprints()).hasSize(3);
        assertThat(files.loadAuthority().getCertificate()).isEqualTo(initialAuthority);

        files.switchAuthority();
        files.retireAuthorities();
        files.retireAuthorities();

        assertThat(Certificates.parseCertificates(Files.readString(bundleFile)))
                .containsExactly(foreignAuthority.getCertificate(), nextAuthority);
    }
}
