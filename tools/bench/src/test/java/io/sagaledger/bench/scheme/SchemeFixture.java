package io.sagaledger.bench.scheme;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.sagaledger.bench.check.AccountRange;
import io.sagaledger.bench.check.FeeSchedule;
import io.sagaledger.bench.check.Outcome;
import io.sagaledger.bench.client.Affinity;
import io.sagaledger.bench.client.ApiRequest.CreatePayment;
import io.sagaledger.bench.client.ApiRequest.CreateSaga;
import io.sagaledger.bench.client.ClientConfig;
import io.sagaledger.bench.client.ClientContext;
import io.sagaledger.bench.client.FailoverClient;
import io.sagaledger.bench.client.JsonLineReader;
import io.sagaledger.bench.client.Operation;
import io.sagaledger.bench.client.Protocol;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.client.ResultParser;
import io.sagaledger.bench.client.SagaState;
import io.sagaledger.bench.cluster.ClusterAccess;
import io.sagaledger.bench.cluster.Fault;
import io.sagaledger.bench.cluster.GeneratorGroup;
import io.sagaledger.bench.cluster.Node;
import io.sagaledger.bench.cluster.NodeHealth;
import io.sagaledger.bench.cluster.OperatorApi;
import io.sagaledger.bench.load.Recorder;
import io.sagaledger.bench.load.WorkerPool;
import io.sagaledger.bench.metrics.MetricsTimeline;
import io.sagaledger.bench.metrics.MissCauses;
import io.sagaledger.bench.metrics.RunClock;
import io.sagaledger.bench.metrics.ViolationLog;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The first generator of a small scheme, with the lines that a correct cluster would send about its payments. */
final class SchemeFixture implements AutoCloseable {
    static final String SIGNING_SECRET = "secret";
    static final long SECOND = RunClock.NANOS_PER_SECOND;

    final ViolationLog violationLog = new ViolationLog();
    final long startNanos = System.nanoTime();
    final RunClock clock = new RunClock(startNanos, 0);
    final Recorder recorder = new Recorder(new MetricsTimeline(clock), violationLog, new MissCauses());
    final PaymentRecords records = new PaymentRecords(startNanos);
    final List<ReceiptReport> foreignReceipts = new ArrayList<>();
    final SchemeConfig config;
    final LineChecker lines;
    final PayerSession session;
    final BankWorker worker;

    private final ClusterAccess cluster = new ClusterAccess(
            List.of(new Node(0, "s1n1", 0, "s1", URI.create("http://127.0.0.1:1"))), "operator", null);
    private final OperatorApi admin = new OperatorApi(cluster);
    private final NodeHealth health = new NodeHealth(cluster, admin);
    private final WorkerPool pool = new WorkerPool(
            1, 1, new ClientContext(cluster, health, Operation.ANY_SITE, null, null, violationLog::addViolation));

    SchemeFixture(String... faultTexts) throws IOException {
        this(new GeneratorGroup(0, 1, 7), faultTexts);
    }

    SchemeFixture(GeneratorGroup group, String... faultTexts) throws IOException {
        var accounts = new AccountRange(1, 1000);
        List<Fault> faults = Stream.of(faultTexts).map(Fault::parseFault).toList();
        config = new SchemeConfig(
                new BankPopulation(10, 0.5, 100_000, accounts, group),
                accounts,
                group,
                "bank-",
                "EUR",
                1,
                1,
                InetSocketAddress.createUnresolved("127.0.0.1", 0),
                faults,
                CapUsage.NONE,
                false,
                AliasUsage.NONE,
                false);
        lines = new LineChecker(
                config, FeeSchedule.OF_WORKLOADS, records, (_, report) -> foreignReceipts.add(report), violationLog);
        var scope = new FaultScope(faults, cluster.getNodes());
        var context = new SchemeContext(
                config,
                cluster,
                config.population().getBanks().stream()
                        .collect(Collectors.toMap(
                                Bank::index, _ -> new OperatorApi.Credentials("token", SIGNING_SECRET))),
                Collections.nCopies(10, 0),
                scope,
                records,
                lines,
                new ReceiptSender(group, violationLog),
                violationLog);
        worker = new BankWorker(context, pool.getWorker(0), new SplittableRandom(1));
        worker.startLoad(clock, recorder);
        session = new PayerSession(
                new SentPayments(new PaymentPlanner(config, 0)),
                new PayerClients(10, _ -> createUnflushedClient()),
                new ArrayDeque<>(),
                lines,
                scope,
                config.caps(),
                recorder);
    }

