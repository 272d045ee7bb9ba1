package io.sagaledger.server.format;

import com.google.protobuf.Descriptors;
import com.google.protobuf.GeneratedMessage;
import com.google.protobuf.ProtocolMessageEnum;
import io.github.classgraph.ClassGraph;
import io.github.classgraph.ScanResult;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.Coded;
import io.sagaledger.consensus.ConsensusSamples;
import io.sagaledger.engine.context.KeyHasher;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.context.SagaConfig;
import io.sagaledger.engine.history.GroupRecord;
import io.sagaledger.engine.history.HistoryAppender;
import io.sagaledger.engine.history.OperatorWriteRecord;
import io.sagaledger.engine.history.TransferRecord;
import io.sagaledger.engine.message.CapMessage;
import io.sagaledger.engine.message.Credit;
import io.sagaledger.engine.message.GroupMessage;
import io.sagaledger.engine.message.Message;
import io.sagaledger.engine.message.MessageCodec;
import io.sagaledger.engine.message.Stamp;
import io.sagaledger.engine.message.StepRequest;
import io.sagaledger.ledger.Account;
import io.sagaledger.ledger.Ledger;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.Counterparty;
import io.sagaledger.model.CurrencyCodes;
import io.sagaledger.model.Delivery;
import io.sagaledger.model.Limits;
import io.sagaledger.model.NetDebitCap;
import io.sagaledger.model.Patch;
import io.sagaledger.model.PositionTable;
import io.sagaledger.model.Reason;
import io.sagaledger.model.RecalledPayment;
import io.sagaledger.model.ReplayGuard;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.ResponseCodec;
import io.sagaledger.model.Retention;
import io.sagaledger.model.SagaDetails;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransactionIdState;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.api.Operations;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.model.operation.loss.BookLoss;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.settings.PutRetention;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.HistoryWriter;
import io.sagaledger.replica.machine.Sharding;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Pins the bytes that nodes store or exchange. Each list of types comes from the product, so an addition fails until it has golden bytes. */
class GoldenBytesTest {
    private static final long HISTORY_OFFSET = 5_000;
    private static final int LAST_LEVEL_2_STEP_CODE = 8;

    @Test
    void pinsEveryEnumCode() throws IOException {
        GoldenFile golden = new GoldenFile("enum-codes");
        try (ScanResult classes = scanClasses()) {
            for (Class<?> type :
                    classes.getClassesImplementing(Coded.class).getEnums().loadClasses()) {
                // The body of a constant is a subclass without constants.
                for (Object constant : type.isEnum() ? type.getEnumConstants() : new Object[0]) {
                    String name = type.getName().substring(type.getPackageName().length() + 1) + "."
                            + ((Enum<?>) constant).name();
                    golden.addBytes(name, new byte[] {(byte) ((Coded) constant).getCode()});
                }
            }
        }
        golden.assertUnchanged();
    }

    /** The bytes of a field are its number and its type. */
    @Test
    void pinsEveryProtobufField() throws IOException, ReflectiveOperationException {
        GoldenFile golden = new GoldenFile("protobuf-fields");
        try (ScanResult classes = scanClasses()) {
            for (Class<?> type : classes.getSubclasses(GeneratedMessage.class).loadClasses()) {
                var message =
                        (Descriptors.Descriptor) type.getMethod("getDescriptor").invoke(null);
                for (Descriptors.FieldDescriptor field : message.getFields()) {
                    golden.addBytes(field.getFullName() + (field.isRepeated() ? "[]" : ""), new byte[] {
                        (byte) field.getNumber(),
                        (byte) field.toProto().getType().getNumber()
                    });
                }
            }
            for (Class<?> type :
                    classes.getClassesImplementing(ProtocolMessageEnum.class).loadClasses()) {
                var enumeration = (Descriptors.EnumDescriptor)
                        type.getMethod("getDescriptor").invoke(null);
                enumeration
                        .getValues()
                        .forEach(value -> golden.addBytes(value.getFullName(), new byte[] {(byte) value.getNumber()}));
            }
        }
        golden.assertUnchanged();
    }

    private static ScanResult scanClasses() {
        return new ClassGraph()
                .acceptPackages("io.sagaledger")
                .enableClassInfo()
                .ignoreClassVisibility()
                .scan();
    }

