package io.sagaledger.server.config;

import io.netty.handler.codec.http2.Http2SecurityUtil;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SupportedCipherSuiteFilter;
import io.sagaledger.gateway.Gateway;
import io.sagaledger.transport.PeerTls;
import java.nio.file.Path;
import javax.net.ssl.SSLException;

/** The PEM files of one node. The API uses the node's own certificate unless another is configured. */
public record TlsFiles(Path caCertificate, Path certificate, Path privateKey, Path apiCertificate, Path apiPrivateKey) {
    static final String CA_CERTIFICATE_FILE = "ca.crt";
    static final String CERTIFICATE_FILE = "node.crt";
    static final String PRIVATE_KEY_FILE = "node.key";

    public PeerTls loadPeerTls() {
        try {
            return new PeerTls(caCertificate, certificate, privateKey);
        } catch (SSLException | IllegalArgumentException exception) {
            throw new ConfigException("cannot load the peer TLS files: " + exception.getMessage(), exception);
        }
    }

    public SslContext loadApiContext() {
        try {
            return SslContextBuilder.forServer(apiCertificate.toFile(), apiPrivateKey.toFile())
                    .protocols("TLSv1.3", "TLSv1.2")
                    .ciphers(Http2SecurityUtil.CIPHERS, SupportedCipherSuiteFilter.INSTANCE)
                    .applicationProtocolConfig(Gateway.APPLICATION_PROTOCOLS)
                    .build();
        } catch (SSLException | IllegalArgumentException exception) {
            throw new ConfigException("cannot load the API TLS files: " + exception.getMessage(), exception);
        }
    }
}
