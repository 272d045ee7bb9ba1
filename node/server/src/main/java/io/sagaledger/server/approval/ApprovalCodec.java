package io.sagaledger.server.approval;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.engine.context.ApprovalTask;
import io.sagaledger.engine.runtime.ApprovalBatch;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The wire format of approval posts and of their responses. */
final class ApprovalCodec {
    private static final JsonFactory JSON =
            new JsonFactoryBuilder().rootValueSeparator("").build();
    private static final String SIGNATURE_ALGORITHM = "HmacSHA256";
    private static final int TYPICAL_LINE_BYTES = 192;

    private ApprovalCodec() {}

    static byte[] encodeBody(ApprovalBatch batch) {
        ByteArrayOutputStream body = new ByteArrayOutputStream(batch.lines().size() * TYPICAL_LINE_BYTES);
        String site = NodeIds.formatSite(batch.site());
        try (JsonGenerator generator = JSON.createGenerator(body)) {
            for (ApprovalBatch.Line line : batch.lines()) {
                writeLine(generator, line, site);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return body.toByteArray();
    }

    private static void writeLine(JsonGenerator generator, ApprovalBatch.Line line, String site) throws IOException {
        ApprovalTask task = line.task();
        generator.writeStartObject();
        generator.writeStringField("type", task.cancel() ? "cancel" : "approve");
        generator.writeStringField("transfer_id", task.id().toApiString());
        generator.writeNumberField("epoch", line.epoch());
        generator.writeStringField("site", site);
        generator.writeNumberField("payer", task.payer());
        generator.writeNumberField("payee", task.payee());
        generator.writeNumberField("amount", task.amount());
        generator.writeStringField(
                "deadline", Instant.ofEpochMilli(task.deadlineMillis()).toString());
        generator.writeEndObject();
        generator.writeRaw('\n');
    }

    /** Returns the value of the signature header. */
    static String signBody(List<String> secrets, long timeSeconds, byte[] body) {
        return secrets.stream()
                .map(secret -> ",v1=" + computeSignature(secret, timeSeconds, body))
                .collect(Collectors.joining("", "t=" + timeSeconds, ""));
    }

    private static String computeSignature(String secret, long timeSeconds, byte[] body) {
        try {
            Mac mac = Mac.getInstance(SIGNATURE_ALGORITHM);
            mac.init(new SecretKeySpec(secret.getBytes(StandardCharsets.UTF_8), SIGNATURE_ALGORITHM));
            mac.update((timeSeconds + ".").getBytes(StandardCharsets.US_ASCII));
            return HexFormat.of().formatHex(mac.doFinal(body));
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("the JVM does not provide " + SIGNATURE_ALGORITHM, exception);
        }
    }
}