    @Test
    void pinsEveryOperation() throws IOException {
        GoldenFile golden = new GoldenFile("operations");
        golden.<Request>addSamples(
                Operations.ALL.stream().map(spec -> spec.type().asSubclass(Request.class)),
                Request::writeTo,
                Operations::readRequest);
        SubmitVerdict verdict = SampleGenerator.FULL.createSample(SubmitVerdict.class);
        golden.<Request>addValue(
                "SubmitVerdict/txId",
                new SubmitVerdict(
                        verdict.id(), verdict.role(), verdict.approved(), verdict.epoch(), verdict.reasonCode(), "s92"),
                Request::writeTo,
                Operations::readRequest);
        golden.<Request>addValue(
                "RejectHold/returnKey",
                new RejectHold(verdict.id(), "LEGL", "s93"),
                Request::writeTo,
                Operations::readRequest);
        golden.<Request>addValue(
                "PutRetention/guarded",
                new PutRetention(
                        1,
                        2,
                        Patch.ofAbsent(),
                        Patch.ofAbsent(),
                        Retention.DEFAULT.withReplayGuard(new ReplayGuard(3, 4))),
                Request::writeTo,
                Operations::readRequest);
        golden.<Request>addValue(
                "PutParticipant/pull",
                SampleGenerator.MINIMAL
                        .createSample(PutParticipant.class)
                        .withDelivery(new Delivery.Change(true, false, null, 5)),
                Request::writeTo,
                Operations::readRequest);
        golden.<Request>addValue(
                "CreateTransfer/attested",
                new CreateTransfer(15, "key", 11, 16, 10_000, null, false, true)
                        .withAttestation(SampleGenerator.FULL.createSample(Response.Attestation.class)),
                Request::writeTo,
                Operations::readRequest);
        golden.<Request>addValue(
                "CreateTransfer/transaction",
                new CreateTransfer(15, "TX-1", 11, 16, 10_000, null, false, true)
                        .withOptions(null, TransferAttributes.NONE.withTransactionIdState(TransactionIdState.PRESENT))
                        .withDeadline(17)
                        .withClaimChecked(true),
                Request::writeTo,
                Operations::readRequest);
        golden.<Request>addValue(
                "CreateRefund/details",
                SampleGenerator.MINIMAL
                        .createSample(CreateRefund.class)
                        .withDetails("reference", TransferAttributes.NONE.withRecalled(new RecalledPayment(7, 8))),
                Request::writeTo,
                Operations::readRequest);
        FencedWrite fenced = SampleGenerator.FULL.createSample(FencedWrite.class);
        golden.<Request>addValue(
                "FencedWrite/waited",
                new FencedWrite(fenced.write(), fenced.deadlineMillis(), fenced.key(), 800),
                Request::writeTo,
                Operations::readRequest);
        golden.<Request>addValue(
                "BookLoss/counterparty",
                new BookLoss(1, "key", 2, new Counterparty(3, 4)),
                Request::writeTo,
                Operations::readRequest);
        golden.<Request>addValue(
                "FencedWrite/conditional",
                new FencedWrite(fenced.write(), fenced.deadlineMillis(), fenced.key(), 0, 7L),
                Request::writeTo,
                Operations::readRequest);
        golden.assertUnchanged();
    }

    @Test
    void pinsEveryResponse() throws IOException {
        GoldenFile golden = new GoldenFile("responses");
        golden.addSamples(
                SampleGenerator.streamVariants(Response.class),
                ResponseCodec::writeResponse,
                ResponseCodec::readResponse);
        golden.assertUnchanged();
    }

