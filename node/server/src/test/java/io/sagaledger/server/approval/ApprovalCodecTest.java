package io.sagaledger.server.approval;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.iso20022.PaymentDetails;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.CurrencyCodes;
import io.sagaledger.model.Delivery;
import io.sagaledger.model.IsoData;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Reason;
import io.sagaledger.model.RecalledPayment;
import io.sagaledger.model.SagaDetails;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ApprovalCodecTest {
    private static final int ISO_PARTICIPANT_ID = Integer.MAX_VALUE;
    private static final int JSON_PARTICIPANT_ID = 1;
    private static final Settings SETTINGS = Settings.EMPTY
            .withParticipant(new Settings.Participant(JSON_PARTICIPANT_ID, "north", null, "secret"))
            .withParticipant(new Settings.Participant(ISO_PARTICIPANT_ID, "south", null, "secret")
                    .withDelivery(new Delivery(true, true, true, 1, true, true, "SOUTDEFFXXX")));

    /** The highest shard, and the sequence of a generation that starts in the year 6000. */
    private static final TransferId LONGEST_ID = new TransferId(4_095, (1L << 56) - 1, -1);

    private static final TransferId RECOVERED_ID = new TransferId(0x100, 1_800_000_000_000L * 512, 7);
    private static final Pattern MESSAGE_ID = Pattern.compile("(?:<MsgId>|<Assgnmt><Id>)([^<]*)");

    private final ApprovalCodec codec = new ApprovalCodec(1);

    @ParameterizedTest
    @EnumSource(
            value = ApprovalTask.Type.class,
            names = {"CANCEL_NOTICE", "CREDIT_NOTICE", "RECALL_COMPLETED", "RECALL_COMPENSATED"})
    void givesEachOutcomeOfALongTransferIdItsOwnMessageId(ApprovalTask.Type type) {
        List<String> messageIds = Stream.of(RECOVERED_ID, LONGEST_ID)
                .flatMap(id -> Stream.of(ApprovalRole.values()).map(role -> readMessageId(type, role, id)))
                .toList();

        assertThat(messageIds).doesNotHaveDuplicates().allMatch(messageId -> messageId.length() <= 35);
    }

    @ParameterizedTest
    @EnumSource(
            value = ApprovalTask.Type.class,
            names = {"REQUEST", "RECALL_REQUESTED"})
    void usesALongTransferIdAsTheMessageIdOfARequest(ApprovalTask.Type type) {
        assertThat(readMessageId(type, ApprovalRole.PAYEE, LONGEST_ID)).isEqualTo(LONGEST_ID.toApiString());
    }

    /** A line that is repeated across an upgrade must keep its id. */
    @Test
    void keepsTheMessageIdOfAnOutcomeThatFits() {
        var id = new TransferId(0xff, RECOVERED_ID.sequence(), 7);

        assertThat(readMessageId(ApprovalTask.Type.CREDIT_NOTICE, ApprovalRole.PAYEE, id))
                .isEqualTo("C-" + id.toApiString());
    }

    @Test
    void omitsOnlyTheIsoFieldsThatCannotBeWritten() {
        byte[] malformedDetails = {100};
        TransferAttributes attributes = TransferAttributes.NONE.withIso(
                new IsoData("M", 8, null, null, null, null, null, false, malformedDetails));

        for (int participantId : List.of(ISO_PARTICIPANT_ID, JSON_PARTICIPANT_ID)) {
            assertThat(writeLine(
                            ApprovalTask.Type.REQUEST, ApprovalRole.PAYEE, participantId, RECOVERED_ID, attributes))
                    .startsWith("{\"type\":\"approve_credit\",\"transfer_id\":\"" + RECOVERED_ID.toApiString())
                    .contains("\"currency\":\"EUR\"")
                    .endsWith("}\n")
                    .containsOnlyOnce("\"type\"")
                    .doesNotContain("document", "details");
        }

        assertThat(readMessageId(ApprovalTask.Type.REQUEST, ApprovalRole.PAYEE, RECOVERED_ID))
                .isEqualTo(RECOVERED_ID.toApiString());
        assertThat(codec.getFormatFailureCount()).isEqualTo(2);
    }

    @Test
    void staysWithinTheEstimateOfALineWhoseRemittanceHasOnlyControlCharacters() {
        byte[] details = PaymentDetails.ofRemittance("\u0001".repeat(15_000)).toByteArray();
        TransferAttributes attributes =
                TransferAttributes.NONE.withIso(new IsoData("M", 8, null, null, null, null, null, false, details));
        ApprovalTask task =
                createTask(ApprovalTask.Type.REQUEST, ApprovalRole.PAYEE, JSON_PARTICIPANT_ID, LONGEST_ID, attributes);

        assertThat(writeLine(task).length()).isBetween(6 * 15_000, task.estimateBytes());
    }

    private String readMessageId(ApprovalTask.Type type, ApprovalRole role, TransferId id) {
        String line = writeLine(
                type, role, ISO_PARTICIPANT_ID, id, TransferAttributes.NONE.withRecalled(new RecalledPayment(500, 1)));
        Matcher matcher = MESSAGE_ID.matcher(line);
        assertThat(matcher.find()).as(line).isTrue();
        return matcher.group(1);
    }

    private String writeLine(
            ApprovalTask.Type type,
            ApprovalRole role,
            int participantId,
            TransferId id,
            TransferAttributes attributes) {
        return writeLine(createTask(type, role, participantId, id, attributes));
    }

    private static ApprovalTask createTask(
            ApprovalTask.Type type,
            ApprovalRole role,
            int participantId,
            TransferId id,
            TransferAttributes attributes) {
        boolean isRecall = type.name().startsWith("RECALL");
        boolean isCompensated = type == ApprovalTask.Type.CANCEL_NOTICE || type == ApprovalTask.Type.RECALL_COMPENSATED;
        var description = new ApprovalTask.Description(
                isRecall ? TransferKind.RECALL : TransferKind.TRANSFER,
                CurrencyCodes.toNumber("EUR"),
                isCompensated ? Reason.EXPIRED : null,
                new SagaDetails(PackedKey.of("key"), null, isRecall ? LONGEST_ID : null, attributes),
                0);
        return new ApprovalTask(type, role, participantId, participantId, id, 1, 2, 500, 1_500, description);
    }

    private String writeLine(ApprovalTask task) {
        var line = new ByteWriter();
        codec.writeLine(task, 9, SETTINGS, line);
        return new String(new ByteReader(line.toByteArray()).readBytes(), StandardCharsets.UTF_8);
    }
}
