package io.sagaledger.client;

import java.security.SecureRandom;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLContextSpi;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;

/**
 * Creates engines whose peer host is a fixed name, whichever address the URL has. A server name in the parameters is not enough: the JDK
 * also accepts a certificate that matches only the peer host.
 */
final class NamedPeerSslContext extends SSLContext {
    NamedPeerSslContext(SSLContext delegate, String peerHost) {
        super(new Spi(delegate, peerHost), delegate.getProvider(), delegate.getProtocol());
    }

    private static final class Spi extends SSLContextSpi {
        private final SSLContext delegate;
        private final String peerHost;

        Spi(SSLContext delegate, String peerHost) {
            this.delegate = delegate;
            this.peerHost = peerHost;
        }

        @Override
        protected SSLEngine engineCreateSSLEngine(String address, int port) {
            return delegate.createSSLEngine(peerHost, port);
        }

        @Override
        protected SSLEngine engineCreateSSLEngine() {
            return delegate.createSSLEngine(peerHost, -1);
        }

        @Override
        protected SSLParameters engineGetDefaultSSLParameters() {
            return delegate.getDefaultSSLParameters();
        }

        @Override
        protected SSLParameters engineGetSupportedSSLParameters() {
            return delegate.getSupportedSSLParameters();
        }

        @Override
        protected SSLSessionContext engineGetClientSessionContext() {
            return delegate.getClientSessionContext();
        }

        @Override
        protected SSLSessionContext engineGetServerSessionContext() {
            return delegate.getServerSessionContext();
        }

        @Override
        protected void engineInit(KeyManager[] keyManagers, TrustManager[] trustManagers, SecureRandom random) {
            throw new UnsupportedOperationException("the delegate is already initialized");
        }

        @Override
        protected SSLSocketFactory engineGetSocketFactory() {
            throw new UnsupportedOperationException("a socket would ignore peerHost=" + peerHost);
        }

        @Override
        protected SSLServerSocketFactory engineGetServerSocketFactory() {
            throw new UnsupportedOperationException("a socket would ignore peerHost=" + peerHost);
        }
    }
}
