package io.sagaledger.server.approval;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.gateway.json.JsonOutput;
import io.sagaledger.gateway.json.LedgerJson;
import io.sagaledger.gateway.json.ParticipantNames;
import io.sagaledger.iso20022.DetailsSummary;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.CurrencyCodes;
import io.sagaledger.model.GroupMembership;
import io.sagaledger.model.IsoData;
import io.sagaledger.model.Reason;
import io.sagaledger.model.SagaDetails;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferKind;
import io.sagaledger.relay.LineEncoder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.InvalidKeyException;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Encodes the lines of one worker, and signs posts. */
final class ApprovalCodec implements LineEncoder {
    private static final Logger LOG = LoggerFactory.getLogger(ApprovalCodec.class);
    private static final long ERROR_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final String SIGNATURE_ALGORITHM = "HmacSHA256";
    private static final ThreadLocal<Mac> MACS = ThreadLocal.withInitial(ApprovalCodec::createMac);

    private static final byte[][] REQUEST_STARTS = Arrays.stream(ApprovalRole.values())
            .map(role -> encodeLineStart(role.getRequestType()))
            .toArray(byte[][]::new);
    private static final byte[] CANCEL_START = encodeLineStart("cancel");
    private static final byte[] CREDITED_START = encodeLineStart("credited");
    private static final byte[] COMPLETED_START = encodeLineStart("completed");
    private static final byte[] RECALL_REQUESTED_START = encodeLineStart("recall_requested");
    private static final byte[] RECALL_COMPLETED_START = encodeLineStart("recall_completed");
    private static final byte[] RECALL_COMPENSATED_START = encodeLineStart("recall_compensated");
    private static final byte[] EPOCH = JsonOutput.encodeTemplate(",'epoch':");
    private static final byte[] SITE = JsonOutput.encodeTemplate(",'site':");
    private static final byte[] PAYER = JsonOutput.encodeTemplate(",'payer':");
    private static final byte[] PAYEE = JsonOutput.encodeTemplate(",'payee':");
    private static final byte[] PAYER_PARTICIPANT = JsonOutput.encodeTemplate(",'payer_participant':");
    private static final byte[] PAYEE_PARTICIPANT = JsonOutput.encodeTemplate(",'payee_participant':");
    private static final byte[] AMOUNT = JsonOutput.encodeTemplate(",'amount':");
    private static final byte[] DEADLINE = JsonOutput.encodeTemplate(",'deadline':");
    private static final byte[] CURRENCY = JsonOutput.encodeTemplate(",'currency':");
    private static final byte[] REFERENCE = JsonOutput.encodeTemplate(",'reference':");
    private static final byte[] METADATA = JsonOutput.encodeTemplate(",'metadata':");
    private static final byte[] KEY = JsonOutput.encodeTemplate(",'key':");
    private static final byte[] TRANSACTION_ID = JsonOutput.encodeTemplate(",'transaction_id':");
    private static final byte[] GROUP_ID = JsonOutput.encodeTemplate(",'group_id':");
    private static final byte[] LEG = JsonOutput.encodeTemplate(",'leg':");
    private static final byte[] REFUND_OF = JsonOutput.encodeTemplate(",'refund_of':");
    private static final byte[] REASON_CODE = JsonOutput.encodeTemplate(",'reason_code':");
    private static final byte[] DOCUMENT = JsonOutput.encodeTemplate(",'document':");
    private static final byte[] DETAILS = JsonOutput.encodeTemplate(",'details':");
    private static final byte[] NO_METADATA = JsonOutput.encodeTemplate(",'metadata':{}");
    private static final byte[][] KINDS = LedgerJson.encodeTemplates(",'kind':'%s'", TransferKind.values());
    private static final byte[][] REASONS = LedgerJson.encodeTemplates(",'reason':'%s'", Reason.values());

    private Settings settings = Settings.EMPTY;
    private final JsonOutput output = new JsonOutput(new ParticipantNames(() -> settings));
    private final ByteBuf line = Unpooled.buffer();
    private final String site;
    private final AtomicLong formatFailureCount = new AtomicLong();
    private long nextErrorNanos = System.nanoTime();

    /** {@code site} is that of the owners, wherever the relay is. */
    ApprovalCodec(int site) {
        this.site = NodeIds.formatSite(site);
    }

    /** Returns how many lines were written without their ISO 20022 fields, including repetitions. Thread-safe. */
    long getFormatFailureCount() {
        return formatFailureCount.get();
    }

    private static byte[] encodeLineStart(String type) {
        return JsonOutput.encodeTemplate("{'type':'" + type + "','transfer_id':");
    }

    @Override
    public void writeLine(ApprovalTask task, long epoch, Settings ownerSettings, ByteWriter writer) {
        settings = ownerSettings;
        try {
            output.appendLine(line.clear(), _ -> writeFields(task, epoch, true));
        } catch (IllegalStateException failure) {
            // The task is replicated, so an exception that left this method would halt each owner in turn.
            reportFormatFailure(task, failure);
            output.appendLine(line.clear(), _ -> writeFields(task, epoch, false));
        }
        writer.writeBytes(line.array(), line.arrayOffset(), line.readableBytes());
    }