    @Test
    void pinsEveryChannelMessage() throws IOException {
        GoldenFile golden = new GoldenFile("channel-messages");
        golden.addSamples(
                Stream.<Class<? extends Message>>concat(
                        SampleGenerator.streamVariants(Message.class).filter(Class::isRecord),
                        Stream.concat(
                                SampleGenerator.streamVariants(GroupMessage.class),
                                SampleGenerator.streamVariants(CapMessage.class))),
                MessageCodec::writeMessage,
                MessageCodec::readMessage);
        golden.<Message>addValue(
                "QuotaRequest/single",
                new Message.QuotaRequest(
                        SampleGenerator.FULL
                                .createSample(Message.QuotaRequest.class)
                                .id(),
                        1),
                MessageCodec::writeMessage,
                MessageCodec::readMessage);
        var pullingBank = new Settings.Participant(1, "bank", null, "secret")
                .withDelivery(new Delivery(true, false, true, 5, false));
        golden.<Message>addValue(
                "SettingsSnapshot/pull",
                new Message.SettingsSnapshot(Settings.EMPTY.withParticipant(pullingBank)),
                MessageCodec::writeMessage,
                MessageCodec::readMessage);
        golden.<Message>addValue(
                "SettingsSnapshot/cap",
                new Message.SettingsSnapshot(Settings.EMPTY.withCaps(
                        Settings.EMPTY.caps().plus(NetDebitCap.toId(1, "EUR"), new NetDebitCap(900, 7)))),
                MessageCodec::writeMessage,
                MessageCodec::readMessage);
        var request = StepRequest.create(2, Step.Name.CREDIT, 12, new TransferId(1, 13, 14))
                .setTerms(15, 11, CurrencyCodes.toNumber("EUR"), 16);
        golden.<Message>addValue(
                "Credit",
                Credit.createWorkingCopy()
                        .startCredit(13, 14, 1_000)
                        .setParties(15, 11, 17)
                        .setAmount(CurrencyCodes.toNumber("EUR"), 16),
                MessageCodec::writeMessage,
                MessageCodec::readMessage);
        Stamp stamp = SampleGenerator.FULL.createSample(Stamp.class);
        golden.<Message>addValue("StepRequest/credit", request, MessageCodec::writeMessage, MessageCodec::readMessage);
        golden.<Message>addValue(
                "StepReply/credit",
                request.createReply(16, null, 17, stamp),
                MessageCodec::writeMessage,
                MessageCodec::readMessage);
        golden.assertUnchanged();
    }

    @Test
    void pinsEveryHistoryRecord() throws IOException {
        checkHistoryRecords(new GoldenFile("history-records"), FeatureLevel.LEVEL_2);
    }

    @Test
    void pinsEveryHistoryRow() throws IOException {
        checkHistoryRecords(new GoldenFile("history-rows"), FeatureLevel.LEVEL_4);
    }

    @Test
    void pinsEveryStampedHistoryRow() throws IOException {
        GoldenFile golden = new GoldenFile("stamped-history-rows");
        var id = new TransferId(1, 13, 14);
        createAppender(golden, FeatureLevel.LATEST, "Entry.CREDIT/leg").appendLegCredit(createAccount(), 25, id, 15, 1);
        createAppender(golden, FeatureLevel.LATEST, "Entry.CREDIT/irrevocable")
                .appendCredit(createAccount(), 25, id, 1_699_999_999_900L);
        PositionTable totals = PositionTable.createWithCounts();
        totals.addPayment(22, 23, CurrencyCodes.toNumber("EUR"), 25, 2);
        createAppender(golden, FeatureLevel.LATEST, "Window").appendWindow(1, HISTORY_OFFSET - 100, totals);
        checkHistoryRecords(golden, FeatureLevel.LATEST);
    }

    private static void checkHistoryRecords(GoldenFile golden, int featureLevel) throws IOException {
        for (SampleGenerator generator : SampleGenerator.values()) {
            for (TransferKind kind : TransferKind.values()) {
                createAppender(golden, featureLevel, generator.formatName("Transfer." + kind))
                        .appendTransfer(createTransfer(generator, kind, featureLevel));
            }
        }
        for (AccountEntry.Type type : AccountEntry.Type.values()) {
            HistoryAppender appender = createAppender(golden, featureLevel, "Entry." + type);
            switch (type) {
                case SETTLE -> appender.appendSettleEntry(createAccount(), 25, HISTORY_OFFSET - 60);
                case OPENING -> appender.appendEntry(createAccount(), type, 25, null);
                default -> appender.appendEntry(createAccount(), type, 25, new TransferId(1, 13, 14));
            }
        }
        golden.assertUnchanged();
    }

    @Test
    void pinsTheCreditOfALeg() throws IOException {
        GoldenFile golden = new GoldenFile("leg-credit-rows");
        createAppender(golden, FeatureLevel.LEVEL_4, "Entry.CREDIT")
                .appendLegCredit(createAccount(), 25, new TransferId(1, 13, 14), 15, 0);
        golden.assertUnchanged();
    }

    @Test
    void pinsTheAuditLogRecord() throws IOException {
        GoldenFile golden = new GoldenFile("audit-log-records");
        createAppender(golden, FeatureLevel.LATEST, "OperatorWrite")
                .appendOperatorWrite(new OperatorWriteRecord(
                        HISTORY_OFFSET - 100, 1_700_000_000_000L, "init", 1, new Deposit(21, "key", 25)));
        golden.assertUnchanged();
    }

