package io.sagaledger.server.config;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.storage.file.LocalFileSystem;
import io.sagaledger.storage.file.OwnerOnly;
import io.sagaledger.transport.CertificateAuthority;
import io.sagaledger.transport.CertificateAuthority.Credentials;
import io.sagaledger.transport.Certificates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The certificate authority in a cluster directory, and the nodes' TLS files that it issues. {@code ca.crt} lists the trusted
 * authorities in any order, and {@code ca.key} selects the one that issues.
 */
public final class AuthorityFiles {
    static final String KEY_FILE = "ca.key";

    private static final String NEXT_KEY_FILE = "next-ca.key";
    private static final String NAME_PREFIX = "sagaledger ";
    /** After the prefix, the first authority has the cluster's id, and each later one the time of its creation. */
    private static final Pattern GENERATED_SUBJECT =
            Pattern.compile("CN=" + NAME_PREFIX + "(\\p{XDigit}{16}|\\d{4}-\\d\\d-\\d\\dT[\\d:.]+Z)");

    private final Path directory;

    AuthorityFiles(Path directory) {
        this.directory = directory;
    }

    public boolean hasKey() {
        return Files.exists(directory.resolve(KEY_FILE));
    }

    /** Returns whether an authority has been added and does not issue yet. */
    public boolean hasNextAuthority() {
        return Files.exists(directory.resolve(NEXT_KEY_FILE));
    }

    public CertificateAuthority loadAuthority() throws IOException {
        return loadAuthority(directory.resolve(KEY_FILE));
    }

    private CertificateAuthority loadAuthority(Path keyFile) throws IOException {
        if (!Files.exists(keyFile)) {
            throw new ConfigException("%s does not exist, so no certificate can be issued".formatted(keyFile));
        }
        try {
            return CertificateAuthority.load(new Credentials(readBundle(), Files.readString(keyFile)));
        } catch (GeneralSecurityException exception) {
            throw new ConfigException(
                    "cannot issue certificates with %s and %s: %s"
                            .formatted(keyFile, getBundleFile(), exception.getMessage()),
                    exception);
        }
    }

    public CertificateAuthority loadNextAuthority() throws IOException {
        return loadAuthority(directory.resolve(NEXT_KEY_FILE));
    }

    CertificateAuthority createFirstAuthority(String clusterId) throws IOException, GeneralSecurityException {
        return createAuthority(clusterId, "", KEY_FILE);
    }

    /** Adds a new authority to the bundle, unless one has been added already. */
    public void addNextAuthority() throws IOException, GeneralSecurityException {
        if (!hasNextAuthority()) {
            // Some verifiers select an issuer by its name alone, so each authority has its own.
            createAuthority(Instant.now().toString(), readBundle().stripTrailing() + "\n", NEXT_KEY_FILE);
        }
    }

    /** Replaces the key of the issuing authority by that of the added one. */
    public void switchAuthority() throws IOException {
        Files.move(directory.resolve(NEXT_KEY_FILE), directory.resolve(KEY_FILE), StandardCopyOption.ATOMIC_MOVE);
        LocalFileSystem.syncEntries(directory);
    }

    /** Removes the generated authorities that no longer issue from the bundle. Those that the operator added stay. */
    public void retireAuthorities() throws IOException, GeneralSecurityException {
        X509Certificate issuer = loadAuthority().getCertificate();
        List<X509Certificate> remaining = Certificates.parseCertificates(readBundle()).stream()
                .filter(authority -> authority.equals(issuer)
                        || !GENERATED_SUBJECT
                                .matcher(authority.getSubjectX500Principal().getName())
                                .matches())
                .toList();
        writeCertificates(getBundleFile(), Certificates.encodeCertificates(remaining));
    }

    /** Copies the bundle into the directory of {@code node}, and returns that directory. */
    public Path writeNodeBundle(int node) throws IOException {
        Path nodeDirectory = Files.createDirectories(directory.resolve(NodeIds.format(node)), OwnerOnly.DIRECTORY);
        writeCertificates(nodeDirectory.resolve(TlsFiles.CA_CERTIFICATE_FILE), readBundle());
        return nodeDirectory;
    }

    /** Writes the bundle, a new certificate and its key into the directory of {@code node}, and returns the certificate. */
    public X509Certificate writeNodeFiles(CertificateAuthority authority, int node, String host, Duration validity)
            throws IOException, GeneralSecurityException {
        Credentials issued = authority.issueCredentials(NodeIds.format(node), host, validity);
        Path nodeDirectory = writeNodeBundle(node);
        writeCertificates(nodeDirectory.resolve(TlsFiles.CERTIFICATE_FILE), issued.certificate());
        ClusterInitializer.writePrivateFile(nodeDirectory.resolve(TlsFiles.PRIVATE_KEY_FILE), issued.privateKey());
        return Certificates.parseCertificates(issued.certificate()).getFirst();
    }

    /** Returns the fingerprints of the trusted authorities. */
    public List<String> listFingerprints() throws IOException, GeneralSecurityException {
        return Certificates.parseCertificates(readBundle()).stream()
                .map(Certificates::computeFingerprint)
                .toList();
    }

    /** The key is written last, so an interrupted run leaves no key without its certificate. */
    private CertificateAuthority createAuthority(String name, String previousBundle, String keyFile)
            throws IOException, GeneralSecurityException {
        CertificateAuthority authority = new CertificateAuthority(NAME_PREFIX + name);
        writeCertificates(
                getBundleFile(), previousBundle + authority.getCredentials().certificate());
        ClusterInitializer.writePrivateFile(
                directory.resolve(keyFile), authority.getCredentials().privateKey());
        return authority;
    }

    private Path getBundleFile() {
        return directory.resolve(TlsFiles.CA_CERTIFICATE_FILE);
    }

    private String readBundle() throws IOException {
        return Files.readString(getBundleFile());
    }

    private static void writeCertificates(Path file, String pem) throws IOException {
        ClusterInitializer.writePrivateFile(file, pem);
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
    }
}
