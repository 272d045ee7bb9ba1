package io.sagaledger.server.approval;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.engine.history.SagaDetails;
import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.CurrencyCodes;
import io.sagaledger.model.GroupMembership;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The wire format of approval posts and of their responses. */
final class ApprovalCodec {
    private static final JsonFactory JSON =
            new JsonFactoryBuilder().rootValueSeparator("").build();
    private static final String SIGNATURE_ALGORITHM = "HmacSHA256";
    private static final int TYPICAL_LINE_BYTES = 320;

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
        generator.writeStringField(
                "type",
                switch (task.type()) {
                    case REQUEST -> task.role().getRequestType();
                    case CANCEL_NOTICE -> "cancel";
                    case CREDIT_NOTICE -> "credited";
                });
        generator.writeStringField("transfer_id", task.id().toApiString());
        generator.writeNumberField("epoch", line.epoch());
        generator.writeStringField("site", site);
        generator.writeNumberField("payer", task.payer());
        generator.writeNumberField("payee", task.payee());
        generator.writeNumberField("amount", task.amount());
        generator.writeStringField(
                "deadline", Instant.ofEpochMilli(task.deadlineMillis()).toString());
        if (task.description() != null) {
            writeDescription(generator, task.role(), task.description());
        }
        generator.writeEndObject();
        generator.writeRaw('\n');
    }

    private static void writeDescription(
            JsonGenerator generator, ApprovalRole role, ApprovalTask.Description description) throws IOException {
        SagaDetails details = description.details();
        generator.writeStringField("kind", formatConstant(description.kind()));
        generator.writeStringField("currency", CurrencyCodes.toCode(description.currencyNumber()));
        generator.writeStringField("reference", details.reference());
        generator.writeObjectFieldStart("metadata");
        if (!details.attributes().metadata().isEmpty()) {
            for (var pair : details.attributes().metadata().toMap().entrySet()) {
                generator.writeStringField(pair.getKey(), pair.getValue());
            }
        }
        generator.writeEndObject();
        if (role == ApprovalRole.PAYER) {
            generator.writeStringField("key", details.key().toString());
            GroupMembership group = details.attributes().group();
            if (group != null) {
                generator.writeStringField("group_id", group.groupId().toApiString());
                generator.writeNumberField("leg", group.legIndex());
            }
        }
        if (details.refundOf() != null) {
            generator.writeStringField("refund_of", details.refundOf().toApiString());
        }
        if (description.reason() != null) {
            generator.writeStringField("reason", formatConstant(description.reason()));
        }
        if (details.attributes().getReasonCode() != null) {
            generator.writeStringField("reason_code", details.attributes().getReasonCode());
        }
    }

    private static String formatConstant(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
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
