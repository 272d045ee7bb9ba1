package io.sagaledger.cli;

import io.sagaledger.client.ApiJson;
import java.io.IOException;
import java.net.http.HttpClient;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;

/** Initializes the JSON, TLS and HTTP classes on other cores while the main thread parses the command line. */
final class ClientPreloader {
    record Sample(long id, List<String> names) {}

    private ClientPreloader() {}

    /** The caller must await the result before it uses those classes, because two threads that initialize a cycle of classes can deadlock. */
    static CompletableFuture<Void> startPreloading() {
        return CompletableFuture.allOf(
                CompletableFuture.runAsync(ClientPreloader::initializeJson),
                CompletableFuture.runAsync(ClientPreloader::initializeTls));
    }

    private static void initializeJson() {
        try {
            ApiJson.parse(ApiJson.serialize(new Sample(1, List.of("name"))), Sample.class);
        } catch (IOException _) {
            // A command that needs JSON reports the failure itself.
        }
    }

    private static void initializeTls() {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, new TrustManager[0], null);
            SSLEngine engine = context.createSSLEngine();
            engine.setUseClientMode(true);
            engine.beginHandshake();
            HttpClient.newBuilder().sslContext(context).build().shutdownNow();
        } catch (GeneralSecurityException | IOException _) {
            // A command that needs TLS reports the failure itself.
        }
    }
}