    @Test
    void pinsTheGroupRecord() throws IOException {
        GoldenFile golden = new GoldenFile("group-records");
        createAppender(golden, FeatureLevel.LATEST, "Group")
                .appendGroup(SampleGenerator.FULL.createSample(GroupRecord.class));
        golden.assertUnchanged();
    }

    @Test
    void pinsEveryWalRecord() throws IOException {
        GoldenFile golden = new GoldenFile("wal-records");
        ConsensusSamples.addWalRecords(golden);
        golden.assertUnchanged();
    }

    @Test
    void pinsEveryConsensusMessage() throws IOException {
        GoldenFile golden = new GoldenFile("consensus-messages");
        ConsensusSamples.addMessages(golden);
        golden.assertUnchanged();
    }

    private static TransferRecord createTransfer(SampleGenerator generator, TransferKind kind, int featureLevel) {
        var transfer = new TransferRecord(
                generator.createSample(TransferId.class), kind, "EUR", generator.createSample(Long.class, "amount"));
        // Levels 1 and 2 have no attributes. The samples of operations and responses cover their encoding.
        SagaDetails details = generator.createSample(SagaDetails.class);
        transfer.setDetails(new SagaDetails(details.key(), details.reference(), details.refundOf()));
        transfer.setPayer(generator.createSample(Long.class, "payer"));
        transfer.setPayee(generator.createSample(Long.class, "payee"));
        transfer.setPayerParticipantId(generator.createSample(Integer.class, "payerParticipantId"));
        transfer.setPayeeParticipantId(generator.createSample(Integer.class, "payeeParticipantId"));
        transfer.setDeadlineMillis(generator.createSample(Long.class, "deadlineMillis"));
        transfer.setCapturedAmount(generator.createSample(Long.class, "capturedAmount"));
        transfer.setFee(generator.createSample(Long.class, "fee"));
        transfer.setReason(generator == SampleGenerator.FULL ? generator.createSample(Reason.class) : null);
        for (Step.Name step :
                generator == SampleGenerator.FULL ? List.of(Step.Name.values()) : List.of(Step.Name.HOLD)) {
            if ((featureLevel > FeatureLevel.LEVEL_2 || step.getCode() <= LAST_LEVEL_2_STEP_CODE)
                    && (featureLevel > FeatureLevel.LEVEL_4 || step != Step.Name.RESERVE_CAP)
                    && (step != Step.Name.RECALL || kind == TransferKind.RECALL)
                    && step != Step.Name.CLAIM) {
                transfer.setStep(step, new Stamp(2, 3 + step.getCode(), 1_000 + step.getCode()));
            }
        }
        return transfer;
    }

    private static Account createAccount() {
        Account account = new Ledger().createAccount(21, "EUR", 22, Limits.NONE, false, 0);
        account.depositFunds(900);
        account.holdFunds(70);
        account.linkEntry(HISTORY_OFFSET - 100);
        return account;
    }

    private static HistoryAppender createAppender(GoldenFile golden, int featureLevel, String name) {
        var context = new MachineContext(new SagaConfig(1, new Sharding(3), 0), _ -> {}, KeyHasher.createSeeded(0));
        context.setFeatureLevel(featureLevel);
        if (context.getRules().hasWindows()) {
            context.getWindows().openNextWindow(1);
        }
        context.beginEntry(1_700_000_000_000L, 2, 3);
        return new HistoryAppender(context, new GoldenHistoryWriter(golden, name));
    }

    private record GoldenHistoryWriter(GoldenFile golden, String name) implements HistoryWriter {
        @Override
        public long appendRecord(ByteWriter record) {
            golden.addBytes(name, record.toByteArray());
            return HISTORY_OFFSET;
        }

        @Override
        public long appendIndexed(long keyHash, ByteWriter record) {
            return appendRecord(record);
        }

        @Override
        public long appendRow(int rowType, long[] row, int rowWidth) {
            return appendIndexedRow(0, rowType, row, rowWidth, new byte[0]);
        }

        @Override
        public long appendIndexedRow(long keyHash, int rowType, long[] row, int rowWidth, byte[] content) {
            ByteWriter record = new ByteWriter();
            record.writeVarLong(rowType);
            record.writeVarLongs(Arrays.copyOf(row, rowWidth));
            record.writeBytes(content);
            return appendRecord(record);
        }

        @Override
        public long getNextOffset() {
            return HISTORY_OFFSET;
        }
    }
}