    private void reportFormatFailure(ApprovalTask task, IllegalStateException failure) {
        formatFailureCount.incrementAndGet();
        long nowNanos = System.nanoTime();
        if (nowNanos - nextErrorNanos >= 0) {
            nextErrorNanos = nowNanos + ERROR_INTERVAL_NANOS;
            LOG.error(
                    "The line with type={} for transfer_id={} is delivered without its ISO 20022 fields",
                    task.type(),
                    task.id().toApiString(),
                    failure);
        }
    }

    private void writeFields(ApprovalTask task, long epoch, boolean includesIsoFields) throws IOException {
        byte[] lineStart = switch (task.type()) {
            case REQUEST -> REQUEST_STARTS[task.role().getCode()];
            case CANCEL_NOTICE -> CANCEL_START;
            case CREDIT_NOTICE -> task.role() == ApprovalRole.PAYER ? COMPLETED_START : CREDITED_START;
            case RECALL_REQUESTED -> RECALL_REQUESTED_START;
            case RECALL_COMPLETED -> RECALL_COMPLETED_START;
            case RECALL_COMPENSATED -> RECALL_COMPENSATED_START;
        };
        output.writeTransferId(lineStart, task.id());
        output.writeNumber(EPOCH, epoch);
        output.writeString(SITE, site);
        output.writeNumber(PAYER, task.payer());
        output.writeNumber(PAYEE, task.payee());
        output.writeParticipant(PAYER_PARTICIPANT, task.payerParticipantId());
        output.writeParticipant(PAYEE_PARTICIPANT, task.payeeParticipantId());
        output.writeNumber(AMOUNT, task.amount());
        output.writeTime(DEADLINE, task.deadlineMillis());
        if (task.description() != null) {
            writeDescription(task.role(), task.description());
            if (includesIsoFields) {
                writeIsoFields(task, task.description());
            }
        }
        output.writeTemplate(JsonOutput.END_OBJECT);
    }

    private void writeDescription(ApprovalRole role, ApprovalTask.Description description) throws IOException {
        SagaDetails details = description.details();
        output.writeTemplate(KINDS[description.kind().ordinal()]);
        output.writeString(CURRENCY, CurrencyCodes.toCode(description.currencyNumber()));
        output.writeString(REFERENCE, details.reference());
        if (details.attributes().metadata().isEmpty()) {
            output.writeTemplate(NO_METADATA);
        } else {
            output.writeMetadata(METADATA, details.attributes().metadata());
        }
        // See TransferView.isTransactionIdVisibleTo.
        if (details.attributes().hasTransactionId()
                && (role == ApprovalRole.PAYER || !details.attributes().isUnclaimed())) {
            output.writeKey(TRANSACTION_ID, details.key());
        }
        if (role == (description.kind() == TransferKind.RECALL ? ApprovalRole.PAYEE : ApprovalRole.PAYER)) {
            output.writeKey(KEY, details.key());
            GroupMembership group = details.attributes().group();
            if (group != null) {
                output.writeTransferId(GROUP_ID, group.groupId());
                output.writeNumber(LEG, group.legIndex());
            }
        }
        if (details.refundOf() != null) {
            output.writeTransferId(REFUND_OF, details.refundOf());
        }
        if (description.reason() != null) {
            output.writeTemplate(REASONS[description.reason().ordinal()]);
        }
        if (details.attributes().getReasonCode() != null) {
            output.writeString(REASON_CODE, details.attributes().getReasonCode());
        }
    }

    private void writeIsoFields(ApprovalTask task, ApprovalTask.Description description) throws IOException {
        byte[] document = LineDocuments.writeDocument(task, description, settings);
        IsoData iso = description.details().attributes().iso();
        if (document != null) {
            output.writeUtf8(DOCUMENT, document, 0, document.length);
        } else if (iso != null && iso.paymentDetails().length > 0) {
            output.writeTemplate(DETAILS);
            output.writeWithGenerator(json -> {
                json.writeStartObject();
                for (var value :
                        DetailsSummary.summarizeDetails(iso.paymentDetails()).entrySet()) {
                    json.writeStringField(value.getKey(), value.getValue());
                }
                json.writeEndObject();
            });
        }
    }

    /** Returns the value of the signature header. */
    static String signBody(List<String> secrets, long timeSeconds, ByteBuf body) {
        return secrets.stream()
                .map(secret -> ",v1=" + computeSignature(secret, timeSeconds, body))
                .collect(Collectors.joining("", "t=" + timeSeconds, ""));
    }

    private static Mac createMac() {
        try {
            return Mac.getInstance(SIGNATURE_ALGORITHM);
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("the JVM does not provide " + SIGNATURE_ALGORITHM, exception);
        }
    }

    private static String computeSignature(String secret, long timeSeconds, ByteBuf body) {
        try {
            Mac mac = MACS.get();
            mac.init(new SecretKeySpec(secret.getBytes(StandardCharsets.UTF_8), SIGNATURE_ALGORITHM));
            mac.update((timeSeconds + ".").getBytes(StandardCharsets.US_ASCII));
            mac.update(body.nioBuffer());
            return HexFormat.of().formatHex(mac.doFinal());
        } catch (InvalidKeyException exception) {
            throw new IllegalStateException(SIGNATURE_ALGORITHM + " refused a signing secret", exception);
        }
    }
}
