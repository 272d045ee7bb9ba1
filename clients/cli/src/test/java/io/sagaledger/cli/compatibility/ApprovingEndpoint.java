package io.sagaledger.cli.compatibility;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** An approval endpoint that approves every saga and collects the cancel notices, if they are signed with one secret. */
final class ApprovingEndpoint implements AutoCloseable {
    private static final String ALGORITHM = "HmacSHA256";
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private final Set<String> cancelledIds = ConcurrentHashMap.newKeySet();
    private final Mac mac = Mac.getInstance(ALGORITHM);
    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

    ApprovingEndpoint(String signingSecret) throws IOException, GeneralSecurityException {
        mac.init(new SecretKeySpec(signingSecret.getBytes(StandardCharsets.UTF_8), ALGORITHM));
        server.createContext("/", this::handlePost);
        server.start();
    }

    String getUrl() {
        return "http://127.0.0.1:" + server.getAddress().getPort() + "/";
    }

    Set<String> getCancelledIds() {
        return Set.copyOf(cancelledIds);
    }

    private void handlePost(HttpExchange exchange) throws IOException {
        try (exchange) {
            String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
            if (!hasValidSignature(exchange.getRequestHeaders().getFirst("Sagaledger-Signature"), body)) {
                exchange.sendResponseHeaders(401, -1);
                return;
            }
            StringBuilder verdicts = new StringBuilder();
            for (JsonNode line :
                    MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(body).readAll()) {
                if (line.get("type").asText().equals("cancel")) {
                    cancelledIds.add(line.get("transfer_id").asText());
                } else {
                    verdicts.append(
                            "{\"transfer_id\":%s,\"verdict\":\"approved\"}\n".formatted(line.get("transfer_id")));
                }
            }
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(verdicts.toString().getBytes(StandardCharsets.UTF_8));
        }
    }

    private boolean hasValidSignature(String header, String body) {
        String seconds = header.substring("t=".length(), header.indexOf(','));
        byte[] signature = mac.doFinal((seconds + "." + body).getBytes(StandardCharsets.UTF_8));
        return header.contains("v1=" + HexFormat.of().formatHex(signature));
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