    /** The client is never flushed, and its event loop opens no socket. */
    FailoverClient createUnflushedClient() {
        return new FailoverClient(
                new EmbeddedChannel().eventLoop(),
                pool.getContext(),
                ClientConfig.createForBank("token", Protocol.BATCH, new Affinity(0, List.of())),
                (_, _) -> {},
                _ -> {});
    }

    PaymentPlanner.Payment findPayment(Predicate<PaymentReference> condition) {
        PaymentPlanner planner = session.payments().getPlanner();
        return LongStream.iterate(0, sequence -> sequence + 1)
                .mapToObj(sequence ->
                        planner.planPayment(planner.planRequest(sequence).payerBank(), sequence))
                .filter(payment -> condition.test(payment.reference()))
                .findFirst()
                .orElseThrow();
    }

    /** Returns a payment between two banks, whose payee's bank answers 1 s after the start. */
    PaymentPlanner.Payment findAnsweredPayment(boolean declined) {
        PaymentPlanner.Payment payment = findPayment(reference ->
                reference.isDeclined() == declined && reference.payerBankIndex() != reference.payeeBankIndex());
        records.putFirstDecision(payment.reference(), startNanos, SECOND);
        return payment;
    }

    /** Passes the receipts of {@code sender}'s payments to it, in their wire format. */
    void sendReceipts(SchemeFixture sender) {
        ByteBuf body = Unpooled.buffer();
        foreignReceipts.forEach(report -> report.writeTo(body));
        assertThat(body.readableBytes()).isEqualTo(foreignReceipts.size() * ReceiptReport.BYTES);
        foreignReceipts.clear();
        new EmbeddedChannel(new EndpointHandler(sender.worker))
                .writeInbound(new DefaultFullHttpRequest(
                        HttpVersion.HTTP_1_1, HttpMethod.POST, ReceiptSender.getPath(config.group()), body));
    }

    void addReceipt(PaymentPlanner.Payment payment, PaymentRecords.Receipt receipt, Outcome outcome) {
        records.addReceipt(config.group().index(), 0, payment.reference().sequence(), receipt, outcome);
    }

    Bank getPayerBank(PaymentPlanner.Payment payment) {
        return config.getBank(payment.reference().payerBankIndex());
    }

    Bank getPayeeBank(PaymentPlanner.Payment payment) {
        return config.getBank(payment.reference().payeeBankIndex());
    }

    static String formatMessage(PaymentPlanner.Payment payment, String type) {
        CreateSaga saga = ((CreatePayment) payment.request()).saga();
        return """
{"type":"%s","transfer_id":"t%d","epoch":3,"payer":%d,"payee":%d,"amount":%d,"reference":"%s","metadata":%s}
""".formatted(
                        type,
                        payment.reference().sequence(),
                        saga.payer(),
                        saga.payee(),
                        saga.amount(),
                        ((CreatePayment) payment.request()).reference(),
                        new String(((CreatePayment) payment.request()).metadataJson(), StandardCharsets.UTF_8));
    }

    static JsonLineReader createReader(String text) {
        var reader = new JsonLineReader();
        reader.appendBytes(Unpooled.copiedBuffer(text, StandardCharsets.UTF_8));
        return reader;
    }

    static Result createMessage(PaymentPlanner.Payment payment, String type) throws IOException {
        var message = new Result();
        ResultParser.readBody(createReader(formatMessage(payment, type)), message);
        return message;
    }

    /** Returns the terminal transfer that the decision of the payee's bank leads to. */
    static Result createTransfer(PaymentPlanner.Payment payment) throws IOException {
        Result transfer = createMessage(payment, "");
        transfer.status = Result.OK;
        if (payment.reference().isDeclined()) {
            compensateTransfer(transfer, "payee_declined", PaymentReference.DECLINE_CODE);
        } else {
            completeTransfer(transfer);
        }
        return transfer;
    }

    static void completeTransfer(Result transfer) {
        transfer.state = SagaState.COMPLETED;
        transfer.capturedAmount = transfer.amount;
        transfer.fee = FeeSchedule.OF_WORKLOADS.computeFee(transfer.amount);
    }

    static void compensateTransfer(Result transfer, String reason, String reasonCode) {
        transfer.state = SagaState.COMPENSATED;
        transfer.reason = reason;
        transfer.reasonCode = reasonCode;
    }

    void assertViolation(String expectedText) {
        assertThat(violationLog.getViolations()).singleElement().asString().contains(expectedText);
    }

    @Override
    public void close() {
        pool.close();
        health.close();
        admin.close();
    }
}
