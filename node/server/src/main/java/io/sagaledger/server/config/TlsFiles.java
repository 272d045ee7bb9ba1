package io.sagaledger.server.config;

import java.nio.file.Path;
import java.util.List;

/** The PEM files of one node. The API uses the node's own certificate unless another is configured. */
public record TlsFiles(Path caCertificate, Path certificate, Path privateKey, Path apiCertificate, Path apiPrivateKey) {
    static final String CA_CERTIFICATE_FILE = "ca.crt";
    static final String CERTIFICATE_FILE = "node.crt";
    static final String PRIVATE_KEY_FILE = "node.key";

    public List<Path> listFiles() {
        return List.of(caCertificate, certificate, privateKey, apiCertificate, apiPrivateKey);
    }
}
